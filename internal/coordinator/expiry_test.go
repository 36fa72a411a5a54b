package coordinator_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/protocol"
)

func TestNextLeaderExpiresAnAbandonedLargePut(t *testing.T) {
	runWithCluster(t, 3, func(t *testing.T, c *testCluster) {
		const bufferBytes = 1 << 20
		host := c.Fabric.NewHost("uploader")
		uploader, err := client.New(client.Config{Coordinators: c.CoordinatorAddresses, Dialer: host, BufferBytes: bufferBytes})
		require.NoError(t, err)
		defer uploader.Close()
		_, err = uploader.Put(t.Context(), testBucket, "video", bytes.NewReader(make([]byte, 3*bufferBytes)), &client.PutOptions{
			Verify: func() (client.Checksum, error) {
				host.Crash()
				return client.Checksum{}, nil
			},
		})
		require.ErrorIs(t, err, client.ErrUnavailable)
		c.getLeader().Kill()

		time.Sleep(protocol.LeaseDuration / 2)
		require.Positive(t, c.getStatus().Volumes[0].ReplicaCount)
		c.waitUntilReclaimed()
	})
}
