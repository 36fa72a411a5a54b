// Package logging keeps a log from harming its process: a slow reader delays only deletes, and a fault that affects
// millions of replicas neither fills the disk nor hides other messages.
package logging

import (
	"bytes"
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
)

const (
	// maxPendingBytes holds about a second of records at 25,000 requests per second.
	maxPendingBytes = 8 << 20
	// minWriteInterval makes a busy log share one system call among many records.
	minWriteInterval = 20 * time.Millisecond
	closeTimeout     = 2 * time.Second
	// flushTimeout outlasts the stalls of a busy disk, and is below the time after which a caller gives up.
	flushTimeout = 2 * time.Second
	// syncWriteTimeout is far below the time after which a silent coordinator or volume counts as failed.
	syncWriteTimeout = 100 * time.Millisecond
)

var errSlowOutput = errors.New("the log's reader has not accepted the record in time")

// Writer passes whole records to its output in the background, and drops those for which it has no room.
type Writer struct {
	mutex        sync.Mutex
	pending      []byte
	hasPending   async.Signal
	droppedCount atomic.Uint64
	// overflowCount is the part of droppedCount that found no room.
	overflowCount atomic.Uint64
	// flushed, if not nil, is closed once pending has been written. needsFlush ends the pause between two writes.
	flushed    chan struct{}
	needsFlush async.Signal
	// overdue, if not nil, is a value of flushed for which WriteThrough has timed out.
	overdue atomic.Pointer[chan struct{}]

	cancel context.CancelFunc
	done   chan struct{}
}

// NewWriter returns a writer, which the caller must close. reportDrops receives the number of new drops once output
// accepts data again.
func NewWriter(output io.Writer, reportDrops func(recordCount uint64)) *Writer {
	ctx, cancel := context.WithCancel(context.Background())
	w := &Writer{hasPending: async.NewSignal(), needsFlush: async.NewSignal(), cancel: cancel, done: make(chan struct{})}
	go w.runWrites(ctx, output, reportDrops)
	return w
}

// Write takes one record, which is a line. It neither blocks nor fails.
func (w *Writer) Write(record []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.pending) == 0 {
		w.hasPending.Notify()
	}
	if len(w.pending)+len(record) > maxPendingBytes {
		w.droppedCount.Add(1)
		w.overflowCount.Add(1)
	} else {
		w.pending = append(w.pending, record...)
	}
	return len(record), nil
}

// WriteThrough calls writeRecords, which writes to w, and waits until the output has returned from their write. An
// error of the output is only counted, because a full disk must not prevent the deletes that free it.
func (w *Writer) WriteThrough(writeRecords func()) error {
	// A caller holds resources that other requests need, so it does not repeat the timeout for a blocked output.
	if overdue := w.overdue.Load(); overdue != nil {
		select {
		case <-*overdue:
			w.overdue.CompareAndSwap(overdue, nil)
		case <-time.After(minWriteInterval):
			return errSlowOutput
		}
	}
	overflowCount := w.overflowCount.Load()
	if writeRecords(); w.overflowCount.Load() != overflowCount {
		return errSlowOutput
	}
	flushed := w.startFlush()
	// The second half is a timer of its own, so that a pause of the process does not fail the wait.
	for range 2 {
		select {
		case <-flushed:
			return nil
		case <-time.After(flushTimeout / 2):
		}
	}
	w.overdue.Store(new(flushed))
	return errSlowOutput
}

// startFlush returns a channel that is closed once the output has returned from the write of all present records.
func (w *Writer) startFlush() chan struct{} {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.flushed == nil {
		w.flushed = make(chan struct{})
	}
	w.hasPending.Notify()
	w.needsFlush.Notify()
	return w.flushed
}

// SyncWriter is a Writer whose records normally reach the output before Write returns, and so precede a crash.
type SyncWriter struct {
	*Writer
}

// Write waits for the output for up to syncWriteTimeout, and not at all while an earlier record is overdue.
func (w SyncWriter) Write(record []byte) (int, error) {
	count, err := w.Writer.Write(record)
	if overdue := w.overdue.Load(); overdue != nil {
		select {
		case <-*overdue:
		default:
			return count, err
		}
	}
	flushed := w.startFlush()
	select {
	case <-flushed:
	case <-time.After(syncWriteTimeout):
		w.overdue.Store(new(flushed))
	}
	return count, err
}

// CountDropped returns the number of records that found no room, or that the output refused.
func (w *Writer) CountDropped() uint64 {
	return w.droppedCount.Load()
}

// Close writes the pending records, unless the output blocks.
func (w *Writer) Close() {
	w.cancel()
	select {
	case <-w.done:
	case <-time.After(closeTimeout):
	}
}

func (w *Writer) runWrites(ctx context.Context, output io.Writer, reportDrops func(uint64)) {
	defer close(w.done)
	var records []byte
	var reportedCount uint64
	for isClosed := false; !isClosed; w.waitForNextWrite(ctx) {
		select {
		case <-w.hasPending:
		case <-ctx.Done():
			isClosed = true
		}
		w.mutex.Lock()
		records, w.pending = w.pending, records[:0]
		flushed := w.flushed
		w.flushed = nil
		w.mutex.Unlock()
		writtenBytes, err := output.Write(records)
		if flushed != nil {
			close(flushed)
		}
		if err != nil {
			w.droppedCount.Add(uint64(bytes.Count(records[writtenBytes:], []byte("\n"))))
		} else if count := w.CountDropped(); count > reportedCount {
			reportDrops(count - reportedCount)
			reportedCount = count
		}
	}
}

func (w *Writer) waitForNextWrite(ctx context.Context) {
	select {
	case <-time.After(minWriteInterval):
	case <-w.needsFlush:
	case <-ctx.Done():
	}
}
