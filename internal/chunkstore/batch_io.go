package chunkstore

import (
	"slices"

	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/base/faulthook"
)

// minDurableWriteFreeBytes leaves a nearly full disk to the separate write, whose failure does not stop the store.
const minDurableWriteFreeBytes = 1 << 30

// storeBatch writes the runs of the batch. On success, its finished records and all earlier bytes of the active segment
// are durable.
func (w *writer) storeBatch() error {
	hasUnsyncedHoles := w.active != nil && w.active.hasUnsyncedHoles.Swap(false)
	if !hasUnsyncedHoles && w.canWriteDurably() {
		run := w.batch.runs[0]
		if isDurable, err := w.durable.TryWrite(run.start, run.buffers...); err != nil {
			return err
		} else if isDurable {
			w.recordRun(run)
			return nil
		}
	}
	for _, run := range w.batch.runs {
		err := w.store.space.retryWithReserve(func() error { return w.active.file.WritePages(run.start, run.buffers...) })
		if err != nil {
			return err
		}
		w.hasUnsyncedPages = true
		w.recordRun(run)
	}
	if len(w.batch.finished) == 0 && !hasUnsyncedHoles || faulthook.IsPlanted(faulthook.VoteBeforeSync) {
		return nil
	}
	w.hasUnsyncedPages = false
	return w.active.file.Sync()
}

// canWriteDurably reports whether one request should both write and sync the batch (journal/durable-writes.md).
func (w *writer) canWriteDurably() bool {
	if len(w.batch.runs) != 1 || len(w.batch.finished) == 0 || w.hasUnsyncedPages ||
		w.store.space.freeBytes.Load() < minDurableWriteFreeBytes || faulthook.IsPlanted(faulthook.VoteBeforeSync) {
		return false
	}
	run := w.batch.runs[0]
	return run.end-run.start >= disk.MinDirectWriteBytes ||
		!slices.ContainsFunc(w.batch.finished, (*pendingWrite).needsPageCache)
}

// needsPageCache reports whether a read will soon look for the record in the page cache.
func (w *pendingWrite) needsPageCache() bool {
	return w.IsReadSoon && w.payloadBytes <= maxSmallPayloadBytes
}

func (w *writer) recordRun(run pageRun) {
	w.store.metrics.writtenBytes.Add(float64(run.end - run.start))
	w.tailBytes += run.end - run.start
	w.spare.recordWrite(run.end-run.start, w.segmentBytes)
}
