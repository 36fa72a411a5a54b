package consensus

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
)

const (
	// incomingDirectoryName holds the files in transit, and a directory that is named after the checkpoint's ID and
	// holds its complete, synced files. A transfer therefore resumes even after a restart.
	incomingDirectoryName = "checkpoint-in"
	partialFilePrefix     = "partial-"

	// concurrentFileCount keeps the network busy while some files wait for a round trip or for either disk.
	concurrentFileCount = 6
	// maxUnsyncedFileBytes keeps a large write-back from delaying other logs on the same disk.
	maxUnsyncedFileBytes = 2 << 20

	openCheckpointTimeout = 30 * time.Second
	// A part of a file is requested for up to partRetryTimeout before another source is tried.
	partRetryTimeout = 10 * time.Second
	// leaseRenewalInterval also keeps a backup from replacing the checkpoint.
	leaseRenewalInterval = checkpointBusyDuration / 5
)

// copyCheckpoint replaces the state with a checkpoint of source.
func (j *joiner) copyCheckpoint(ctx context.Context, source string) error {
	if err := j.checkSpaceShortage(); err != nil {
		return err
	}
	checkpoint, err := j.openCheckpoint(ctx, source)
	if err != nil {
		return err
	}
	j.config.Logger.Info("copying a checkpoint", "source", source, "index", checkpoint.Applied.Index, "bytes",
		getCheckpointBytes(checkpoint))
	directory := j.getPath(incomingDirectoryName, fmt.Sprintf("%016x", checkpoint.Id))
	if err := j.downloadCheckpoint(ctx, source, checkpoint, directory); err != nil {
		return j.handleDownloadError(checkpoint, err)
	}
	j.checkpointID = checkpoint.Id
	defer j.startLeaseRenewal(ctx, source, checkpoint)()
	return j.storeLock.run(ctx, func() error { return j.restoreCheckpoint(ctx, directory) })
}

// downloadCheckpoint makes directory a durable copy of checkpoint. It changes nothing outside incomingDirectoryName.
func (j *joiner) downloadCheckpoint(
	ctx context.Context, source string, checkpoint *consensuspb.Checkpoint, directory string,
) error {
	fs := j.config.FS
	if _, err := fs.Stat(directory); err != nil {
		if err := errors.Join(j.removeIncomingCheckpoint(), disk.CreateDirectory(fs, directory)); err != nil {
			return err
		}
	}
	if err := j.copyMissingFiles(ctx, source, checkpoint, directory); err != nil {
		return err
	}
	return disk.SyncDirectory(fs, directory)
}

// startLeaseRenewal makes source retain the log after checkpoint until stop is called. Restoring a large checkpoint
// takes longer than checkpointIdleTimeout, because every block is verified.
func (j *joiner) startLeaseRenewal(
	ctx context.Context, source string, checkpoint *consensuspb.Checkpoint,
) (stop func()) {
	request := &consensuspb.ReadCheckpointRequest{CheckpointId: checkpoint.Id, IsRenewal: true}
	return async.StartPeriodic(ctx, leaseRenewalInterval, func(ctx context.Context) {
		_, part, _ := consensuspb.MethodReadCheckpoint.CallWithPayload(
			ctx, j.config.Client.GetPeer(source), request, nil)
		part.Release()
	})
}

func (j *joiner) removeIncomingCheckpoint() error {
	return j.config.FS.RemoveAll(j.getPath(incomingDirectoryName))
}

func (j *joiner) openCheckpoint(ctx context.Context, source string) (*consensuspb.Checkpoint, error) {
	ctx, cancel := context.WithTimeout(ctx, openCheckpointTimeout)
	defer cancel()
	request := &consensuspb.OpenCheckpointRequest{
		ClusterId: j.getClusterID(), AppliedIndex: j.getUselessCheckpointIndex(),
	}
	checkpoint, err := consensuspb.MethodOpenCheckpoint.Call(ctx, j.config.Client.GetPeer(source), request)
	if err != nil {
		return nil, retryableError{err}
	}
	if index := checkpoint.GetApplied().GetIndex(); index <= request.AppliedIndex {
		return nil, newRetryableError("the checkpoint of %s ends at index %d, which is already applied", source, index)
	}
	for _, file := range checkpoint.Files {
		if !filepath.IsLocal(file.Name) {
			return nil, newRetryableError("the checkpoint of %s has the invalid file name %q", source, file.Name)
		}
	}
	return checkpoint, nil
}

