package gateway

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/s3/s3error"
)

// keyStore answers with the keys that it had when a call arrived, one round trip later.
type keyStore struct {
	keys         atomic.Pointer[[]client.AccessKey]
	isIsolated   atomic.Bool
	isReady      atomic.Bool
	lacksNewKeys atomic.Bool
	callCount    atomic.Int64
}

const keyStoreRoundTrip = 10 * time.Millisecond

func (s *keyStore) listKeys(ctx context.Context) ([]client.AccessKey, error) {
	s.callCount.Add(1)
	if s.isIsolated.Load() {
		<-ctx.Done()
		return nil, client.ErrUnavailable
	}
	keys := slices.Clone(*s.keys.Load())
	time.Sleep(keyStoreRoundTrip)
	if s.lacksNewKeys.Load() {
		return keys, client.ErrUnavailable
	}
	return keys, nil
}

func runWithKeyCache(t *testing.T, test func(*testing.T, *keyStore, *accessKeyCache)) {
	synctest.Test(t, func(t *testing.T) {
		store := &keyStore{}
		store.keys.Store(&[]client.AccessKey{{ID: "old"}})
		cache := newAccessKeyCache(store.listKeys, t.TempDir())
		var refresher sync.WaitGroup
		refresher.Go(func() {
			cache.runRefresher(t.Context(), slog.New(slog.DiscardHandler), func(cause error) {
				store.isReady.Store(cause == nil)
			})
		})
		t.Cleanup(refresher.Wait)
		synctest.Wait()
		test(t, store, cache)
	})
}

func TestKeyCreatedDuringRefreshWorksAtOnce(t *testing.T) {
	runWithKeyCache(t, func(t *testing.T, store *keyStore, cache *accessKeyCache) {
		store.keys.Store(&[]client.AccessKey{{ID: "new"}})
		key, err := cache.getKey(t.Context(), "new")
		require.NoError(t, err)
		require.Equal(t, "new", key.ID)
	})
}

func TestRevokedKeyFailsAfterRefreshInterval(t *testing.T) {
	runWithKeyCache(t, func(t *testing.T, store *keyStore, cache *accessKeyCache) {
		_, err := cache.getKey(t.Context(), "old")
		require.NoError(t, err)
		store.keys.Store(&[]client.AccessKey{})
		time.Sleep(keyRefreshInterval + 2*keyStoreRoundTrip)
		_, err = cache.getKey(t.Context(), "old")
		require.ErrorIs(t, err, s3error.InvalidAccessKeyID)
	})
}

func TestIsolatedGatewayStopsTrustingItsKeys(t *testing.T) {
	runWithKeyCache(t, func(t *testing.T, store *keyStore, cache *accessKeyCache) {
		store.isIsolated.Store(true)
		time.Sleep(maxKeyAge - time.Millisecond)
		_, err := cache.getKey(t.Context(), "old")
		require.NoError(t, err)

		time.Sleep(time.Millisecond)
		startTime := time.Now()
		_, err = cache.getKey(t.Context(), "old")
		require.ErrorIs(t, err, client.ErrUnavailable)
		require.Less(t, time.Since(startTime), 5*time.Second)
		require.False(t, store.isReady.Load())

		store.isIsolated.Store(false)
		_, err = cache.getKey(t.Context(), "old")
		require.NoError(t, err)
		synctest.Wait()
		require.True(t, store.isReady.Load())
	})
}

func TestUnknownKeysShareRefreshes(t *testing.T) {
	runWithKeyCache(t, func(t *testing.T, store *keyStore, cache *accessKeyCache) {
		var requests sync.WaitGroup
		for range 1000 {
			time.Sleep(time.Millisecond)
			requests.Go(func() {
				_, err := cache.getKey(t.Context(), "unknown")
				assert.ErrorIs(t, err, s3error.InvalidAccessKeyID)
			})
		}
		requests.Wait()
		require.LessOrEqual(t, store.callCount.Load(), int64(time.Second/minKeyRefreshInterval))
	})
}

func TestKnownKeysWorkAndAreRevokedWhileNewOnesCannotBeDownloaded(t *testing.T) {
	runWithKeyCache(t, func(t *testing.T, store *keyStore, cache *accessKeyCache) {
		store.keys.Store(&[]client.AccessKey{{ID: "old"}, {ID: "revoked"}})
		_, err := cache.getKey(t.Context(), "revoked")
		require.NoError(t, err)
		store.lacksNewKeys.Store(true)
		store.keys.Store(&[]client.AccessKey{{ID: "old"}})
		for _, pause := range []time.Duration{2 * keyRefreshInterval, 2 * maxKeyAge} {
			time.Sleep(pause)
			_, err = cache.getKey(t.Context(), "old")
			require.NoError(t, err)
			_, err = cache.getKey(t.Context(), "revoked")
			require.ErrorIs(t, err, client.ErrUnavailable)
		}
	})
}
