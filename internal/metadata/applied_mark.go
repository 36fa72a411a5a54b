package metadata

import (
	"github.com/zalvora/zalstore/internal/consensus"
	"github.com/zalvora/zalstore/internal/metadata/state"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
)

var _ consensus.MarkingStateMachine = (*Store)(nil)

// newAppliedMark names the applied entry or, while its term has no ID, the end of the last term that had one.
func newAppliedMark(change *state.Change) (mark *consensuspb.AppliedMark) {
	if row := change.State; row.TermId != 0 {
		term, _ := protocol.SplitTransactionID(row.Watermark)
		return &consensuspb.AppliedMark{TermId: row.TermId, Index: row.AppliedIndex, Term: term}
	}
	for termID, lastIndex := range change.EndedTerms {
		if lastIndex > mark.GetIndex() {
			mark = &consensuspb.AppliedMark{TermId: termID, Index: lastIndex}
		}
	}
	return mark
}

// GetAppliedMark implements [consensus.MarkingStateMachine].
func (s *Store) GetAppliedMark() *consensuspb.AppliedMark {
	return s.current.Load().summary.appliedMark.Load()
}

// ContradictsMark implements [consensus.MarkingStateMachine].
func (s *Store) ContradictsMark(mark *consensuspb.AppliedMark) bool {
	return readSummary(s, func(s *summary) bool {
		if mark.Index > s.state.AppliedIndex {
			// If this state has ended the mark's term, it has done so before the mark.
			_, hasEnded := s.endedTerms[mark.TermId]
			own := s.appliedMark.Load()
			return hasEnded || mark.ConflictsWith(own) || mark.Term != 0 && mark.Term < own.GetTerm()
		}
		return !s.endedTerms.ContainsMark(
			&protocol.Mark{TermId: mark.TermId, Index: mark.Index}, s.state.TermId, s.state.AppliedIndex)
	})
}
