package client_test

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
)

const slowReadBytes = 64 << 10

// slowDialer opens connections that share a limited rate of input.
type slowDialer struct {
	dialer  client.Dialer
	limiter *rate.Limiter
}

func (d slowDialer) Dial(ctx context.Context, address string) (net.Conn, error) {
	connection, err := d.dialer.Dial(ctx, address)
	return slowConnection{connection, d.limiter}, err
}

type slowConnection struct {
	net.Conn
	limiter *rate.Limiter
}

func (c slowConnection) Read(destination []byte) (int, error) {
	count, err := c.Conn.Read(destination[:min(len(destination), slowReadBytes)])
	time.Sleep(c.limiter.ReserveN(time.Now(), count).Delay())
	return count, err
}

func TestGetsThatQueueBehindASlowLinkSucceed(t *testing.T) {
	runWithCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, store *fixture) {
		store.putContent("key", generateContent(1<<20))
		link := slowDialer{
			store.cluster.NewNetwork("other-client"), rate.NewLimiter(2<<20, slowReadBytes),
		}
		reader, err := client.New(client.Config{
			Coordinators: store.cluster.CoordinatorAddresses, Dialer: link,
			CacheBytes: client.CacheDisabled, BufferBytes: 2 << 30,
		})
		require.NoError(t, err)
		defer reader.Close()
		store.cluster.Fabric.Block("other-client", "volume-2")
		store.cluster.Fabric.Block("other-client", "volume-3")
		var gets sync.WaitGroup
		for range 80 {
			gets.Go(func() {
				object, err := reader.Get(t.Context(), bucket, "key", nil)
				if err == nil {
					assert.NoError(t, object.Close())
				} else {
					assert.ErrorIs(t, err, client.ErrOverloaded)
				}
			})
		}
		gets.Wait()
	})
}

func TestGetFailsInTimeIfItsClientIsCutOffAfterTheLookup(t *testing.T) {
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		store.putContent("key", generateContent(1000))
		isolateClient := func(client.ObjectInfo) error {
			store.cluster.Fabric.Isolate(clientHost)
			return nil
		}
		duration := measureDuration(func() {
			_, err := store.readContent("key", &client.GetOptions{Check: isolateClient})
			require.ErrorIs(t, err, client.ErrUnavailable)
		})
		require.Less(t, duration, protocol.RefusalDeadline+time.Second)
	})
}
