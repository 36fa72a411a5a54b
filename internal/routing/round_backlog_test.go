package routing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/protocol"
)

func TestRoundWaitsForHalfOfTheActiveGetsOnlyUnderABacklog(t *testing.T) {
	for _, test := range []struct {
		callCount, getCount, lookupCount int
		expectedDelay                    time.Duration
	}{
		{callCount: minBacklogCallCount, getCount: 40, lookupCount: 19, expectedDelay: backlogRoundWindow},
		{callCount: minBacklogCallCount, getCount: 40, lookupCount: 20, expectedDelay: roundInterval},
		{callCount: minBacklogCallCount, getCount: minBacklogGetCount - 1, lookupCount: 1, expectedDelay: roundInterval},
		{callCount: minBacklogCallCount / 2, getCount: 40, lookupCount: 1, expectedDelay: roundInterval},
	} {
		runWithLeader(t, func(t *testing.T, f *roundFixture) {
			f.router.JoinRound().WaitForStart()
			startTime := time.Now()
			for range test.callCount { // The replies take longer than any window.
				protocol.MethodGetView.Start(f.router.rpcClient.GetPeer("a:1"), &protocol.ViewRequest{}, nil,
					func(*protocol.View, *buffer.Buffer, error) {})
			}
			f.router.AddActiveGets(int64(test.getCount))
			var round *Round
			for range test.lookupCount {
				round = f.router.JoinRound()
			}
			round.WaitForStart()
			require.Equal(t, test.expectedDelay, time.Since(startTime), "%+v", test)
		})
	}
}
