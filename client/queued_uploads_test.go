package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/base/admission"
	"github.com/zalvora/zalstore/internal/base/disconnect"
	"github.com/zalvora/zalstore/internal/protocol"
)

// newSenderContext returns the context of a request that a gateway has received from caller.
func newSenderContext(ctx context.Context, caller *admission.Caller) context.Context {
	return admission.NewTicket(disconnect.WithDetector(ctx, timeoutSender{time.Now().Add(time.Minute)}), caller)
}

const formRefusal = "the only upload of the other access key was refused"

func TestFormsOfOneAccessKeyDoNotLockOutThoseOfAnother(t *testing.T) {
	requireFormIsStoredBesideBacklog(t, 0)
}

// The waiting puts hold no memory, but keep the access key with the forms below its share of the waiters.
func TestFormsOfOneAccessKeyDoNotLockOutThoseOfAnotherBesideWaitingPuts(t *testing.T) {
	requireFormIsStoredBesideBacklog(t, 60)
}

// requireFormIsStoredBesideBacklog sends one form, after putCount puts and many forms of two other access keys.
func requireFormIsStoredBesideBacklog(t *testing.T, putCount int) {
	// The link carries the replicas of one form in 4 s.
	const formBytes, formCount = 5 << 20, 30
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		limiter := rate.NewLimiter(protocol.ReplicaCount*formBytes/4, linkPacketBytes)
		gateway, err := client.New(client.Config{
			Coordinators: store.cluster.CoordinatorAddresses, CacheBytes: client.CacheDisabled, BufferBytes: 256 << 20,
			Dialer: narrowLink{store.cluster.NewNetwork("gateway"), limiter},
		})
		require.NoError(t, err)
		defer gateway.Close()
		ctx, cancel := context.WithCancel(t.Context())
		var uploads sync.WaitGroup
		defer uploads.Wait()
		defer cancel()
		content, busyCaller, putCaller := generateContent(formBytes), new(admission.Caller), new(admission.Caller)
		for index := range putCount {
			uploads.Go(func() {
				_, _ = gateway.Put(newSenderContext(ctx, putCaller), bucket, fmt.Sprint("put", index), bytes.NewReader(content),
					&client.PutOptions{Size: formBytes})
			})
		}
		for index := range formCount {
			uploads.Go(func() {
				_, _ = gateway.Put(newSenderContext(ctx, busyCaller), bucket, fmt.Sprint(index), bytes.NewReader(content), nil)
			})
			time.Sleep(200 * time.Millisecond)
		}
		_, err = gateway.Put(newSenderContext(ctx, new(admission.Caller)), bucket, "other", bytes.NewReader(content), nil)
		require.NoError(t, err, formRefusal)
	})
}

func TestAdmittedPutOfARevokedAccessKeyIsRefusedWithinFiveSeconds(t *testing.T) {
	const failure = "the put was still open 5 s after the revocation"
	// The link carries the replicas of one put in 2 s.
	const putBytes, putCount = 5 << 20, 8
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		gateway := store.connectThroughLink(protocol.ReplicaCount * putBytes / 2)
		defer gateway.Close()
		var isRevoked atomic.Bool
		revokedContext := disconnect.WithGuard(t.Context(), func() error {
			if isRevoked.Load() {
				return errors.New("the access key is revoked")
			}
			return nil
		})
		var puts sync.WaitGroup
		defer puts.Wait()
		content, caller := generateContent(putBytes), new(admission.Caller)
		put := func(ctx context.Context, key string) {
			_, _ = gateway.Put(newSenderContext(ctx, caller), bucket, key, bytes.NewReader(content),
				&client.PutOptions{Size: putBytes})
		}
		for index := range putCount {
			puts.Go(func() { put(t.Context(), fmt.Sprint(index)) })
		}
		time.Sleep(100 * time.Millisecond)
		var hasEnded atomic.Bool
		puts.Go(func() {
			put(revokedContext, "revoked")
			hasEnded.Store(true)
		})
		time.Sleep(time.Second)
		isRevoked.Store(true)
		time.Sleep(5 * time.Second)
		require.True(t, hasEnded.Load(), failure)
	})
}
