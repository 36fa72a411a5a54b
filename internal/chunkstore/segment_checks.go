package chunkstore

import (
	"context"
	"errors"
	"time"

	"github.com/zalvora/zalstore/internal/base/disk"
)

const segmentCheckInterval = 5 * time.Second

// checkSegments returns an error that wraps disk.ErrUnlinked if a restart would not find some segment. It also reads
// all footers of the segments that were truncated or have lost one, so that a single audit covers their losses.
func (s *Store) checkSegments(ctx context.Context) error {
	s.mutex.RLock()
	targets := s.listSegments(func(g *segment) bool { return g.link != nil })
	s.mutex.RUnlock()
	var damaged []*segment
	for _, target := range targets {
		// Other errors are left to the operations that need the file, and to the volume's probe.
		if err := target.link.Check(); errors.Is(err, disk.ErrUnlinked) {
			return err
		}
		if !target.isActive.Load() {
			_ = s.measureSegment(target)
		}
		if target.needsFooterCheck.Swap(false) {
			damaged = append(damaged, target)
		}
	}
	if len(damaged) > 0 {
		for _, entry := range s.iterateSegmentEntries(damaged) {
			if ctx.Err() == nil && s.HasReplica(entry.TransactionID) {
				_, _ = s.Describe(entry.TransactionID) // It records a failure in the index.
			}
		}
	}
	return s.restoreMarker()
}
