package retry

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/rpc"
)

func TestPauseOfTheCallerIsNoSilenceOfItsTargets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		call := newFakeCall(&fakeNode{latency: time.Second})
		start := call.Start
		call.Start = func(index int, callback func(int, *buffer.Buffer, error)) rpc.Call {
			time.Sleep(call.Timeout)
			return start(index, callback)
		}
		_, err := call.Run(t.Context(), &Hedger{})
		require.NoError(t, err)
	})
}
