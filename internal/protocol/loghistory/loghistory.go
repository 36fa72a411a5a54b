// Package loghistory decides whether a log entry belongs to a node's history (R20).
//
// After a rollback, two histories can have entries with equal terms and indexes. Two kinds of evidence tell them apart:
// the random ID of a term, and the checksum of an entry, which differs even if a leader was reverted with its memory
// and has kept that ID. Callers collect the evidence and act on the result. Only [Compare] interprets it.
package loghistory

// Relation is what a history proves about an entry.
type Relation int

const (
	// Unknown means that the evidence does not decide. It proves neither agreement nor a rollback.
	Unknown Relation = iota
	// Contained means that the history includes the entry.
	Contained
	// Ahead means that the entry follows the history's last one in the same term. The history lags or was rolled back.
	Ahead
	// Diverged means that the history can never include the entry.
	Diverged
)

func (r Relation) String() string {
	return [...]string{"unknown", "contained", "ahead", "diverged"}[r]
}

// Entry is what a node knows about one log entry. Term and TermID are 0 if they are unknown.
type Entry struct {
	Index, Term, TermID uint64
	// Checksum is that of the entry's data, if HasChecksum.
	Checksum    uint64
	HasChecksum bool
}

// History is what a node knows about a log, up to its entry Last.
type History struct {
	Last Entry
	// IsApplied means that the history is an applied state, and that the entries compared with it are committed too.
	// Last and EndedTerms then hold all of its term IDs.
	IsApplied bool
	// EndedTerms holds the last index of each earlier term by its ID.
	EndedTerms map[uint64]uint64
}

// Compare returns the relation of entry to history. The state machine depends on which entries are Contained, so that
// may change only with the cluster version (R18).
func Compare(history History, entry Entry) Relation {
	last := history.Last
	hasEqualTerm := entry.Term != 0 && entry.Term == last.Term
	hasEqualTermID := entry.TermID != 0 && entry.TermID == last.TermID
	endIndex, hasEnded := history.EndedTerms[entry.TermID]
	switch {
	case entry.HasChecksum && last.HasChecksum && entry.Term == last.Term && entry.Index == last.Index:
		if entry.Checksum != last.Checksum {
			return Diverged
		}
		return Contained
	case hasEqualTermID && entry.Index <= last.Index, hasEnded && entry.Index <= endIndex:
		return Contained
	case hasEnded:
		return Diverged
	// The state has another entry at that index, or has left that term, or has another ID for it.
	case history.IsApplied && (entry.Index <= last.Index || entry.Term != 0 && entry.Term < last.Term ||
		HasConflictingTermID(entry, last)):
		return Diverged
	case entry.Index > last.Index && (hasEqualTermID || hasEqualTerm):
		return Ahead
	default:
		return Unknown
	}
}

// HasConflictingTermID reports whether first and second give one term different IDs.
func HasConflictingTermID(first, second Entry) bool {
	return first.Term != 0 && first.Term == second.Term &&
		first.TermID != 0 && second.TermID != 0 && first.TermID != second.TermID
}
