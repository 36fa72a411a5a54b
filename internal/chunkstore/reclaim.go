package chunkstore

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/protocol"
)

// The bytes of a removed record pass through up to three backlogs of its segment:
//
//	garbage  the next visit punches every page that no live record uses
//	shared   the other pages wait for sharedPageDelay
//	dirty    their live records are moved, which makes the pages garbage again
//
// Each backlog is served oldest first, so the time until a record is erased does not depend on later removals.
const (
	spaceRefreshInterval = time.Second
	// reclaimInterval spaces the passes, each of which scans the index. A full store does not wait for it.
	reclaimInterval = 10 * time.Second
	// maxPassDuration keeps a backlog of removals, which can take hours to punch, from delaying newer garbage and the
	// measurement of the free space.
	maxPassDuration = 30 * time.Second
	// maxSegmentsPerScan bounds the memory of one scan to 32 MiB of bitmaps.
	maxSegmentsPerScan = 1024
	// Once in inspectionPeriod, all bytes of a segment outside its live records are treated as garbage. That erases
	// what no backlog names: the remains of earlier releases, and what an older copy of the file has brought back.
	inspectionPeriod = 7 * 24 * time.Hour
	// A segment is inspected at once if over 1/lostHolesDivisor of its length is occupied by no live record.
	lostHolesDivisor = 128
)

func (s *Store) runReclamation(ctx context.Context) error {
	ticker := time.NewTicker(spaceRefreshInterval)
	defer ticker.Stop()
	lastPassTime, lastCheckTime, hasMoreWork := time.Now(), time.Now(), false
	var hadRetainedHoles bool
	s.scheduleVisits()
	for {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return nil
		}
		s.writeCache.removeExpired()
		if now := time.Now(); now.Sub(lastCheckTime) >= segmentCheckInterval {
			if err := s.checkSegments(ctx); err != nil {
				return err
			}
			s.scheduleInspections(lastCheckTime, now)
			lastCheckTime = now
		}
		mayRetainHoles := s.space.mayRetainHoles.Load()
		if mayRetainHoles && !hadRetainedHoles {
			s.scheduleVisits()
		}
		hadRetainedHoles = mayRetainHoles
		if hasMoreWork || s.space.isFull() || time.Since(lastPassTime) >= reclaimInterval {
			isUnfinished, err := s.reclaimSpace(ctx)
			if disk.IgnoreFull(err) != nil && ctx.Err() == nil {
				return err
			}
			lastPassTime, hasMoreWork = time.Now(), isUnfinished
			s.updateOldestGarbageTime()
		}
		if err := s.refreshSpace(); err != nil {
			return err
		}
	}
}

// reclaimSpace frees the pages that hold only garbage, and moves some live records that share pages with garbage. The
// next pass frees what it has moved.
func (s *Store) reclaimSpace(ctx context.Context) (isUnfinished bool, err error) {
	deadline := time.Now().Add(maxPassDuration)
	candidates, err := s.freeGarbage(ctx, deadline)
	if err != nil {
		return false, err
	}
	// Erasure goes first, and leaves a quarter of the budget for compaction.
	budgetBytes := s.computeMoveBudget()
	movedBytes, hasDirtyPages, err := s.vacateDirtyPages(ctx, budgetBytes*3/4)
	if err != nil {
		return false, err
	}
	compactedBytes, err := s.compactSegments(ctx, candidates, budgetBytes-movedBytes)
	return hasDirtyPages || compactedBytes > 0 || time.Now().After(deadline), err
}

// computeMoveBudget returns how many bytes one pass may copy. The copies take up space until the next pass, so they
// leave half of what puts may use. On a full disk they fit in half of the reserve, and the other half holds the
// checkpoint that frees their sources.
func (s *Store) computeMoveBudget() int64 {
	s.mutex.RLock()
	putBytes := s.getSpace().GetBytesBelow(protocol.PutFullnessLimit)
	s.mutex.RUnlock()
	availableBytes := s.space.freeBytes.Load()
	if putBytes > 0 {
		availableBytes = min(availableBytes, putBytes)
	}
	return min(max(availableBytes, s.space.reserveTargetBytes.Load())/2, maxMovedBytesPerPass)
}

// freeGarbage visits segments until deadline, and returns those that need compaction.
func (s *Store) freeGarbage(ctx context.Context, deadline time.Time) (candidates []compactionCandidate, err error) {
	for group := range slices.Chunk(s.orderSegmentVisits(), maxSegmentsPerScan) {
		usages := s.computeSegmentUsages(group)
		// Every removal and move that the usages reflect must be durable before its bytes are freed (R11).
		if err := s.Sync(ctx); err != nil {
			return nil, err
		}
		for _, usage := range usages {
			if err := cmp.Or(ctx.Err(), s.freeDeadPages(ctx, usage)); err != nil {
				return nil, err
			}
			s.inspectIfHolesAreLost(usage)
			if s.shouldCompact(usage) {
				candidates = append(candidates,
					compactionCandidate{segment: usage.segment, movableBytes: usage.movableBytes})
			}
			if time.Now().After(deadline) {
				return candidates, nil
			}
		}
	}
	return candidates, nil
}

