package chunkstore

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/zalvora/zalstore/internal/chunkstore/index"
)

const (
	spaceRefreshInterval = time.Second
	// reclaimInterval spaces the passes, each of which scans the index. A full store does not wait for it.
	reclaimInterval = 10 * time.Second
	// maxPassDuration keeps a backlog of removals, which can take hours to punch, from delaying newer garbage and the
	// measurement of the free space.
	maxPassDuration = 30 * time.Second
	// maxSegmentsPerScan bounds the memory of one scan to 32 MiB of bitmaps.
	maxSegmentsPerScan = 1024
)

// addGarbage records that entry has left the index. The caller holds the mutex.
func (s *Store) addGarbage(entry index.Entry) {
	target := s.segments[entry.SegmentID]
	target.garbage = append(target.garbage, getExtent(entry))
}

// markAllAsGarbage makes the next pass free every page that no replica uses. The segment must not be active.
func (g *segment) markAllAsGarbage() {
	g.garbage = []extent{{start: 0, end: g.size.Load()}}
}

// listReclaimableSegments returns segments in ascending order. The caller holds the mutex.
func (s *Store) listReclaimableSegments() []*segment {
	var targets []*segment
	for _, candidate := range s.segments {
		if len(candidate.garbage) > 0 || candidate.isSparse {
			targets = append(targets, candidate)
		}
	}
	slices.SortFunc(targets, func(left, right *segment) int { return cmp.Compare(left.segmentID, right.segmentID) })
	return targets
}

func (s *Store) runReclamation(ctx context.Context) error {
	ticker := time.NewTicker(spaceRefreshInterval)
	defer ticker.Stop()
	for lastPassTime, hasMoreWork := time.Now(), false; ; {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return nil
		}
		s.writeCache.removeExpired()
		if hasMoreWork || s.space.isFull() || time.Since(lastPassTime) >= reclaimInterval {
			isUnfinished, err := s.reclaimSpace(ctx)
			if ignoreFullDisk(err) != nil && ctx.Err() == nil {
				return err
			}
			lastPassTime, hasMoreWork = time.Now(), isUnfinished
		}
		if err := s.refreshSpace(); err != nil {
			return err
		}
	}
}

// reclaimSpace frees the pages that hold only garbage, and compacts some segments whose garbage shares pages with live
// records. The next pass frees what compaction has copied.
func (s *Store) reclaimSpace(ctx context.Context) (isUnfinished bool, err error) {
	deadline := time.Now().Add(maxPassDuration)
	candidates, err := s.freeGarbage(ctx, deadline)
	if err != nil {
		return false, err
	}
	slices.Reverse(candidates)
	copiedBytes, err := s.compactSegments(ctx, candidates)
	return copiedBytes > 0 || time.Now().After(deadline), err
}

// freeGarbage visits segments in descending order until deadline, because aborted writes are in the newest ones. It
// returns those that need compaction.
func (s *Store) freeGarbage(ctx context.Context, deadline time.Time) (candidates []compactionCandidate, err error) {
	s.mutex.RLock()
	targets := s.listReclaimableSegments()
	s.mutex.RUnlock()
	slices.Reverse(targets)

	for group := range slices.Chunk(targets, maxSegmentsPerScan) {
		usages := s.computeSegmentUsages(group)
		// Every removal and move that the usages reflect must be durable before its bytes are freed (R11).
		if err := s.Sync(ctx); err != nil {
			return nil, err
		}
		for _, result := range usages {
			if err := cmp.Or(ctx.Err(), s.freeDeadPages(ctx, result)); err != nil {
				return nil, err
			}
			if result.needsCompaction() {
				candidates = append(candidates,
					compactionCandidate{segment: result.segment, movableBytes: result.movableBytes})
			}
			if time.Now().After(deadline) {
				return candidates, nil
			}
		}
	}
	return candidates, nil
}

// segmentUsage describes the live records of a segment. Computing it from the index, instead of maintaining reference
// counts for shared pages, costs no memory between passes and cannot drift.
type segmentUsage struct {
	segment *segment
	// wasActive and garbage are as of the start of the scan.
	wasActive bool
	garbage   []extent
	livePages pageSet
	// movableBytes counts the undamaged records, and pinnedBytes the pages of the damaged ones.
	movableBytes, pinnedBytes int64
}

func (s *Store) computeSegmentUsages(targets []*segment) []*segmentUsage {
	usages := make([]*segmentUsage, len(targets))
	usagesByID := make(map[uint32]*segmentUsage, len(targets))
	s.mutex.RLock()
	for targetIndex, target := range targets {
		usages[targetIndex] = &segmentUsage{segment: target, wasActive: target.isActive.Load(), garbage: target.garbage}
		usagesByID[target.segmentID] = usages[targetIndex]
	}
	s.mutex.RUnlock()

	// The scan may miss records that are appended meanwhile, but those share no page with earlier garbage.
	var current *segmentUsage
	var currentID uint32
	for entry := range s.IterateReplicas(0) {
		if entry.SegmentID != currentID {
			current, currentID = usagesByID[entry.SegmentID], entry.SegmentID
		}
		if current == nil {
			continue
		}
		record := getExtent(entry)
		current.livePages.addExtent(record)
		if entry.State == index.Damaged {
			current.pinnedBytes += roundUpToPage(record.end) - roundDownToPage(record.start)
		} else {
			current.movableBytes += entry.GetRecordBytes()
		}
	}
	return usages
}

func (s *Store) freeDeadPages(ctx context.Context, result *segmentUsage) error {
	target := result.segment
	if len(result.livePages) == 0 && !result.wasActive {
		// Unlinking would free all remaining pages at once.
		if err := s.punchHoles(ctx, target,
			[]extent{{start: 0, end: roundUpToPage(target.size.Load())}}); ignoreFullDisk(err) != nil {
			return err
		}
		return s.removeSegment(target)
	}
	var garbagePages pageSet
	for _, dead := range result.garbage {
		garbagePages.addExtent(dead)
	}
	holes := garbagePages.subtract(result.livePages)
	if err := s.punchHoles(ctx, target, holes); err != nil {
		return err
	}
	// Only the writer syncs the active segment, because the kernel reports a write error to just one caller.
	if len(holes) > 0 && !target.isActive.Load() {
		if err := target.file.Sync(); err != nil {
			return err
		}
	}
	isSparse := result.needsCompaction()
	s.mutex.Lock()
	target.garbage, target.isSparse = append([]extent(nil), target.garbage[len(result.garbage):]...), isSparse
	s.mutex.Unlock()
	return s.measureSegment(target)
}
