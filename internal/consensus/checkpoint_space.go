package consensus

import (
	"errors"
	"time"

	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
)

const (
	// installBytes is the space for the files that the state machine writes before it removes its old state.
	installBytes = 1 << 20
	// fullDiskRetryDelay follows a write that failed although the free bytes had sufficed, as with a quota or without
	// inodes. It lets the source's lease expire.
	fullDiskRetryDelay = 2 * checkpointIdleTimeout
	// maxShortageAge is how long the size of a checkpoint is assumed to hold. Deletes can shrink it.
	maxShortageAge = 10 * checkpointIdleTimeout
)

var errTooFewFreeBytes = errors.New("too few bytes are free")

// spaceShortage describes a checkpoint that did not fit beside the old state. That state is never removed first,
// because the source could fail during the copy.
type spaceShortage struct {
	checkpointBytes int64
	startTime       time.Time
	cause           error
}

func (j *joiner) hasSpaceFor(checkpointBytes int64) bool {
	return j.config.GetAvailableBytes == nil || j.config.GetAvailableBytes() >= checkpointBytes+installBytes
}

// checkSpaceShortage returns a retryable error while the last checkpoint would not fit. It calls no source, because a
// source retains its log for every request of a checkpoint, and its own disk may be full too.
func (j *joiner) checkSpaceShortage() error {
	s := j.shortage
	if s == nil {
		return nil
	}
	age := time.Since(s.startTime)
	if age < fullDiskRetryDelay && disk.IsFull(s.cause) || age < maxShortageAge && !j.hasSpaceFor(s.checkpointBytes) {
		return s.newError()
	}
	j.shortage = nil
	return nil
}

func (s *spaceShortage) newError() error {
	return newRetryableError("the disk lacks space for a checkpoint, which needs %d bytes: %w",
		s.checkpointBytes+installBytes, s.cause)
}

// handleDownloadError returns err, unless it is a lack of space. That discards the download and is retryable.
func (j *joiner) handleDownloadError(checkpoint *consensuspb.Checkpoint, err error) error {
	if !disk.IsFull(err) && !errors.Is(err, errTooFewFreeBytes) {
		return err
	}
	if err := j.removeIncomingCheckpoint(); err != nil {
		return err
	}
	j.shortage = &spaceShortage{checkpointBytes: getCheckpointBytes(checkpoint), startTime: time.Now(), cause: err}
	err = j.shortage.newError()
	j.config.Logger.Error("catching up waits for disk space", "error", err)
	return err
}
