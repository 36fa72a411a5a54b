package history

import (
	"context"
	"fmt"
	"time"

	"github.com/zalvora/zalstore/internal/protocol"
)

// convertibleKeyInterval is the mean time between one worker's requests for a key of RunConversionWorker.
const convertibleKeyInterval = 3 * time.Second

// RunConversionWorker is RunWorker for the keys under "convertible/", whose objects are large enough for a stripe.
// With 4 such workers, each key is overwritten or deleted about once a second. That races a transition rule with an
// age of 1 s, for which the hot keys change too often and the cold ones too rarely.
func (w *Workload) RunConversionWorker(ctx context.Context, store Store) {
	w.repeatRequests(ctx, store, worker.sendConversionRequest)
}

func (w worker) sendConversionRequest(ctx context.Context) Operation {
	keyCount := 1 + uint64(convertibleKeyInterval/w.ThinkTime)
	generation := w.convertibleKeyUseCount.Add(1) / hotKeyUseLimit
	key := fmt.Sprintf("%sconvertible/%d/%d", w.Prefix, generation, w.random.Uint64N(keyCount))
	switch percentile := w.random.IntN(100); {
	case percentile < 45:
		return w.Recorder.Put(ctx, w.store, w.newWrite(key), w.drawContent(protocol.MinStripedChunkBytes))
	case percentile < 55:
		return w.Recorder.Delete(ctx, w.store, w.newWrite(key))
	case percentile < 70:
		return w.readRange(ctx, key)
	default:
		return w.Recorder.Get(ctx, w.store, key, Range{})
	}
}
