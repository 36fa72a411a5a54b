package volume

import (
	"context"
	"time"

	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/protocol"
)

// An old disk holds replicas whose deletion the volume has already confirmed, and the scrubber can take a week to reach
// them. A volume that is audited, or finds a gap in its deletionProgress, therefore sweeps: it resolves every replica,
// reading only the footers. So does a volume whose retention ends.
//
// The sweep file is an empty state file that exists while a sweep is due.
const (
	sweepFileName      = "sweep"
	sweepFormatVersion = 1

	sweepPollInterval  = 2 * time.Second
	sweepBatchReplicas = 1000
	sweepBatchPause    = 100 * time.Millisecond
)

func (v *volume) getSweepPath() string {
	return v.config.FS.PathJoin(v.config.DataDirectory, sweepFileName)
}

// requestSweep reports whether the request survives a restart. The sweep also runs if the disk is too full for that.
func (v *volume) requestSweep(ctx context.Context) (isRecorded bool) {
	if v.sweepLock.Acquire(ctx, 1) != nil {
		return false
	}
	defer v.sweepLock.Release(1)
	v.isSweepDue.Store(true)
	err := disk.WriteStateFile(v.config.FS, v.getSweepPath(), sweepFormatVersion, nil)
	if err != nil {
		v.logger.Warn("sweep was not recorded", "error", err)
	}
	return err == nil
}

// removeSweepFile keeps the file if another sweep is due.
func (v *volume) removeSweepFile(ctx context.Context) {
	if v.sweepLock.Acquire(ctx, 1) != nil {
		return
	}
	defer v.sweepLock.Release(1)
	if !v.isSweepDue.Load() {
		_ = v.config.FS.Remove(v.getSweepPath()) // If the file stays, the next start repeats the sweep.
	}
}

func (v *volume) loadSweepRequest() {
	if v.isSweepRecorded() {
		v.isSweepDue.Store(true)
	}
}

// isSweepRecorded is true from a successful requestSweep until the removals of its sweep are durable.
func (v *volume) isSweepRecorded() bool {
	_, err := v.config.FS.Stat(v.getSweepPath())
	return err == nil
}

// sweep is the progress of one sweep. Its zero value means that none is running.
type sweep struct {
	nextID      protocol.TransactionID
	orphanCount int
}

// continueSweep resolves one batch of the running or a due sweep, and returns the delay until the next call.
func (v *volume) continueSweep(ctx context.Context, current *sweep) (time.Duration, error) {
	if !v.canResolve() || v.isEndingRetention.Load() || v.getLastRetainedID() == unboundedRetention ||
		current.nextID == 0 && !v.isSweepDue.Swap(false) {
		return sweepPollInterval, nil
	}
	// After a restore every volume sweeps, and resolving what none of them may free would occupy the coordinators' disks
	// during the audit.
	current.nextID = max(current.nextID, v.getLastRetainedID()+1)
	var ids []protocol.TransactionID
	for entry := range v.store.Load().IterateReplicas(current.nextID) {
		if ids = append(ids, entry.TransactionID); len(ids) == sweepBatchReplicas {
			break
		}
	}
	erasedCount, err := v.resolveStoredReplicas(ctx, ids)
	if current.orphanCount += erasedCount; err != nil {
		return sweepPollInterval, err
	}
	if len(ids) == sweepBatchReplicas {
		current.nextID = ids[len(ids)-1] + 1
		return sweepBatchPause, nil
	}
	if v.store.Load().Sync(ctx) == nil {
		v.announceStatus()
		v.removeSweepFile(ctx)
		v.logger.Info("sweep finished", "orphan_count", current.orphanCount)
	}
	*current = sweep{}
	return sweepPollInterval, nil
}
