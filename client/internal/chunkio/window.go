package chunkio

import (
	"context"
	"errors"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/zalvora/zalstore/client/internal/memory"
	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/base/disconnect"
	"github.com/zalvora/zalstore/internal/protocol"
)

// windowBytes bounds the payload of one client's transactions. It fits the send queue of a single connection, and is
// half of what the leader admits for a single volume.
const windowBytes = 128 << 20

// window makes a burst of large writes wait in arrival order in the client, where it holds no lock, instead of
// overflowing the cluster's queues, which would refuse it. Small writes pass freely.
type window struct {
	bytes *semaphore.Weighted
	// outage is the error of the latest write if the cluster was unavailable to it, else nil.
	outage atomic.Pointer[error]
}

func newWindow() *window {
	return &window{bytes: semaphore.NewWeighted(windowBytes)}
}

// runWrite calls write once the window has room for size bytes. If a write has timed out meanwhile, it fails instead,
// so that the queued writes do not each wait for their own timeout in turn.
func (w *window) runWrite(ctx context.Context, size int, write func() error) error {
	if size <= memory.ExemptBytes {
		return write()
	}
	earlierOutage := w.outage.Load()
	if w.bytes.Acquire(ctx, int64(size)) != nil {
		return protocol.WithCode(protocol.Code_UNAVAILABLE, async.GetContextError(ctx))
	}
	defer w.bytes.Release(int64(size))
	if outage := w.outage.Load(); outage != nil && outage != earlierOutage {
		return protocol.WithoutEffect(*outage)
	}
	err := write()
	if ctx.Err() == nil && isOutage(err) {
		w.outage.Store(new(err))
	} else if err == nil && w.outage.Load() != nil {
		w.outage.Store(nil)
	}
	return err
}

func isOutage(err error) bool {
	if errors.Is(err, disconnect.ErrDisconnected) {
		return false
	}
	code := protocol.GetCode(err)
	return code == protocol.Code_UNAVAILABLE || code == protocol.Code_TOO_FEW_VOLUMES ||
		code == protocol.Code_OUTCOME_UNKNOWN
}
