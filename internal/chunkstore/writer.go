package chunkstore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/base/faulthook"
	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	// The budgets bound the duration of a batch, and so the time that a small record waits behind large ones.
	smallBudgetBytes = 1 << 20
	largeBudgetBytes = 2 << 20
	// A saturated disk gains from fewer syncs (journal/payload-path.md).
	backlogBudgetBytes = 6 << 20
	// A checkpoint starts when the tail, which a restart replays, reaches either limit.
	maxTailBytes   = 256 << 20
	maxTailRecords = 64 << 10

	// Preallocation doubles each time it is used up, and is released if it lasts for preallocationLifetime.
	maxPreallocationBytes = 64 << 20
	preallocationLifetime = 2 * time.Second
)

// writer is the only goroutine that appends to the log. It syncs each batch before it writes the next, and takes
// whatever has queued up in the meantime, so a batch grows with the load. Only syncSchedule has a record wait.
type writer struct {
	store         *Store
	segmentBytes  int64
	nextSegmentID uint32
	// active is nil until there is a record to write.
	active *segment
	// durable is the writer of active. hasUnsyncedPages is set while active has part of a record that needs a sync.
	durable            disk.DurableWriter
	hasUnsyncedPages   bool
	batch              batch
	preallocationBytes int64
	preallocationTimer *time.Timer
	spare              spareSegment
	tailBytes          int64
	tailRecordCount    int
}

func (w *writer) run(ctx context.Context) (err error) {
	defer func() { _ = w.spare.release() }() // After an error of the writer, its goroutine must end too.
	defer w.closeActive()
	defer w.failPendingWrites()
	w.preallocationTimer = time.NewTimer(preallocationLifetime)
	defer w.preallocationTimer.Stop()
	for err == nil {
		select {
		case <-w.store.queue.wakeSignal:
			err = w.store.writeStalls.runOperation(w.writeNextBatch)
		case <-w.preallocationTimer.C:
			if w.spare.isInUse() {
				w.preallocationTimer.Reset(preallocationLifetime)
				continue
			}
			w.preallocationBytes = 0
			err = w.store.writeStalls.runOperation(w.releasePreallocation)
		case <-ctx.Done():
			return w.releasePreallocation()
		}
	}
	return err
}

func (w *writer) failPendingWrites() {
	w.store.queue.close()
	for _, write := range slices.Concat(w.batch.small, w.batch.large, w.batch.finished) {
		write.finish(errStopped)
	}
	if w.batch.unfinished != nil {
		w.batch.unfinished.finish(errStopped)
	}
}

// writeNextBatch holds the durability order: allocate, write, sync, check the link, update the index, acknowledge.
func (w *writer) writeNextBatch() error {
	startTime, budgetBytes := time.Now(), w.store.queue.selectLargeBudget(w.segmentBytes)
	if err := w.fillBatch(budgetBytes); err != nil {
		return err
	}
	w.batch.layOut(budgetBytes)
	if faulthook.IsPlanted(faulthook.VoteBeforeSync) && len(w.batch.finished) > 0 {
		defer func() { _ = w.active.file.Sync() }()
	}
	if err := w.storeBatch(); err != nil {
		return err
	}
	if len(w.batch.finished) > 0 {
		if err := w.active.link.Check(); err != nil {
			return err
		}
		w.store.metrics.batchSeconds.Observe(time.Since(startTime).Seconds())
		w.store.indexBatch(&w.batch)
		for _, write := range w.batch.finished {
			w.store.writeCache.offer(write)
			write.finish(write.result)
		}
	}
	if w.tailRecordCount += len(w.batch.finished); w.tailRecordCount >= maxTailRecords || w.tailBytes >= maxTailBytes {
		w.tailRecordCount, w.tailBytes = 0, 0
		w.store.longTailSignal.Notify()
	}
	w.batch.reset()
	if w.batch.unfinished != nil || w.isSealDue() {
		w.store.queue.wakeSignal.Notify()
	}
	return nil
}

func (w *writer) isSealDue() bool {
	return w.active != nil && (w.batch.endOffset >= w.segmentBytes || w.active.isSealRequested.Load())
}

// fillBatch takes the next writes from the queue, and rejects those for which there is no space.
func (w *writer) fillBatch(budgetBytes int64) error {
	remainingBudgetBytes := budgetBytes - w.batch.getUnfinishedBytes()
	if w.isSealDue() {
		if w.batch.unfinished != nil {
			remainingBudgetBytes = 0
		} else if err := w.sealSegment(); err != nil {
			return err
		}
	}
	w.store.queue.take(&w.batch, remainingBudgetBytes)
	err := w.allocateSpace(false)
	if !disk.IsFull(err) {
		return err
	}
	w.store.space.freeBytes.Store(0)
	fullError := protocol.Errorf(protocol.Code_VOLUME_FULL, "volume is full: %v", err)
	w.batch.rejectWrites(fullError, func(write *pendingWrite) bool { return !write.isCopy() })
	if err = w.store.space.retryWithReserve(func() error { return w.allocateSpace(true) }); disk.IsFull(err) {
		w.batch.rejectWrites(fullError, (*pendingWrite).isCopy)
	}
	return disk.IgnoreFull(err)
}

