package metadata

import (
	"cmp"
	"slices"

	"github.com/zalvora/zalstore/internal/metadata/state"
	"github.com/zalvora/zalstore/internal/protocol"
)

// ListEndedTerms returns the last entry of each of the latest maxCount terms that are known to have ended, without a
// cluster ID. A term of cluster version 0 has its number as its TermId.
func (s *Store) ListEndedTerms(maxCount int) []*protocol.Mark {
	summary := s.current.Load().summary
	summary.mutex.RLock()
	tables := []state.EndedTerms{summary.endedTerms, summary.version0Terms}
	summary.mutex.RUnlock()
	var marks []*protocol.Mark
	for _, endedTerms := range tables {
		for termID, lastIndex := range endedTerms {
			marks = append(marks, &protocol.Mark{TermId: termID, Index: lastIndex})
		}
	}
	slices.SortFunc(marks, func(a, b *protocol.Mark) int { return cmp.Compare(b.Index, a.Index) })
	return marks[:min(len(marks), maxCount)]
}
