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