// allocateSpace extends the active segment to hold the batch, so that a full disk is detected before any write.
func (w *writer) allocateSpace(mayUseHeadroom bool) error {
	requiredBytes := w.batch.computeRequiredBytes()
	if requiredBytes == 0 || w.active != nil && w.batch.endOffset+requiredBytes <= w.active.size.Load() {
		return nil
	}
	freeBytes, err := w.store.measureFreeBytes()
	if err != nil {
		return err
	}
	if requiredBytes > freeBytes && !mayUseHeadroom {
		return fmt.Errorf("batch needs %d bytes, and %d are free: %w", requiredBytes, freeBytes, syscall.ENOSPC)
	}
	if w.active == nil {
		if err := w.createSegment(); err != nil || requiredBytes <= w.active.size.Load() {
			return err
		}
	}
	length := requiredBytes + min(w.preallocationBytes, max(freeBytes-requiredBytes, 0)/8)
	if allocateErr := w.active.file.Allocate(w.batch.endOffset, length); allocateErr != nil {
		// A failed allocation keeps what it has obtained.
		if err := w.truncateSegment(); err != nil {
			return err
		}
		return allocateErr
	}
	w.preallocationBytes = min(2*length, maxPreallocationBytes, w.segmentBytes)
	w.preallocationTimer.Reset(preallocationLifetime)
	return w.store.measureSegment(w.active)
}

func (w *writer) createSegment() error {
	if err := w.store.directoryLink.Check(); err != nil {
		return err
	}
	if err := w.spare.moveTo(getSegmentPath(w.store.fs, w.store.directory, w.nextSegmentID)); err != nil {
		return err
	}
	created, err := w.store.openSegment(w.nextSegmentID, true)
	if err != nil {
		return err
	}
	w.active, w.batch.codec, w.batch.endOffset = created, created.footerCodec, 0
	w.durable = disk.OpenDurableWriter(created.file)
	w.nextSegmentID++
	if err := disk.SyncDirectory(w.store.fs, w.store.directory); err != nil {
		return newSyncError(err)
	}
	return nil
}

// newSyncError does not wrap cause, because a failed sync stops the store even if it reports a full disk (R11).
func newSyncError(cause error) error {
	return errors.New("sync failed: " + cause.Error())
}

func (w *writer) releasePreallocation() error {
	if err := w.spare.release(); err != nil {
		return err
	}
	if w.active == nil || w.active.size.Load() == w.batch.endOffset {
		return nil
	}
	return w.truncateSegment()
}

// truncateSegment also makes the holes durable that were punched in the segment so far.
func (w *writer) truncateSegment() error {
	if err := w.active.file.Truncate(w.batch.endOffset); err != nil {
		return err
	}
	if err := w.active.file.Sync(); err != nil {
		return newSyncError(err)
	}
	return w.store.measureSegment(w.active)
}

func (w *writer) sealSegment() error {
	if err := w.truncateSegment(); err != nil {
		return err
	}
	w.active.isActive.Store(false)
	w.closeActive()
	return nil
}

func (w *writer) closeActive() {
	if w.active != nil {
		_ = w.durable.Close() // Its writes have been synced.
		w.active, w.durable = nil, nil
	}
}

// indexBatch makes the durable records of b visible and sets their results.
func (s *Store) indexBatch(b *batch) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.segments[b.codec.segmentID].recordCount += len(b.finished)
	for _, write := range b.finished {
		if !write.isCopy() {
			if s.state.Sequence++; write.sequence != s.state.Sequence {
				panicf("durable record has sequence %d, expected %d", write.sequence, s.state.Sequence)
			}
		}
		switch current := s.index.Get(write.transactionID); {
		case current.Location != write.source.Location:
			// A concurrent Stage of the same replica came first, or the replica was removed while it was copied.
			s.addGarbage(write.entry)
			write.result = ErrExists
		case write.isCopy():
			s.addGarbage(current)
			write.entry.State = current.State
			s.index.Set(write.entry)
		default:
			s.index.Set(write.entry)
		}
	}
	s.state.TailSegmentID, s.state.TailOffset = b.codec.segmentID, uint32(b.endOffset)
	if b.unfinished != nil {
		s.state.TailOffset = b.unfinished.entry.Offset
	}
}
