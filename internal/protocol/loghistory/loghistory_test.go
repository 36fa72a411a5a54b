package loghistory

import (
	"testing"

	"github.com/stretchr/testify/require"
)

const endedID, currentID, otherID = 0xa, 0xb, 0xc

type comparison struct {
	entry    Entry
	expected Relation
}

func runComparisons(t *testing.T, history History, comparisons map[string]comparison) {
	for name, test := range comparisons {
		t.Run(name, func(t *testing.T) {
			require.Equal(t, test.expected.String(), Compare(history, test.entry).String())
		})
	}
}

func TestCompareWithAppliedState(t *testing.T) {
	history := History{
		Last: Entry{Index: 20, Term: 5, TermID: currentID}, IsApplied: true, EndedTerms: map[uint64]uint64{endedID: 10},
	}
	runComparisons(t, history, map[string]comparison{
		"last entry":                       {Entry{Index: 20, TermID: currentID}, Contained},
		"earlier entry of the term":        {Entry{Index: 11, TermID: currentID}, Contained},
		"next entry":                       {Entry{Index: 21, TermID: currentID}, Ahead},
		"next entry with its term":         {Entry{Index: 21, Term: 5, TermID: currentID}, Ahead},
		"end of an ended term":             {Entry{Index: 10, TermID: endedID}, Contained},
		"after the end of an ended term":   {Entry{Index: 11, TermID: endedID}, Diverged},
		"later index of an ended term":     {Entry{Index: 21, TermID: endedID}, Diverged},
		"other ID at an applied index":     {Entry{Index: 20, TermID: otherID}, Diverged},
		"other ID at a later index":        {Entry{Index: 21, TermID: otherID}, Unknown},
		"other ID for the current term":    {Entry{Index: 21, Term: 5, TermID: otherID}, Diverged},
		"earlier term at a later index":    {Entry{Index: 21, Term: 4, TermID: otherID}, Diverged},
		"later term at a later index":      {Entry{Index: 21, Term: 6, TermID: otherID}, Unknown},
		"no state contains the zero value": {Entry{}, Diverged},
	})
}

func TestCompareWithStateWhoseTermHasNoIDYet(t *testing.T) {
	history := History{Last: Entry{Index: 11}, IsApplied: true, EndedTerms: map[uint64]uint64{endedID: 10}}
	runComparisons(t, history, map[string]comparison{
		"ended term":                   {Entry{Index: 10, TermID: endedID}, Contained},
		"after the ended term":         {Entry{Index: 11, TermID: endedID}, Diverged},
		"the ID that is about to come": {Entry{Index: 12, Term: 5, TermID: currentID}, Unknown},
		"no ID either":                 {Entry{Index: 11}, Diverged},
	})
}

func TestCompareWithVolumeMark(t *testing.T) {
	runComparisons(t, History{Last: Entry{Index: 20, TermID: currentID}}, map[string]comparison{
		"equal mark":                  {Entry{Index: 20, TermID: currentID}, Contained},
		"earlier mark":                {Entry{Index: 19, TermID: currentID}, Contained},
		"later mark":                  {Entry{Index: 21, TermID: currentID}, Ahead},
		"earlier mark of another ID":  {Entry{Index: 19, TermID: otherID}, Unknown},
		"later mark of another ID":    {Entry{Index: 21, TermID: otherID}, Unknown},
		"entry without any term data": {Entry{Index: 21}, Unknown},
	})
}

// Raft overwrites uncommitted entries, so only another checksum at the same term and index proves a divergence.
func TestCompareWithLogEntry(t *testing.T) {
	newEntry := func(index, term, checksum uint64) Entry {
		return Entry{Index: index, Term: term, Checksum: checksum, HasChecksum: true}
	}
	runComparisons(t, History{Last: newEntry(20, 5, 7)}, map[string]comparison{
		"equal checksum":                {newEntry(20, 5, 7), Contained},
		"other checksum":                {newEntry(20, 5, 8), Diverged},
		"checksum 0":                    {newEntry(20, 5, 0), Diverged},
		"no checksum":                   {Entry{Index: 20, Term: 5}, Unknown},
		"other term at the index":       {newEntry(20, 4, 8), Unknown},
		"earlier entry of the term":     {newEntry(19, 5, 8), Unknown},
		"later entry of the term":       {newEntry(21, 5, 8), Ahead},
		"later mark of the term":        {Entry{Index: 21, Term: 5, TermID: currentID}, Ahead},
		"earlier term at a later index": {newEntry(21, 4, 8), Unknown},
	})
}
