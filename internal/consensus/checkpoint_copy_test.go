package consensus_test

import (
	"bytes"
	"context"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/testutil/disktest"
)

// corruptingConnection flips a bit in the first checkpoint file that any connection with the same isDone receives.
type corruptingConnection struct {
	net.Conn
	isDone *atomic.Bool
}

func (c corruptingConnection) Read(destination []byte) (int, error) {
	count, err := c.Conn.Read(destination)
	if offset := bytes.Index(destination[:count], []byte(`"Commands"`)); offset >= 0 && !c.isDone.Swap(true) {
		destination[offset+1] ^= 1
	}
	return count, err
}

func TestCorruptCheckpointPartNeverReachesTheStateMachine(t *testing.T) {
	runWithCluster(t, 3, 3, func(t *testing.T, c *cluster) {
		_, followers := c.waitForRoles()
		c.overflowLog()
		receiver, isCorrupted := followers[0], new(atomic.Bool)
		receiver.dial = func(ctx context.Context, address string) (net.Conn, error) {
			connection, err := receiver.host.Dial(ctx, address)
			return corruptingConnection{connection, isCorrupted}, err
		}
		c.restartOn(receiver, disktest.New())
		c.waitForConvergence()
		require.True(t, isCorrupted.Load())
		require.Equal(t, 1, c.getMetric(receiver, "checkpoints_restored_total"))
		require.Zero(t, receiver.getNode().machine.invalidCheckpointCount.Load())
	})
}
