package readindex

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnappliedWritesBlockTheReadsThatTheyCanChange(t *testing.T) {
	const writtenScope, otherScope Scope = 1, 2
	rounds := newTestRounds(0)
	writes := &rounds.unapplied
	commitEntry := func(index uint64, scope Scope) {
		rounds.AddWrite(index, scope)
		rounds.SetCommittedIndex(index)
	}

	commitEntry(1, writtenScope)
	commitEntry(2, writtenScope)
	writes.removeApplied(1)
	require.True(t, writes.canChange(writtenScope, 2))
	require.True(t, writes.canChange(WholeState, 2))
	require.False(t, writes.canChange(otherScope, 2))
	require.True(t, writes.canChange(otherScope, 3), "entry 3 has not been received")

	commitEntry(3, WholeState)
	commitEntry(4, writtenScope)
	require.True(t, writes.canChange(otherScope, 4), "entry 3 writes the whole state")
	writes.removeApplied(3)
	require.False(t, writes.canChange(otherScope, 4))
}
