package gateway

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/gateway/session"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/s3/s3error"
	"github.com/zalvora/zalstore/internal/s3/sigv4"
)

const (
	keyRefreshInterval = time.Second
	// minKeyRefreshInterval bounds the load that requests with unknown keys put on the coordinators.
	minKeyRefreshInterval = 50 * time.Millisecond
	// maxKeyAge bounds how long a revoked key works on a gateway that was paused or whose refreshes fail.
	maxKeyAge = 5 * time.Second
)

type accessKey struct {
	client.AccessKey
	sigv4Secret *sigv4.Secret
	share       *keyShare
	// session is nil unless the caller has temporary credentials, whose parent the other fields describe.
	session       *session.Token
	sessionSecret string
}

// keyRefresh is one read of all access keys. Its fields are immutable once done is closed.
type keyRefresh struct {
	done      chan struct{}
	startTime time.Time
	keys      map[string]*accessKey
	err       error
	// storedKeys is what keys was built from.
	storedKeys []client.AccessKey
}

// accessKeyCache holds a copy of the cluster's access keys. A new key works at once, and a revoked key fails after
// keyRefreshInterval, or at worst maxKeyAge.
type accessKeyCache struct {
	listKeys func(context.Context) ([]client.AccessKey, error)
	// latest is the last refresh that confirmed keys, and next the one that has not yet started.
	latest, next    atomic.Pointer[keyRefresh]
	refreshRequests async.Signal
	// largeDocuments is part of every keyShare.
	largeDocuments *largeDocumentStorage
}

func newAccessKeyCache(
	listKeys func(context.Context) ([]client.AccessKey, error), spoolDirectory string,
) *accessKeyCache {
	cache := &accessKeyCache{listKeys: listKeys, refreshRequests: async.NewSignal()}
	cache.largeDocuments = newLargeDocumentStorage(spoolDirectory)
	cache.latest.Store(&keyRefresh{})
	cache.next.Store(&keyRefresh{done: make(chan struct{})})
	return cache
}

// getKey rejects id only on the result of a refresh that started after the call.
func (c *accessKeyCache) getKey(ctx context.Context, id string) (*accessKey, error) {
	latest := c.latest.Load()
	if key := latest.keys[id]; key != nil && time.Since(latest.startTime) < maxKeyAge {
		return key, nil
	}
	refresh := c.next.Load()
	c.refreshRequests.Notify()
	select {
	case <-refresh.done:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if key := refresh.keys[id]; key != nil {
		return key, nil
	} else if refresh.err != nil {
		return nil, refresh.err
	}
	return nil, s3error.InvalidAccessKeyID.Errorf("the access key %q does not exist", id)
}

// confirmKey returns nil if a new request would still be authorized by key.
func (c *accessKeyCache) confirmKey(ctx context.Context, key *accessKey) error {
	_, err := c.getKey(ctx, key.ID)
	return cmp.Or(c.rejectRevokedKey(key), err)
}

// rejectRevokedKey does not block, and accepts key while the cache cannot be refreshed.
func (c *accessKeyCache) rejectRevokedKey(key *accessKey) error {
	if current := c.latest.Load().keys[key.ID]; current == nil || current.Secret != key.Secret {
		return s3error.InvalidAccessKeyID.Errorf("the access key %q was revoked during the request", key.ID)
	}
	return nil
}

// runRefresher refreshes the cache until ctx ends. After each attempt, it reports whether the cache is current.
func (c *accessKeyCache) runRefresher(ctx context.Context, logger *slog.Logger, reportStatus func(error)) {
	failureLog := rate.Sometimes{Interval: time.Minute}
	for ctx.Err() == nil {
		err := c.refreshKeys(ctx)
		if err != nil && ctx.Err() == nil {
			failureLog.Do(func() { logger.Warn("cannot refresh the access keys", "error", err) })
		}
		if time.Since(c.latest.Load().startTime) < maxKeyAge {
			err = nil
		}
		reportStatus(err)
		time.Sleep(minKeyRefreshInterval)
		select {
		case <-c.refreshRequests:
		case <-time.After(keyRefreshInterval - minKeyRefreshInterval):
		case <-ctx.Done():
		}
	}
}

func (c *accessKeyCache) refreshKeys(ctx context.Context) error {
	refresh := c.next.Swap(&keyRefresh{done: make(chan struct{})})
	defer close(refresh.done)
	storedKeys, err := c.downloadKeys(ctx, refresh)
	previous := c.latest.Load()
	if err != nil {
		if refresh.err = fmt.Errorf("list access keys: %w", err); len(storedKeys) == 0 || previous.keys == nil {
			return refresh.err
		}
		// Only new keys are missing. The others stay usable, however many are being created.
		c.refreshRequests.Notify()
	}
	refresh.keys, refresh.storedKeys = previous.keys, storedKeys
	// listKeys returns the same memory for as long as no key changes.
	if len(storedKeys) == 0 || len(storedKeys) != len(previous.storedKeys) || &storedKeys[0] != &previous.storedKeys[0] {
		refresh.keys = c.indexKeys(storedKeys, previous.keys)
	}
	c.latest.Store(refresh)
	return refresh.err
}

// downloadKeys begins again if its timeout has passed while this process was paused.
func (c *accessKeyCache) downloadKeys(ctx context.Context, refresh *keyRefresh) ([]client.AccessKey, error) {
	for {
		refresh.startTime = time.Now()
		attemptContext, cancel := context.WithTimeout(ctx, protocol.AccessKeyRefreshTimeout)
		keys, err := c.listKeys(attemptContext)
		cancel()
		if err == nil || time.Since(refresh.startTime) < protocol.AccessKeyRefreshTimeout+async.MinPauseDuration {
			return keys, err
		}
	}
}

func (c *accessKeyCache) indexKeys(
	storedKeys []client.AccessKey, previousKeys map[string]*accessKey,
) map[string]*accessKey {
	keys := make(map[string]*accessKey, len(storedKeys))
	for _, stored := range storedKeys {
		key := &accessKey{AccessKey: stored}
		if previous := previousKeys[stored.ID]; previous != nil && previous.Secret == stored.Secret {
			// Keeps the derived signing keys and the count of requests in progress.
			key.sigv4Secret, key.share = previous.sigv4Secret, previous.share
		} else {
			key.sigv4Secret, key.share = sigv4.NewSecret(stored.Secret), newKeyShare(c.largeDocuments)
		}
		keys[stored.ID] = key
	}
	return keys
}
