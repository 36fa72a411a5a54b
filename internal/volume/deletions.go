package volume

import (
	"context"
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/protocol"
)

var deletionsFile = stateFile[deletionProgress]{name: "deletions", formatVersion: 1}

// deletionProgress shows whether a disk is older than a deletion that its volume has confirmed. Deletions do not
// advance the log position, so such a disk may need no audit. Progress that is lost costs only a sweep.
type deletionProgress struct {
	ClusterID protocol.ClusterID
	// Every entry of a deletion queue below its position is durably removed from this disk, or left to a recorded
	// sweep.
	QueuePositions [protocol.DeletionQueueCount]uint64
}

// readDeletionProgress returns the zero value if the file is missing or corrupt.
func readDeletionProgress(fs vfs.FS, directory string) (deletionProgress, error) {
	progress, err := deletionsFile.read(fs, directory)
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

// recordDeletions advances the progress past request, whose removals are durable. It tolerates failed writes, because
// a full disk must still confirm deletions.
func (v *volume) recordDeletions(ctx context.Context, request *protocol.DeleteReplicasRequest) error {
	if err := v.deletionsLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer v.deletionsLock.Release(1)
	next, hasGap := v.deletions.addRequest(request)
	if next == v.deletions || hasGap && !v.requestSweep(ctx) {
		return ctx.Err()
	}
	v.deletions = next
	if err := deletionsFile.write(v.config.FS, v.config.DataDirectory, next); err != nil {
		v.logger.Warn("deletion progress was not recorded", "error", err)
	}
	return nil
}

// resetDeletions forgets the progress, because the queues of metadata that was rolled back use positions again.
func (v *volume) resetDeletions(ctx context.Context) error {
	if err := v.deletionsLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer v.deletionsLock.Release(1)
	v.deletions = deletionProgress{}
	return deletionsFile.write(v.config.FS, v.config.DataDirectory, v.deletions)
}
