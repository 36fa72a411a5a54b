package rpc

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCallTableReturnsEachCallOnce(t *testing.T) {
	const callCount = 3 * callShardCount
	var table callTable
	_, isPresent := table.remove(0)
	require.False(t, isPresent)
	for id := 1; id <= callCount; id++ {
		table.add(uint64(id), pendingCall{transferBytes: id})
		require.False(t, table.isEmpty())
	}
	var remaining []pendingCall
	for id := 1; id <= callCount; id++ {
		if id%3 != 0 {
			remaining = append(remaining, pendingCall{transferBytes: id})
			continue
		}
		call, isPresent := table.remove(uint64(id))
		require.True(t, isPresent)
		require.Equal(t, id, call.transferBytes)
		_, isPresent = table.remove(uint64(id))
		require.False(t, isPresent)
	}
	require.ElementsMatch(t, remaining, table.removeAll())
	require.True(t, table.isEmpty())
}
