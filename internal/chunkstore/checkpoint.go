package chunkstore

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/chunkstore/index"
	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	checkpointInterval = 5 * time.Second
	unscannedFlag      = 1 << 30
	garbageTimeFlag    = 1 << 31
)

// logState is saved atomically with the index. A checkpoint's metadata has this little-endian layout:
//
//	logState | ID uint32 of each segment that awaits reclamation | unscannedFlag + ID uint32 of each to scan again
//
// The ID of a segment with a backlog is followed by garbageTimeFlag + the Unix minute of its oldest removal, as uint32.
// A reader ignores a number that is no segment's ID.
type logState struct {
	// Epoch and Sequence are the volume's position under R12.
	Epoch    uint64
	Sequence uint64
	// UnauditedLossCount counts the losses of replicas that no registration has reported yet.
	UnauditedLossCount uint64
	_                  uint64
	// Every record with a later sequence starts at or after this segment and offset.
	TailSegmentID uint32
	TailOffset    uint32
}

// encodeMetadata requires the mutex.
func (s *Store) encodeMetadata() ([]byte, error) {
	metadata, err := binary.Append(nil, binary.LittleEndian, s.state)
	for _, target := range s.listSegments((*segment).needsReclamation) {
		metadata = binary.LittleEndian.AppendUint32(metadata, target.segmentID)
		// The age is by the monotonic clock, so the stored time follows a step of the wall clock.
		oldest := target.getOldestGarbageTime()
		if startTime := s.getWallTime().Add(-time.Since(oldest)); !oldest.IsZero() && startTime.Unix() > 0 {
			metadata = binary.LittleEndian.AppendUint32(metadata, garbageTimeFlag|uint32(startTime.Unix()/60))
		}
	}
	for _, target := range s.listSegments(func(g *segment) bool { return len(g.unscanned) > 0 }) {
		metadata = binary.LittleEndian.AppendUint32(metadata, unscannedFlag+target.segmentID)
	}
	return metadata, err
}

// decodeMetadata returns the segments that the last start could not scan completely.
func (s *Store) decodeMetadata(metadata []byte) (unscanned []*segment, err error) {
	const segmentIDBytes = 4
	stateBytes, err := binary.Decode(metadata, binary.LittleEndian, &s.state)
	if err != nil || (len(metadata)-stateBytes)%segmentIDBytes != 0 {
		return nil, fmt.Errorf("%w: checkpoint metadata has %d bytes", disk.ErrCorrupt, len(metadata))
	}
	var previous *segment
	for encoded := range slices.Chunk(metadata[stateBytes:], segmentIDBytes) {
		number := binary.LittleEndian.Uint32(encoded)
		if target := s.segments[number]; target != nil {
			target.markAllAsGarbage()
		} else if target := s.segments[number^unscannedFlag]; target != nil && number >= unscannedFlag {
			unscanned = append(unscanned, target)
		} else if previous != nil && number >= garbageTimeFlag {
			// Subtracting the age from the present time keeps the monotonic clock reading.
			age := s.getWallTime().Sub(time.Unix(int64(number-garbageTimeFlag)*60, 0))
			previous.garbage.startTime = time.Now().Add(-max(age, sharedPageDelay))
		}
		previous = s.segments[number]
	}
	return unscanned, nil
}

// Sync makes the effects of all completed calls durable.
func (s *Store) Sync(ctx context.Context) error {
	result := make(chan error, 1)
	select {
	case s.syncRequests <- result:
	case <-s.stopped:
		return errStopped
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	// An accepted request always gets a result, which is more specific than errStopped.
	select {
	case err := <-result:
		if disk.IsFull(err) {
			return protocol.WithCode(protocol.Code_VOLUME_FULL, err)
		}
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (s *Store) runCheckpoints(ctx context.Context) error {
	ticker := time.NewTicker(checkpointInterval)
	defer ticker.Stop()
	for {
		var result chan<- error
		select {
		case result = <-s.syncRequests:
		case <-s.longTailSignal:
		case <-ticker.C:
		case <-ctx.Done():
			return nil
		}
		err := s.checkpointStalls.runOperation(s.writeCheckpoint)
		if result != nil {
			result <- err
		}
		// A checkpoint that found the disk full left no file behind, so the next one can succeed.
		if disk.IgnoreFull(err) != nil {
			return err
		}
	}
}

func (s *Store) writeCheckpoint() error {
	checkpoint, metadata, err := s.beginCheckpoint()
	if checkpoint == nil {
		return err
	}
	if err := s.directoryLink.Check(); err != nil {
		return err
	}
	if err := s.space.retryWithReserve(checkpoint.Write); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.index.FinishCheckpoint(checkpoint)
	s.savedMetadata = metadata
	return nil
}

// beginCheckpoint returns no checkpoint if nothing has changed since the last one.
func (s *Store) beginCheckpoint() (*index.Checkpoint, []byte, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	metadata, err := s.encodeMetadata()
	if err != nil || !s.index.HasChanges() && bytes.Equal(metadata, s.savedMetadata) {
		return nil, nil, err
	}
	return s.index.BeginCheckpoint(metadata), metadata, nil
}
