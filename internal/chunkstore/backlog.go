package chunkstore

import (
	"time"

	"github.com/zalvora/zalstore/internal/chunkstore/index"
)

// backlog holds the extents of one segment that await one step of their erasure. They may overlap each other and
// live records.
type backlog struct {
	extents []extent
	// startTime is at or before the removal of the first of them.
	startTime time.Time
}

func (b *backlog) isEmpty() bool {
	return len(b.extents) == 0
}

func (b *backlog) add(removalTime time.Time, extents ...extent) {
	if b.isEmpty() || len(extents) > 0 && removalTime.Before(b.startTime) {
		b.startTime = removalTime
	}
	b.extents = append(b.extents, extents...)
}

// addGarbage records that entry has left the index, or has never entered it. The caller holds the mutex.
func (s *Store) addGarbage(entry index.Entry) {
	target := s.segments[entry.SegmentID]
	if target == nil || target.recordCount == 0 {
		panicf("segment %d has no record left for entry %+v", entry.SegmentID, entry)
	}
	target.recordCount--
	target.garbage.add(time.Now(), getExtent(entry))
}

// markAllAsGarbage has every byte erased that no replica uses. The segment must not be active. The removals are of
// unknown age, so their pages do not wait for sharedPageDelay.
func (g *segment) markAllAsGarbage() {
	g.garbage.add(time.Now().Add(-sharedPageDelay), extent{start: 0, end: g.size.Load()})
}

// needsReclamation requires the mutex. Nothing was erased from a segment that could not be opened.
func (g *segment) needsReclamation() bool {
	return g.link == nil || g.isSparse || !g.garbage.isEmpty() || !g.shared.isEmpty() || !g.dirty.isEmpty()
}

// getOldestGarbageTime returns the zero time if the segment has no backlog. It requires the mutex.
func (g *segment) getOldestGarbageTime() (oldest time.Time) {
	for _, pending := range []*backlog{&g.garbage, &g.shared, &g.dirty} {
		if !pending.isEmpty() && (oldest.IsZero() || pending.startTime.Before(oldest)) {
			oldest = pending.startTime
		}
	}
	return oldest
}

func (s *Store) updateOldestGarbageTime() {
	var oldest *time.Time
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, target := range s.segments {
		if startTime := target.getOldestGarbageTime(); !startTime.IsZero() &&
			(oldest == nil || startTime.Before(*oldest)) {
			oldest = new(startTime)
		}
	}
	s.oldestGarbageTime.Store(oldest)
}

func (s *Store) getGarbageAge() time.Duration {
	if oldest := s.oldestGarbageTime.Load(); oldest != nil {
		return time.Since(*oldest)
	}
	return 0
}
