package client_test

import (
	"bytes"
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/protocol"
)

// pausingContext pauses its caller for longer than a lease, in the call of Done that makes remainingCalls 0.
type pausingContext struct {
	context.Context
	remainingCalls atomic.Int64
}

func (c *pausingContext) Done() <-chan struct{} {
	if c.remainingCalls.Add(-1) == 0 {
		time.Sleep(protocol.LeaseDuration + time.Second)
	}
	return c.Context.Done()
}

// requireRetryAfterEveryPause pauses write at each point at which it waits, and then retries it under the same token.
func requireRetryAfterEveryPause(t *testing.T, write func(context.Context) error) {
	failureCount := 0
	for callNumber := int64(1); ; callNumber++ {
		ctx := &pausingContext{Context: client.WithIdempotencyToken(t.Context(), fmt.Sprint(callNumber))}
		ctx.remainingCalls.Store(callNumber)
		if err := write(ctx); err != nil {
			failureCount++
			require.NoError(t, write(ctx.Context), "retry after a pause in call %d, which gave: %v", callNumber, err)
		}
		if ctx.remainingCalls.Load() > 0 {
			require.Positive(t, failureCount)
			return
		}
	}
}

func TestExpiredLeaseDoesNotFailRetriesOfPut(t *testing.T) {
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		// With this budget, a small object has several chunks.
		store, content := store.connect(client.Config{BufferBytes: 1 << 20}), generateContent(1<<20)
		requireRetryAfterEveryPause(t, func(ctx context.Context) error {
			_, err := store.Put(ctx, bucket, "video", bytes.NewReader(content), nil)
			return err
		})
		store.requireContent("video", content)
	})
}

func TestExpiredLeaseDoesNotFailRetriesOfPart(t *testing.T) {
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		upload := store.createUpload("video")
		requireRetryAfterEveryPause(t, func(ctx context.Context) error {
			_, err := store.PutPart(ctx, upload, 1, bytes.NewReader([]byte("part")), nil)
			return err
		})
	})
}
