package consensus_test

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
)

// The writes are on the leader and on a disk that is then lost. A third member answers for the leader too, and so would
// complete a floor without them.
func TestMemberThatAnswersAtTwoAddressesCountsOnce(t *testing.T) {
	runWithCluster(t, 3, 3, func(t *testing.T, c *cluster) {
		_, followers := c.waitForRoles()
		earlier := followers[0].fs.Clone()
		gone, survivors := c.loseLeaderAndWitnesses()
		for _, witness := range c.witnesses {
			witness.fs = disktest.New()
			c.startWitness(witness)
		}
		stale := survivors[0]
		stale.dial = func(ctx context.Context, address string) (net.Conn, error) {
			if address == gone.name {
				address = survivors[1].name
			}
			return stale.host.Dial(ctx, address)
		}
		c.restartOn(stale, earlier)
		c.requireUnavailable(survivors...)
		report, err := consensuspb.MethodReport.Call(
			t.Context(), c.newRPCClient().GetPeer(stale.name), &consensuspb.ReportRequest{})
		require.NoError(t, err)
		require.False(t, report.HasJoined)
	})
}

func TestCloneOfARunningMemberDoesNotJoin(t *testing.T) {
	runWithCluster(t, 3, 3, func(t *testing.T, c *cluster) {
		_, followers := c.waitForRoles()
		original := followers[0]
		clone := &member{
			process: process{
				name: original.name, fs: original.fs.Clone(), listenAddress: "clone",
			}, peers: original.peers,
		}
		c.start(clone)
		defer c.kill(clone)
		client := c.newRPCClient()
		for range 2 {
			time.Sleep(10 * time.Second)
			report, err := consensuspb.MethodReport.Call(
				t.Context(), client.GetPeer("clone"), &consensuspb.ReportRequest{})
			require.NoError(t, err)
			require.False(t, report.HasJoined)
			c.kill(original)
		}
	})
}
