package cluster

import (
	"context"
	"errors"
	"log/slog"
	"os"

	"golang.org/x/sync/semaphore"

	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/volume/statefile"
)

var deletionsFile = statefile.File[deletionProgress]{Name: "deletions", FormatVersion: 1}

// deletionProgress shows whether a disk is older than a deletion that its volume has confirmed. Deletions do not
// advance the log position, so such a disk may need no audit. Progress that is lost costs only a sweep.
type deletionProgress struct {
	ClusterID protocol.ClusterID
	// Every entry of a deletion queue below its position is durably removed from this disk, or left to a recorded
	// sweep.
	QueuePositions [protocol.DeletionQueueCount]uint64
}

// readDeletionProgress returns the zero value if the file is missing or corrupt.
func readDeletionProgress(directory statefile.Directory) (deletionProgress, error) {
	progress, err := deletionsFile.Read(directory)
	if errors.Is(err, os.ErrNotExist) || errors.Is(err, disk.ErrCorrupt) {
		return deletionProgress{}, nil
	}
	return progress, err
}

// addRequest returns the progress after request, and whether the disk has missed entries before it.
func (p deletionProgress) addRequest(request *protocol.DeleteReplicasRequest) (next deletionProgress, hasGap bool) {
	if p.ClusterID != request.ClusterId {
		p = deletionProgress{ClusterID: request.ClusterId} // A restore rewinds the queues.
	}
	for queue, entries := range request.QueueRanges[:min(len(request.QueueRanges), len(p.QueuePositions))] {
		hasGap = hasGap || entries.Start > p.QueuePositions[queue]
		p.QueuePositions[queue] = max(p.QueuePositions[queue], entries.End)
	}
	return p, hasGap
}

// deletionRecord holds the content of deletionsFile.
type deletionRecord struct {
	directory statefile.Directory
	logger    *slog.Logger
	sweep     *SweepRequest
	// lock guards progress and its file.
	lock     *semaphore.Weighted
	progress deletionProgress
}

// advance moves the progress past request, whose removals are durable. It tolerates failed writes, because
// a full disk must still confirm deletions.
func (r *deletionRecord) advance(ctx context.Context, request *protocol.DeleteReplicasRequest) error {
	if err := r.lock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.lock.Release(1)
	next, hasGap := r.progress.addRequest(request)
	if next == r.progress || hasGap && !r.sweep.record(ctx) {
		return ctx.Err()
	}
	r.progress = next
	if err := deletionsFile.Write(r.directory, next); err != nil {
		r.logger.Warn("deletion progress was not recorded", "error", err)
	}
	return nil
}

// reset forgets the progress, because the queues of metadata that was rolled back use positions again.
func (r *deletionRecord) reset(ctx context.Context) error {
	if err := r.lock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.lock.Release(1)
	r.progress = deletionProgress{}
	return deletionsFile.Write(r.directory, r.progress)
}
