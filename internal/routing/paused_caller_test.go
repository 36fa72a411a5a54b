package routing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
)

func TestPauseOfTheCallerIsNoSilenceOfTheLeader(t *testing.T) {
	runWithGroup(t, func(t *testing.T, group *fakeGroup) {
		group.fabric.SetDelay("client", "b:1", 2*delayedCallTimeout)
		outcome, err := callLeader(t.Context(), group.router, noTimeout,
			func(leader *leaderState, callback func(*protocol.Outcome, *buffer.Buffer, error)) rpc.Call {
				time.Sleep(protocol.UnavailableTimeout)
				return protocol.MethodMutate.Start(leader.peer, &protocol.Mutation{}, nil, callback)
			})
		require.NoError(t, err)
		require.Equal(t, "b:1", outcome.Message)
	})
}
