package client_test

import (
	"bytes"
	"context"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
)

type dialerFunc func(ctx context.Context, address string) (net.Conn, error)

func (f dialerFunc) Dial(ctx context.Context, address string) (net.Conn, error) {
	return f(ctx, address)
}

// requireContentThrough reads "key" with a new client that uses dialer.
func requireContentThrough(ctx context.Context, t *testing.T, store *fixture, dialer client.Dialer, expected []byte) {
	reader, err := client.New(client.Config{
		Coordinators: store.cluster.CoordinatorAddresses, Dialer: dialer, CacheBytes: client.CacheDisabled,
	})
	require.NoError(t, err)
	defer reader.Close()
	object, err := reader.Get(ctx, bucket, "key", nil)
	require.NoError(t, err)
	defer object.Close()
	actual, err := io.ReadAll(object)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual))
}

func TestGetUsesMostOfASlowLink(t *testing.T) {
	const bytesPerSecond, sizeBytes = 256 << 10, 16 << 20
	runWithCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, store *fixture) {
		content := generateContent(sizeBytes)
		store.putContent("key", content)
		link := slowDialer{store.cluster.NewNetwork("other-client"), rate.NewLimiter(bytesPerSecond, slowReadBytes)}
		duration := measureDuration(func() { requireContentThrough(t.Context(), t, store, link, content) })
		require.Less(t, duration, sizeBytes/bytesPerSecond*time.Second*3/2)
	})
}

// armedPauseContext blocks one caller of Done after isArmed is set, as a pause of the process would.
type armedPauseContext struct {
	context.Context
	isArmed atomic.Bool
}

func (c *armedPauseContext) Done() <-chan struct{} {
	if c.isArmed.Swap(false) {
		time.Sleep(2 * protocol.UnavailableTimeout)
	}
	return c.Context.Done()
}

func TestGetSurvivesAPauseThatExpiresItsDials(t *testing.T) {
	runWithCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, store *fixture) {
		content := generateContent(1000)
		store.putContent("key", content)
		network, pausing := store.cluster.NewNetwork("other-client"), &armedPauseContext{Context: t.Context()}
		resumeTime := time.Now().Add(2 * time.Second)
		time.AfterFunc(time.Second, func() { pausing.isArmed.Store(true) })
		dialer := dialerFunc(func(ctx context.Context, address string) (net.Conn, error) {
			if !slices.Contains(store.cluster.CoordinatorAddresses, address) && time.Now().Before(resumeTime) {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			return network.Dial(ctx, address)
		})
		requireContentThrough(pausing, t, store, dialer, content)
	})
}

func TestGetIsHedgedAgainAfterASlowLinkHasRecovered(t *testing.T) {
	runWithCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, store *fixture) {
		content := generateContent(500_000)
		store.putContent("key", content)
		limiter := rate.NewLimiter(rate.Inf, slowReadBytes)
		reader, err := client.New(client.Config{
			Coordinators: store.cluster.CoordinatorAddresses, CacheBytes: client.CacheDisabled,
			Dialer: slowDialer{store.cluster.NewNetwork("other-client"), limiter},
		})
		require.NoError(t, err)
		defer reader.Close()
		readKey := func() {
			object, err := reader.Get(t.Context(), bucket, "key", nil)
			require.NoError(t, err)
			require.NoError(t, object.Close())
		}
		// One of the volumes is the first choice of the read.
		for _, volume := range store.cluster.Volumes {
			limiter.SetLimit(256 << 10)
			readKey()
			limiter.SetLimit(rate.Inf)
			time.Sleep(time.Minute)
			store.cluster.Fabric.Block(volume.Name, "other-client")
			require.Less(t, measureDuration(readKey), 500*time.Millisecond)
			store.cluster.Fabric.Heal()
			time.Sleep(2 * time.Minute)
		}
	})
}

// connectWithoutReplicas returns a new client for which lost is unreadable, and other objects have one replica.
func (f *fixture) connectWithoutReplicas(lost client.ObjectInfo) *fixture {
	volumes := f.cluster.Volumes
	for _, volume := range volumes[:2] {
		f.cluster.Fabric.Isolate(volume.Name)
	}
	require.NoError(f.t, f.cluster.LoseReplicas(volumes[2].Address, protocol.TransactionID(lost.Version)))
	time.Sleep(time.Second)
	return f.connect(client.Config{CacheBytes: client.CacheDisabled})
}

func TestUnreadableGetFailsInTimeBesideOtherGets(t *testing.T) {
	t.Parallel()
	for name, sizes := range map[string]struct{ lostBytes, otherBytes int }{
		"small beside large": {1000, 100_000}, "small beside small": {1000, 30_000}, "large beside small": {100_000, 30_000},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, store *fixture) {
				lost := store.putContent("lost", generateContent(sizes.lostBytes))
				store.putContent("key", generateContent(sizes.otherBytes))
				reader := store.connectWithoutReplicas(lost)
				defer reader.startGets("key", 100*time.Millisecond)()
				time.Sleep(time.Second)
				duration := measureDuration(func() {
					_, err := reader.readContent("lost", nil)
					require.ErrorIs(t, err, client.ErrUnreadable)
				})
				transferSeconds := sizes.lostBytes / protocol.MinTransferBytesPerSecond
				require.Less(t, duration, time.Duration(6+transferSeconds)*time.Second)
			})
		})
	}
}
