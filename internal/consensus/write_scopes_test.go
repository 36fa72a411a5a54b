package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

// byteScopeMachine gives each command the scope of its first byte.
type byteScopeMachine struct {
	StateMachine
}

func (byteScopeMachine) GetWriteScope(command []byte) (Scope, bool) {
	return Scope(command[0]), true
}

func (byteScopeMachine) Prefetch(Entry) {}

func TestUnappliedWritesBlockTheReadsThatTheyCanChange(t *testing.T) {
	const writtenScope, otherScope Scope = 1, 2
	writes := unappliedWrites{indexes: map[Scope]uint64{}}
	commitEntry := func(index uint64, scope Scope) {
		data := appendCommand(nil, []byte{byte(scope)})
		data = finishEntry(data, 0, 0, 0)
		require.NoError(t, writes.addEntries([]*raftpb.Entry{{Index: &index, Data: data}}, byteScopeMachine{}))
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
