package metadata

import (
	"cmp"
	"slices"

	"github.com/zalvora/zalstore/internal/protocol"
)

// ListEndedTerms returns the last entry of each of the latest maxCount terms that had an ID and have ended, without a
// cluster ID.
func (s *Store) ListEndedTerms(maxCount int) []*protocol.Mark {
	summary := s.current.Load().summary
	summary.mutex.RLock()
	endedTerms := summary.endedTerms
	summary.mutex.RUnlock()
	marks := make([]*protocol.Mark, 0, len(endedTerms))
	for termID, lastIndex := range endedTerms {
		marks = append(marks, &protocol.Mark{TermId: termID, Index: lastIndex})
	}
	slices.SortFunc(marks, func(a, b *protocol.Mark) int { return cmp.Compare(b.Index, a.Index) })
	return marks[:min(len(marks), maxCount)]
}