func (j *joiner) copyMissingFiles(
	ctx context.Context, source string, checkpoint *consensuspb.Checkpoint, directory string,
) error {
	var missingIndexes []int
	var missingBytes int64
	for fileIndex, file := range checkpoint.Files {
		info, err := j.config.FS.Stat(j.config.FS.PathJoin(directory, file.Name))
		if err != nil || info.Size() != file.Size {
			missingIndexes, missingBytes = append(missingIndexes, fileIndex), missingBytes+file.Size
		}
	}
	if !j.hasSpaceFor(missingBytes) {
		return errTooFewFreeBytes
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrentFileCount)
	for _, fileIndex := range missingIndexes {
		file := checkpoint.Files[fileIndex]
		path := j.config.FS.PathJoin(directory, file.Name)
		request := &consensuspb.ReadCheckpointRequest{CheckpointId: checkpoint.Id, FileIndex: uint32(fileIndex)}
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return j.copyFile(ctx, source, request, file.Size, path)
		})
	}
	return group.Wait()
}

func (j *joiner) copyFile(
	ctx context.Context, source string, request *consensuspb.ReadCheckpointRequest, size int64, path string,
) error {
	partialPath := j.getPath(incomingDirectoryName, fmt.Sprint(partialFilePrefix, request.FileIndex))
	file, err := j.config.FS.Create(partialPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer file.Close()
	for syncedOffset := int64(0); request.Offset < size; {
		part, err := j.fetchPart(ctx, source, request)
		if err != nil {
			return err
		}
		request.Offset += int64(part.Len())
		_, err = file.Write(part.Bytes())
		part.Release()
		if err == nil && request.Offset >= min(syncedOffset+maxUnsyncedFileBytes, size) {
			syncedOffset, err = request.Offset, file.SyncData()
		}
		if disk.IsFull(err) {
			return fmt.Errorf("write %s: %w", partialPath, err) // The partial file is never used.
		} else if err != nil {
			// Another file's retryable error must not hide this one (R11).
			return j.reportFailure(fmt.Errorf("write %s: %w", partialPath, err))
		}
	}
	return j.config.FS.Rename(partialPath, path)
}

// fetchPart returns the verified bytes at the request's offset.
func (j *joiner) fetchPart(
	ctx context.Context, source string, request *consensuspb.ReadCheckpointRequest,
) (*buffer.Buffer, error) {
	for deadline := time.Now().Add(partRetryTimeout); ; {
		response, part, err := fetchPayload(ctx, j, consensuspb.MethodReadCheckpoint, source, request)
		if err == nil && part.Len() > 0 && xxh3.Hash(part.Bytes()) == response.Checksum {
			return part, nil
		}
		part.Release()
		if err == nil {
			err = newRetryableError("offset %d of checkpoint file %d from %s fails its checksum",
				request.Offset, request.FileIndex, source)
		}
		if time.Now().After(deadline) || !async.Sleep(ctx, joinRetryDelay) {
			return nil, err
		}
	}
}

// restoreCheckpoint requires storeLock.
func (j *joiner) restoreCheckpoint(ctx context.Context, directory string) error {
	restoreError := j.config.StateMachine.RestoreCheckpoint(directory)
	if err := j.removeIncomingCheckpoint(); err != nil {
		return errors.Join(restoreError, err)
	}
	if errors.Is(restoreError, ErrInvalidCheckpoint) {
		j.config.Logger.Warn("discarded a checkpoint", "error", restoreError)
		return retryableError{restoreError}
	} else if restoreError != nil {
		return fmt.Errorf("restore checkpoint: %w", restoreError)
	}
	j.metrics.restoredCheckpoints.Inc()
	j.needsCheckpoint = false
	if err := j.applier.loadState(); err != nil {
		return err
	}
	return j.replayLog(ctx)
}