// orderSegmentVisits alternates between the newest segment, because aborted writes have the shorter deadline, and the
// segment that has waited longest.
func (s *Store) orderSegmentVisits() []*segment {
	toleratedShare := s.getToleratedWasteShare()
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	byID := s.listSegments(func(g *segment) bool {
		return !g.garbage.isEmpty() || g.isSparse || g.isVisitScheduled || g.reclaimableShare >= toleratedShare
	})
	byAge := slices.SortedStableFunc(slices.Values(byID), func(left, right *segment) int {
		return left.garbage.startTime.Compare(right.garbage.startTime)
	})
	order, isListed := make([]*segment, 0, len(byID)), make(map[*segment]bool, len(byID))
	for rank := range byID {
		for _, target := range []*segment{byID[len(byID)-1-rank], byAge[rank]} {
			if !isListed[target] {
				order, isListed[target] = append(order, target), true
			}
		}
	}
	return order
}

func (s *Store) freeDeadPages(ctx context.Context, usage *segmentUsage) error {
	target := usage.segment
	if len(usage.livePages) == 0 && !usage.wasActive {
		s.assertUnused(target)
		// Unlinking would free all remaining pages at once.
		whole := extent{start: 0, end: roundUpToPage(target.size.Load())}
		if err := s.punchHoles(ctx, target, []extent{whole}); disk.IgnoreFull(err) != nil {
			return err
		}
		return s.removeSegment(target)
	}
	garbagePages := newPageSet(usage.garbage.extents)
	holes := garbagePages.subtract(usage.livePages)
	if err := s.punchHoles(ctx, target, holes); err != nil {
		return err
	}
	// Only the writer syncs the active segment, because the kernel reports a write error to just one caller.
	if len(holes) > 0 && target.isActive.Load() {
		target.hasUnsyncedHoles.Store(true)
		s.queue.wakeSignal.Notify()
	} else if len(holes) > 0 {
		if err := target.file.Sync(); err != nil {
			return err
		}
	}
	var sharedPages []extent
	if usage.smallRecordCount > 0 {
		sharedPages = garbagePages.subtract(newPageSet(holes))
	}
	isSparse, reclaimableShare := s.shouldCompact(usage), usage.computeReclaimableShare(s.space.mayRetainHoles.Load())
	s.mutex.Lock()
	laterGarbage := slices.Clone(target.garbage.extents[len(usage.garbage.extents):])
	target.garbage = backlog{extents: laterGarbage, startTime: usage.scanTime}
	target.shared.add(usage.garbage.startTime, sharedPages...)
	target.isSparse, target.reclaimableShare, target.smallRecordCount = isSparse, reclaimableShare, usage.smallRecordCount
	s.mutex.Unlock()
	return s.measureSegment(target)
}

// scheduleVisits has the next pass compare every sealed segment's live records with the space that it occupies.
func (s *Store) scheduleVisits() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, target := range s.segments {
		target.isVisitScheduled = !target.isActive.Load()
	}
}

// inspectIfHolesAreLost treats a segment as garbage if, after a scheduled visit, it occupies much more than its live
// pages, as it does after a copy that filled its holes. The slack covers the file system's metadata and block size.
func (s *Store) inspectIfHolesAreLost(usage *segmentUsage) {
	target := usage.segment
	maxBytes := usage.livePages.countBytes() + minWasteBytes + target.size.Load()/lostHolesDivisor
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if target.isVisitScheduled && target.allocatedBytes.Load() > maxBytes {
		target.markAllAsGarbage()
	}
	target.isVisitScheduled = false
}

// scheduleInspections marks the segments whose turn came after startTime, up to endTime. A turn is a minute of the
// wall clock, so restarts do not reset the schedule.
func (s *Store) scheduleInspections(startTime, endTime time.Time) {
	const turnCount = int64(inspectionPeriod / time.Minute)
	startTurn, endTurn := startTime.Unix()/60, endTime.Unix()/60
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, target := range s.segments {
		turnsSinceDue := (endTurn + turnCount - int64(target.segmentID)%turnCount) % turnCount
		if turnsSinceDue < endTurn-startTurn && !target.isActive.Load() {
			target.markAllAsGarbage()
		}
	}
}

// assertUnused compares the scan of the index with the segment's own count, before all of its bytes are freed.
func (s *Store) assertUnused(target *segment) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if target.recordCount != 0 || target.isActive.Load() {
		panicf("segment %d is about to be removed with %d records, active: %t",
			target.segmentID, target.recordCount, target.isActive.Load())
	}
}
