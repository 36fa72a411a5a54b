package cluster

import (
	"context"
	"log/slog"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/volume/statefile"
)

// An old disk holds replicas whose deletion the volume has already confirmed, and the scrubber can take a week to reach
// them. A volume that is audited, or finds a gap in its deletionProgress, therefore sweeps: it resolves every replica,
// reading only the footers. So does a volume whose retention ends.
//
// The sweep file is an empty state file that exists while a sweep is due.
const (
	sweepFileName      = "sweep"
	sweepFormatVersion = 1
)

// SweepRequest says whether a sweep is due, and keeps that across restarts.
type SweepRequest struct {
	directory statefile.Directory
	logger    *slog.Logger
	// lock guards the sweep file.
	lock  *semaphore.Weighted
	isDue atomic.Bool
}

// Load makes a sweep due if an earlier process has recorded one.
func (r *SweepRequest) Load() {
	if r.IsRecorded() {
		r.isDue.Store(true)
	}
}

// Take reports whether a sweep is due. If so, the caller must begin one.
func (r *SweepRequest) Take() bool {
	return r.isDue.Swap(false)
}

func (r *SweepRequest) getPath() string {
	return r.directory.GetPath(sweepFileName)
}

// record reports whether the request survives a restart. The sweep also runs if the disk is too full for that.
func (r *SweepRequest) record(ctx context.Context) (isRecorded bool) {
	if r.lock.Acquire(ctx, 1) != nil {
		return false
	}
	defer r.lock.Release(1)
	r.isDue.Store(true)
	err := disk.WriteStateFile(r.directory.FS, r.getPath(), sweepFormatVersion, nil)
	if err != nil {
		r.logger.Warn("sweep was not recorded", "error", err)
	}
	return err == nil
}

// Finish removes the file, unless another sweep is due.
func (r *SweepRequest) Finish(ctx context.Context) {
	if r.lock.Acquire(ctx, 1) != nil {
		return
	}
	defer r.lock.Release(1)
	if !r.isDue.Load() {
		_ = r.directory.FS.Remove(r.getPath()) // If the file stays, the next start repeats the sweep.
	}
}

// IsRecorded is true from a successful call of record until the removals of its sweep are durable.
func (r *SweepRequest) IsRecorded() bool {
	_, err := r.directory.FS.Stat(r.getPath())
	return err == nil
}
