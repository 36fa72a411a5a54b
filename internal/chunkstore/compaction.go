package chunkstore

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zalvora/zalstore/internal/chunkstore/index"
	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	// A segment is compacted if at least 1/wasteDivisor of its occupied pages, and minWasteBytes, is unused. That
	// copies at most 3 bytes for each byte that it frees.
	wasteDivisor  = 4
	minWasteBytes = 32 << 10
	// A store that is short of space tolerates less: wastePerFreeShare times the share that is left for puts, and at least
	// minWasteShare. That begins at a fullness of 85.5%, and copies at most 127 bytes for each byte that it frees. A
	// store that refuses puts gains no further waste, so it would stay full with any share that it tolerates.
	wastePerFreeShare = 2
	minWasteShare     = 1.0 / 128
	// A segment is also compacted if under 1/sparseDivisor of its length is live, which bounds the number of files.
	sparseDivisor = 8
	// Where holes return no space, a segment is compacted once they are 1/holeDivisor of it.
	holeDivisor = 8
	// The active segment must reach either minimum, which keeps a trickle of removals from sealing one in every pass.
	minActiveAge   = time.Minute
	minActiveBytes = 32 << 20

	compactionBytesPerSecond = 32 << 20
	compactionRoundBytes     = 512 << 10
	// maxMovedBytesPerPass bounds how long moving records delays hole punching.
	maxMovedBytesPerPass = 256 << 20
)

type compactionCandidate struct {
	segment      *segment
	movableBytes int64
}

func (s *Store) shouldCompact(u *segmentUsage) bool {
	if s.space.retainsHoles && u.movableBytes > 0 && u.pinnedBytes == 0 {
		// The end of an active segment is preallocated.
		usedBytes := u.livePages.getEndOffset()
		if !u.wasActive {
			usedBytes = u.segment.size.Load()
		}
		if usedBytes-u.livePages.countBytes() >= max(usedBytes/holeDivisor, minWasteBytes) {
			return true
		}
	}
	mayRetainHoles := s.space.mayRetainHoles.Load()
	return u.needsCompaction(mayRetainHoles) || u.computeReclaimableShare(mayRetainHoles) >= s.getToleratedWasteShare()
}

// getToleratedWasteShare returns the reclaimable share from which the store's fullness requires a compaction.
func (s *Store) getToleratedWasteShare() float64 {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return max(wastePerFreeShare*(protocol.PutFullnessLimit-s.getSpace().GetFullness()), minWasteShare)
}

// countOccupiedBytes includes the holes of a sealed segment if mayRetainHoles.
func (u *segmentUsage) countOccupiedBytes(mayRetainHoles bool) int64 {
	if mayRetainHoles && !u.wasActive {
		return u.segment.size.Load()
	}
	return u.livePages.countBytes()
}

// computeReclaimableShare returns the share of the occupied bytes that a compaction would free, or 0 if that is under
// minWasteBytes. It omits the padding that the copies would have too, which would have them copied again and again.
func (u *segmentUsage) computeReclaimableShare(mayRetainHoles bool) float64 {
	occupiedBytes := u.countOccupiedBytes(mayRetainHoles)
	reclaimableBytes := occupiedBytes - u.movableBytes - u.maxPaddingBytes - u.pinnedBytes
	if u.movableBytes == 0 || reclaimableBytes < minWasteBytes {
		return 0
	}
	return float64(reclaimableBytes) / float64(occupiedBytes)
}

// needsCompaction counts the holes of a sealed segment as waste if mayRetainHoles.
func (u *segmentUsage) needsCompaction(mayRetainHoles bool) bool {
	if u.movableBytes == 0 {
		// An active segment without replicas is sealed, and then removed.
		return u.pinnedBytes == 0
	}
	occupiedBytes := u.countOccupiedBytes(mayRetainHoles)
	wasteBytes := occupiedBytes - u.movableBytes - u.pinnedBytes
	return wasteBytes >= max(occupiedBytes/wasteDivisor, minWasteBytes) ||
		!u.wasActive && occupiedBytes < u.segment.size.Load()/sparseDivisor
}

