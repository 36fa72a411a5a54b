package state

import (
	"errors"
	"maps"
	"slices"

	"github.com/zalvora/zalstore/internal/metadata/metadatapb"
	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/protocol/loghistory"
)

const (
	// termIDGapBits is the size of the random number of IDs that a term skips.
	termIDGapBits = 26
	// maxSkippedID leaves half of the IDs that fit in a part ID. The gaps reach it after 4 million terms.
	maxSkippedID = 1 << 47
	// maxVersion0TermCount bounds Change.Version0Terms.
	maxVersion0TermCount = 64
)

// EndedTerms holds the last index of every term that had an ID and has ended, by that ID. It is shared with readers, so
// it is replaced, never modified.
type EndedTerms map[uint64]uint64

// LoadEndedTerms reads the table of the state that r reads.
func LoadEndedTerms(r schema.Reader) EndedTerms {
	terms := EndedTerms{}
	for term := range schema.DecodeRecords[metadatapb.Term](r, schema.ScanPrefix(r, schema.NewKey(schema.TableTerm))) {
		terms[term.Id] = term.LastIndex
	}
	return terms
}

// ContainsMark reports whether the entry that mark names is part of a history that has reached appliedIndex in the term
// currentTermID (R20). Every history contains a nil mark.
func (t EndedTerms) ContainsMark(mark *protocol.Mark, currentTermID, appliedIndex uint64) bool {
	history := t.NewHistory(loghistory.Entry{Index: appliedIndex, TermID: currentTermID})
	return mark == nil || loghistory.Compare(history, mark.ToEntry()) == loghistory.Contained
}

// NewHistory returns the history of a state that has ended the terms t and applied last.
func (t EndedTerms) NewHistory(last loghistory.Entry) loghistory.History {
	return loghistory.History{Last: last, IsApplied: true, EndedTerms: t}
}

// HasAppliedMark is [EndedTerms.ContainsMark] for the state that r reads.
func HasAppliedMark(r schema.Reader, mark *protocol.Mark) bool {
	row := schema.GetState(r)
	return LoadEndedTerms(r).ContainsMark(mark, row.TermId, row.AppliedIndex)
}

// endPreviousTerm records the last index of the current term ID if entry begins another term. Waiting for that term's
// own ID would count its first entries for the old one, although they differ after a rollback.
func (m *Machine) endPreviousTerm(entry Entry) {
	currentTerm, _ := protocol.SplitTransactionID(m.state.Watermark)
	if m.state.ClusterVersion == protocol.ClusterVersion0 && currentTerm != 0 && entry.Term > currentTerm {
		m.endVersion0Term(currentTerm, entry.Index-1)
	}
	if m.state.TermId == 0 || entry.Term == currentTerm {
		return
	}
	term := &metadatapb.Term{Id: m.state.TermId, LastIndex: entry.Index - 1}
	m.batch.setRecord(schema.NewKey(schema.TableTerm).AddUint64(term.Id), term)
	m.endedTerms = maps.Clone(m.endedTerms)
	m.endedTerms[term.Id], m.state.TermId = term.LastIndex, 0
}

func (m *Machine) endVersion0Term(term, lastIndex uint64) {
	terms := EndedTerms{term: lastIndex}
	if maps.Copy(terms, m.version0Terms); len(terms) > maxVersion0TermCount {
		delete(terms, slices.Min(slices.Collect(maps.Keys(terms))))
	}
	m.version0Terms = terms
}

func validateTermID(command *protocol.SetTermID) error {
	if command.TermId == 0 {
		return errors.New("term ID is 0")
	}
	return nil
}

// setTermID keeps the first ID of a term, because volumes may already have it in their marks.
func (m *Machine) setTermID(command *protocol.SetTermID) *protocol.Outcome {
	if _, isUsed := m.endedTerms[command.TermId]; isUsed {
		return newRefusal(protocol.Code_INVALID_ARGUMENT, "term ID %016x belongs to an earlier term", command.TermId)
	}
	if m.state.TermId == 0 {
		m.state.TermId = command.TermId
		// A rollback can be served before it is detected, so every term continues at random IDs.
		if m.state.ClusterVersion >= protocol.ClusterVersion2 && m.state.LastId < maxSkippedID {
			m.SkipIDs(command.TermId >> (64 - termIDGapBits))
		}
	}
	return &protocol.Outcome{}
}

// checkMark decides in log order, so no coordinator that merely lags makes a volume ahead.
func (m *Machine) checkMark(check *protocol.CheckMark) *protocol.Outcome {
	v, refusal := m.getVolumeInEpoch(check.VolumeId, 0)
	if refusal != nil {
		return refusal
	}
	if v.description.CanBecomeAhead() && !m.endedTerms.ContainsMark(check.Mark, m.state.TermId, m.entryIndex-1) {
		m.changeMarkState(v, protocol.MarkState_MARK_AHEAD)
		m.suspendLifecycles(nil) // The lost changes may have removed a rule or a tag.
	}
	return &protocol.Outcome{Volume: v.description}
}

func (m *Machine) setMarkLimit(change *protocol.SetMarkLimit) *protocol.Outcome {
	v, refusal := m.getVolumeInEpoch(change.VolumeId, 0)
	if refusal != nil {
		return refusal
	}
	m.updateVolume(v, func(description *protocol.Volume) { description.MarkLimit = change.Limit })
	return &protocol.Outcome{Volume: v.description}
}

func (m *Machine) dismissMark(dismissal *protocol.DismissMark) *protocol.Outcome {
	v, refusal := m.getVolumeInEpoch(dismissal.VolumeId, 0)
	if refusal != nil {
		return refusal
	}
	if v.description.IsAhead() {
		m.changeMarkState(v, protocol.MarkState_MARK_DISMISSED)
		m.suspendRemovals()
		if !m.cells.HasCellList() {
			m.reportLostHistory() // Otherwise ResumeSlots follows.
		}
	}
	if dismissal.IsRestore && v.description.MarkState == protocol.MarkState_MARK_DISMISSED {
		m.updateVolume(v, func(description *protocol.Volume) { description.AwaitsMove = true })
	}
	return &protocol.Outcome{Volume: v.description}
}

// changeMarkState raises the epoch, so that the volume registers again and learns the state from the outcome.
func (m *Machine) changeMarkState(v *volume, state protocol.MarkState) {
	m.updateVolume(v, func(description *protocol.Volume) {
		description.MarkState, description.AwaitsMove = state, false
		description.Epoch++
	})
}
