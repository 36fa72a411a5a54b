package protocol

import "github.com/zalvora/zalstore/internal/protocol/loghistory"

// ToEntry returns the entry that m names. m may be nil.
func (m *Mark) ToEntry() loghistory.Entry {
	return loghistory.Entry{Index: m.GetIndex(), TermID: m.GetTermId()}
}
