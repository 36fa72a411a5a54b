package metadata

import (
	"github.com/zalvora/zalstore/internal/consensus"
	"github.com/zalvora/zalstore/internal/metadata/metadatapb"
	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/metadata/state"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
	"github.com/zalvora/zalstore/internal/protocol/loghistory"
)

var _ consensus.MarkingStateMachine = (*Store)(nil)

// newAppliedMark names the applied entry or, while its term has no ID, the end of the last term that had one.
func newAppliedMark(row *metadatapb.State, endedTerms state.EndedTerms) (mark *consensuspb.AppliedMark) {
	if row.TermId != 0 {
		term, _ := protocol.SplitTransactionID(row.Watermark)
		return &consensuspb.AppliedMark{TermId: row.TermId, Index: row.AppliedIndex, Term: term}
	}
	for termID, lastIndex := range endedTerms {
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
		last := loghistory.Entry{Index: s.state.AppliedIndex, Term: s.appliedMark.Load().GetTerm(), TermID: s.state.TermId}
		return loghistory.Compare(s.endedTerms.NewHistory(last), mark.ToEntry()) == loghistory.Diverged
	})
}

// readAppliedMark is newAppliedMark for the state that r reads.
func readAppliedMark(r schema.Reader) *protocol.Mark {
	mark := newAppliedMark(schema.GetState(r), state.LoadEndedTerms(r))
	if mark == nil {
		return nil
	}
	return &protocol.Mark{TermId: mark.TermId, Index: mark.Index}
}