// compactSegments moves up to about budgetBytes of the live records of candidates, oldest segment first.
func (s *Store) compactSegments(
	ctx context.Context, candidates []compactionCandidate, budgetBytes int64,
) (int64, error) {
	slices.SortFunc(candidates, func(left, right compactionCandidate) int {
		return cmp.Compare(left.segment.segmentID, right.segment.segmentID)
	})
	entries := s.listMovableEntries(candidates, budgetBytes)
	return s.moveRecords(ctx, entries[:countEntriesWithin(entries, budgetBytes)])
}

// moveRecords appends the records of entries to the log again, which turns the originals into garbage.
func (s *Store) moveRecords(ctx context.Context, entries []index.Entry) (copiedBytes int64, err error) {
	for len(entries) > 0 {
		count := countEntriesWithin(entries, compactionRoundBytes)
		roundBytes := s.copyRecords(entries[:count])
		entries, copiedBytes = entries[count:], copiedBytes+roundBytes
		s.metrics.compactedBytes.Add(float64(roundBytes))
		if !s.pauseReclamation(ctx, time.Duration(roundBytes)*time.Second/compactionBytesPerSecond) {
			return copiedBytes, context.Cause(ctx)
		}
	}
	return copiedBytes, nil
}

// listMovableEntries returns, in the order of the log, the records of enough sealed candidates to use up budgetBytes.
func (s *Store) listMovableEntries(candidates []compactionCandidate, budgetBytes int64) []index.Entry {
	var targets []*segment
	for _, candidate := range candidates {
		switch target := candidate.segment; {
		case target.isActive.Load():
			if time.Since(target.openTime) >= minActiveAge || candidate.movableBytes >= minActiveBytes ||
				s.space.isFull() {
				target.isSealRequested.Store(true)
				s.queue.wakeSignal.Notify()
			}
		case budgetBytes > 0:
			targets = append(targets, target)
			budgetBytes -= candidate.movableBytes
		}
	}
	if len(targets) == 0 {
		return nil
	}
	var entries []index.Entry
	for _, entry := range s.iterateSegmentEntries(targets) {
		if entry.State != index.Damaged {
			entries = append(entries, entry)
		}
	}
	slices.SortFunc(entries, func(left, right index.Entry) int {
		return cmp.Or(cmp.Compare(left.SegmentID, right.SegmentID), cmp.Compare(left.Offset, right.Offset))
	})
	return entries
}

// countEntriesWithin returns the length of the longest prefix that fits in budgetBytes, or 1 if the first is too large.
func countEntriesWithin(entries []index.Entry, budgetBytes int64) int {
	for count, entry := range entries {
		if budgetBytes -= entry.GetRecordBytes(); budgetBytes < 0 {
			return max(count, 1)
		}
	}
	return len(entries)
}

// copyRecords returns once the copies are durable or refused. A copy keeps the original's block checksums, and a record
// that fails verification stays where it is.
func (s *Store) copyRecords(entries []index.Entry) int64 {
	var copiedBytes atomic.Int64
	var pending sync.WaitGroup
	var writes []*pendingWrite
	for _, entry := range entries {
		record, err := s.readVerified(entry.TransactionID)
		if err != nil {
			record.payload.Release()
			continue
		}
		done := func(err error) {
			if err == nil {
				copiedBytes.Add(entry.GetRecordBytes())
			}
			pending.Done()
		}
		writes = append(writes, &pendingWrite{
			footer: record.footer, StageHints: StageHints{IsBackground: true}, payload: record.payload,
			source: record.entry, done: done,
		})
	}
	// Queued together, the copies share a batch and are packed.
	pending.Add(len(writes))
	s.queue.push(writes...)
	pending.Wait()
	return copiedBytes.Load()
}
