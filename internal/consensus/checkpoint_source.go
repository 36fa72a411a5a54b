package consensus

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
)

const (
	outgoingDirectoryName = "checkpoint-out"
	// checkpointPartBytes, times concurrentFileCount, bounds the bytes that can queue ahead of the source's other
	// traffic.
	checkpointPartBytes = 512 << 10
	// checkpointIdleTimeout is how long an unused checkpoint is kept, and so how long a transfer can be interrupted.
	checkpointIdleTimeout = time.Minute
	// A backup does not replace a checkpoint that was used within checkpointBusyDuration.
	checkpointBusyDuration = 5 * time.Second
)

// checkpointLease tracks the one checkpoint that the node offers, and the log that its receiver will need.
type checkpointLease struct {
	mutex sync.Mutex
	// checkpoint is nil if there is none. It changes only under storeLock.
	checkpoint *consensuspb.Checkpoint
	// The entries after retainedIndex must not be compacted.
	retainedIndex uint64
	lastUseTime   time.Time
}

func (l *checkpointLease) setCheckpoint(checkpoint *consensuspb.Checkpoint) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.checkpoint, l.retainedIndex, l.lastUseTime = checkpoint, checkpoint.GetApplied().GetIndex(), time.Now()
}

func (l *checkpointLease) getCheckpoint() (checkpoint *consensuspb.Checkpoint, retainedIndex uint64, isIdle bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.checkpoint, l.retainedIndex, time.Since(l.lastUseTime) > checkpointIdleTimeout
}

func (l *checkpointLease) isBusy() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.checkpoint != nil && time.Since(l.lastUseTime) < checkpointBusyDuration
}

// renew extends the lease for a receiver that holds the log up to copiedIndex. It returns nil for an unknown ID.
func (l *checkpointLease) renew(checkpointID, copiedIndex uint64) *consensuspb.Checkpoint {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.checkpoint == nil || l.checkpoint.Id != checkpointID {
		return nil
	}
	l.retainedIndex, l.lastUseTime = max(l.checkpoint.Applied.Index, copiedIndex), time.Now()
	return l.checkpoint
}

func (s *catchUpSource) handleOpenCheckpoint(
	ctx context.Context, request *consensuspb.OpenCheckpointRequest,
) (*consensuspb.Checkpoint, error) {
	if err := s.checkClusterID(request.ClusterId); err != nil {
		return nil, err
	}
	if s.isNonVoting() {
		return nil, errors.New("a non-voting coordinator is no source of a checkpoint or backup")
	}
	ctx, cancel := context.WithTimeout(ctx, openCheckpointTimeout)
	defer cancel()
	var checkpoint *consensuspb.Checkpoint
	err := s.storeLock.run(ctx, func() (err error) {
		if request.IsBackup && s.checkpoints.isBusy() {
			return errors.New("another backup or a coordinator is copying a checkpoint")
		}
		checkpoint, _, _ = s.checkpoints.getCheckpoint()
		if index := checkpoint.GetApplied().GetIndex(); request.IsBackup || index <= request.AppliedIndex ||
			index+1 < s.log.GetState().FirstIndex {
			if checkpoint, err = s.createCheckpoint(); err != nil {
				return errors.Join(err, s.reportFailure(s.removeCheckpoint()))
			}
		}
		s.checkpoints.setCheckpoint(checkpoint)
		return nil
	})
	return checkpoint, err
}

// removeCheckpoint requires storeLock.
func (s *catchUpSource) removeCheckpoint() error {
	s.checkpoints.setCheckpoint(nil)
	return s.config.FS.RemoveAll(s.getPath(outgoingDirectoryName))
}

func (s *catchUpSource) createCheckpoint() (*consensuspb.Checkpoint, error) {
	if err := s.removeCheckpoint(); err != nil {
		return nil, err
	}
	// A checkpoint omits what is not flushed (R15).
	if err := s.reportFailure(s.config.StateMachine.Flush()); err != nil {
		return nil, err
	}
	applied, err := s.config.StateMachine.CreateCheckpoint(s.getPath(outgoingDirectoryName))
	if err != nil {
		return nil, fmt.Errorf("create checkpoint: %w", err)
	}
	names, err := s.config.FS.List(s.getPath(outgoingDirectoryName))
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	checkpoint := &consensuspb.Checkpoint{
		Id: consensuspb.GenerateID(), Applied: &consensuspb.LogPosition{Term: applied.Term, Index: applied.Index},
	}
	for _, name := range names {
		info, err := s.config.FS.Stat(s.getPath(outgoingDirectoryName, name))
		if err != nil {
			return nil, err
		}
		checkpoint.Files = append(checkpoint.Files, &consensuspb.CheckpointFile{Name: name, Size: info.Size()})
	}
	return checkpoint, nil
}

func getCheckpointBytes(checkpoint *consensuspb.Checkpoint) int64 {
	var totalBytes int64
	for _, file := range checkpoint.Files {
		totalBytes += file.Size
	}
	return totalBytes
}

func (s *catchUpSource) handleReadCheckpoint(
	_ context.Context, request *consensuspb.ReadCheckpointRequest, _ *buffer.Buffer,
) (*consensuspb.ReadCheckpointResponse, *buffer.Buffer, error) {
	files := s.checkpoints.renew(request.CheckpointId, 0).GetFiles()
	if request.IsRenewal {
		return &consensuspb.ReadCheckpointResponse{}, nil, nil
	}
	if int(request.FileIndex) >= len(files) || request.Offset < 0 || request.Offset >= files[request.FileIndex].Size {
		return nil, nil, fmt.Errorf("checkpoint %016x has expired or has no offset %d in file %d",
			request.CheckpointId, request.Offset, request.FileIndex)
	}
	description := files[request.FileIndex]
	file, err := s.config.FS.Open(s.getPath(outgoingDirectoryName, description.Name))
	if err != nil {
		return nil, nil, err
	}
	defer file.Close()
	// A later checkpoint may have a different file of the same name.
	if s.checkpoints.renew(request.CheckpointId, 0) == nil {
		return nil, nil, fmt.Errorf("checkpoint %016x has expired", request.CheckpointId)
	}
	payload := buffer.Get(int(min(checkpointPartBytes, description.Size-request.Offset)))
	if count, err := file.ReadAt(payload.Bytes(), request.Offset); count < payload.Len() {
		payload.Release()
		return nil, nil, fmt.Errorf("read checkpoint file %s: %w", description.Name, err)
	}
	return &consensuspb.ReadCheckpointResponse{Checksum: xxh3.Hash(payload.Bytes())}, payload, nil
}
