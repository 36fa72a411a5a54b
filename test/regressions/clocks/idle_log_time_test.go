package clocks

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

// A client computes a deadline from one leader's log time, and the next leader refuses one that is too distant.
func TestElectionInIdleClusterKeepsLogTime(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *harness.Fixture) {
		getLogTime := func() time.Duration {
			leader, _ := f.SplitCoordinators()
			view, err := protocol.MethodGetView.Call(t.Context(), f.Admin.RPC.GetPeer(leader.Address), &protocol.ViewRequest{})
			require.NoError(t, err)
			return time.Duration(view.LogTime) * time.Millisecond
		}
		time.Sleep(16 * time.Minute)
		previous := getLogTime()
		require.NoError(t, f.Admin.TransferLeadership(t.Context(), ""))
		require.Less(t, previous-getLogTime(), 15*time.Minute+time.Second)
	})
}
