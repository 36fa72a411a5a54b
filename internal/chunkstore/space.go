package chunkstore

import (
	"errors"
	"sync/atomic"

	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/chunkstore/index"
	"github.com/zalvora/zalstore/internal/protocol"
)

// Freeing space needs space: a removal is checkpointed before its record is punched, and compaction copies before it
// frees. New replicas therefore leave some headroom. Because another process can use that up, the store also holds a
// reserve file, which it gives up when the disk is really full.
const (
	headroomDivisor  = 32
	maxHeadroomBytes = 1 << 30

	reserveDivisor  = 256
	minReserveBytes = 128 << 10
	maxReserveBytes = 64 << 20

	// retainedHolesDivisor sets mayRetainHoles while under 20% of the disk is free and over 5% is unaccounted for.
	retainedHolesDivisor = 10
)

// space accounts for the disk space of a store.
type space struct {
	fs        disk.FS
	directory string
	// limitBytes is 0 if only the file system limits the store.
	limitBytes int64
	reserve    *disk.Reserve
	// retainsHoles is the result of disk.FS.RetainsHoles. mayRetainHoles covers the file systems that it does not know.
	retainsHoles bool

	// segmentBytes is the space that the segments occupy.
	segmentBytes atomic.Int64
	// queuedBytes is the size of the new replicas that are admitted and not yet durable.
	queuedBytes atomic.Int64
	// The remaining fields are as of the last measureFreeBytes.
	capacityBytes, freeBytes, reserveTargetBytes atomic.Int64
	// maxSegmentBytes is the sum of segmentBytes and freeBytes, which no allocation changes.
	maxSegmentBytes atomic.Int64
	fileSystem      atomic.Pointer[protocol.FileSystemUsage]
	// mayRetainHoles means that space is short, and that the file system uses much more than the store accounts for.
	// One like btrfs frees an extent only as a whole, so holes return no space until their segment is removed.
	mayRetainHoles atomic.Bool
}

func (p *space) isFull() bool {
	return p.freeBytes.Load() <= min(protocol.MaxChunkBytes, p.capacityBytes.Load()/headroomDivisor)
}

// measureFreeBytes returns the space that is available to new replicas.
func (s *Store) measureFreeBytes() (int64, error) {
	s.mutex.RLock()
	indexBytes := s.index.CountEntries() * index.StoredEntryBytes
	s.mutex.RUnlock()

	p := &s.space
	usage, usageErr := disk.MeasureUsage(p.fs, p.directory)
	reserveBytes, reserveErr := p.reserve.GetBytes()
	if err := errors.Join(usageErr, reserveErr); err != nil {
		return 0, err
	}
	segmentBytes := p.segmentBytes.Load()
	capacityBytes, availableBytes := usage.CapacityBytes, usage.FreeBytes+reserveBytes
	if p.limitBytes > 0 {
		capacityBytes = min(capacityBytes, p.limitBytes)
		availableBytes = min(availableBytes, p.limitBytes-segmentBytes-indexBytes)
	}
	// A checkpoint holds each entry at most twice.
	reserveTargetBytes := roundUpToPage(min(minReserveBytes+segmentBytes/reserveDivisor+indexBytes, maxReserveBytes))
	freeBytes := max(availableBytes-reserveTargetBytes-min(capacityBytes/headroomDivisor, maxHeadroomBytes), 0)
	foreignBytes, thresholdBytes := usage.UsedBytes-segmentBytes-reserveBytes, usage.CapacityBytes/retainedHolesDivisor
	p.mayRetainHoles.Store(usage.FreeBytes < 2*thresholdBytes && foreignBytes > thresholdBytes/2)
	if usage.LacksInodes() {
		freeBytes = 0
	}
	p.fileSystem.Store(protocol.NewFileSystemUsage(usage))
	p.capacityBytes.Store(capacityBytes)
	p.reserveTargetBytes.Store(reserveTargetBytes)
	p.maxSegmentBytes.Store(segmentBytes + freeBytes)
	p.freeBytes.Store(freeBytes)
	return freeBytes, nil
}

// getSpace counts the space that is preallocated for new records as free. It requires the mutex.
func (s *Store) getSpace() protocol.Space {
	segmentBytes := s.space.segmentBytes.Load()
	current := protocol.Space{StoredBytes: segmentBytes + s.index.CountEntries()*index.EntryBytes}
	if s.space.freeBytes.Load() > 0 {
		current.FreeBytes = max(s.space.maxSegmentBytes.Load()-segmentBytes, 0)
	}
	if tail := s.segments[s.state.TailSegmentID]; tail != nil && tail.isActive.Load() {
		current = current.AddBytes(min(int64(s.state.TailOffset)-tail.size.Load(), 0))
	}
	return current
}

// admitRecord adds recordBytes to queuedBytes, unless the store, with the records that are already queued, has reached
// fullnessLimit (R26). With 0, only the writer checks the space.
func (s *Store) admitRecord(recordBytes int64, fullnessLimit float64) error {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	current := s.getSpace().AddBytes(s.space.queuedBytes.Add(recordBytes) - recordBytes)
	if fullnessLimit == 0 || current.CanStore(recordBytes, fullnessLimit) {
		return nil
	}
	s.space.queuedBytes.Add(-recordBytes)
	return protocol.Errorf(protocol.Code_VOLUME_FULL,
		"volume is %.1f%% full with %d bytes free, and accepts this write of %d bytes up to %.0f%%",
		100*current.GetFullness(), max(current.FreeBytes, 0), recordBytes, 100*fullnessLimit)
}

// refreshSpace measures the free space and resizes the reserve.
func (s *Store) refreshSpace() error {
	if _, err := s.measureFreeBytes(); err != nil {
		return err
	}
	return s.space.reserve.Fill(s.space.reserveTargetBytes.Load())
}

// retryWithReserve runs operation, and again without the reserve if the disk is full.
func (p *space) retryWithReserve(operation func() error) error {
	return p.reserve.RunOperation(func() error {
		err := operation()
		if disk.IsFull(err) {
			p.freeBytes.Store(0)
		}
		return err
	})
}
