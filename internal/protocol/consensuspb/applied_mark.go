package consensuspb

import "github.com/zalvora/zalstore/internal/protocol/loghistory"

// ToEntry returns the entry that m names. m may be nil.
func (m *AppliedMark) ToEntry() loghistory.Entry {
	return loghistory.Entry{Index: m.GetIndex(), Term: m.GetTerm(), TermID: m.GetTermId()}
}

// ConflictsWith reports whether m and other give one term different IDs. Either may be nil.
func (m *AppliedMark) ConflictsWith(other *AppliedMark) bool {
	return loghistory.HasConflictingTermID(m.ToEntry(), other.ToEntry())
}
