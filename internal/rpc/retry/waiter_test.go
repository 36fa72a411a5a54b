package retry

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestQueuedReplyNeverReachesTheNextUserOfAPool(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pool WaiterPool
		for expected := range 20 {
			waiter := pool.Get(2, time.Second)
			NewCallback[int](waiter, 0)(expected, nil, nil)
			actual, hasReply := WaitForReply[int](t.Context(), waiter)
			require.True(t, hasReply)
			require.Equal(t, Reply[int]{Response: expected}, actual)
			NewCallback[int](waiter, 1)(expected, nil, nil)
			pool.Release(waiter)
		}
	})
}
