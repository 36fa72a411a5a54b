package client_test

import (
	"bytes"
	"context"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
)

// packetConnection reads one packet at a time, so that a small reply passes large ones on other connections.
type packetConnection struct {
	slowConnection
}

func (c packetConnection) Read(destination []byte) (int, error) {
	return c.slowConnection.Read(destination[:min(len(destination), linkPacketBytes)])
}

// startGets reads key periodically until the result is called.
func (f *fixture) startGets(key string, interval time.Duration) (stop func()) {
	return async.StartPeriodic(f.t.Context(), interval, func(context.Context) {
		_, err := f.readContent(key, nil)
		assert.NoError(f.t, err)
	})
}

func TestLargeGetOnASlowLinkSucceedsBesideSmallGets(t *testing.T) {
	runWithCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, store *fixture) {
		content := generateContent(4_000_000)
		store.putContent("large", content)
		store.putContent("small", generateContent(1000))
		network, limiter := store.cluster.NewNetwork("other-client"), rate.NewLimiter(125_000, linkPacketBytes)
		slowClient, err := client.New(client.Config{
			Coordinators: store.cluster.CoordinatorAddresses, CacheBytes: client.CacheDisabled,
			Dialer: dialerFunc(func(ctx context.Context, address string) (net.Conn, error) {
				connection, err := network.Dial(ctx, address)
				if slices.Contains(store.cluster.CoordinatorAddresses, address) {
					return connection, err
				}
				return packetConnection{slowConnection{connection, limiter}}, err
			}),
		})
		require.NoError(t, err)
		defer slowClient.Close()
		reader := &fixture{Client: slowClient, t: t}
		defer reader.startGets("small", 200*time.Millisecond)()
		actual, err := reader.readContent("large", nil)
		require.NoError(t, err)
		require.True(t, bytes.Equal(content, actual))
	})
}
