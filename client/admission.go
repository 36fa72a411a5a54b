package client

import (
	"cmp"
	"context"
	"hash/maphash"
	"sync/atomic"

	"github.com/zalvora/zalstore/internal/base/admission"
	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/base/requesttrace"
	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	// maxWritingUtilization is the part of the upload budget that may wait for the cluster before new writes wait too.
	// The rest is left to the bodies that have been admitted and are still arriving.
	maxWritingUtilization = 0.75
	// maxWritesPerObject bounds the writes of one object that wait for the cluster, which decides them in order.
	maxWritesPerObject = 256
	// Beyond the first busyObjectTurnCount writes of an object, as many further ones run at a time beside other callers.
	busyObjectTurnCount = 16
	objectCounterCount  = 1 << 14
)

// Refusals are allocated once, because under overload their cost is taken from the requests that are served.
var (
	errTooManyRequests = newErrorf(ErrOverloaded, "more requests are waiting than the cluster can serve in time")
	errObjectIsBusy    = newErrorf(ErrOverloaded, "%d writes of this object are already waiting", maxWritesPerObject)
)

// objectWriteCounts counts the writes that wait for the cluster by a hash of their object.
type objectWriteCounts [objectCounterCount]atomic.Int32

var objectHashSeed = maphash.MakeSeed()

// getCounter returns nil unless owner is a whole object.
func (o *objectWriteCounts) getCounter(owner *protocol.Owner) *atomic.Int32 {
	if owner == nil || owner.UploadId != 0 {
		return nil
	}
	return &o[maphash.Comparable(objectHashSeed, [2]string{owner.Bucket, owner.Key})%objectCounterCount]
}

// areWriteBuffersFull counts the writes of one of several cells twice. A cell that is down then takes at most half of
// what the others leave.
func (c *Client) areWriteBuffersFull(cell *cellClient) bool {
	usedBytes := c.writingBytes.Load() + c.uploadBudget.GetWaitingBytes()
	if c.cellCount.Load() > 1 {
		usedBytes += cell.writingBytes.Load()
	}
	return float64(usedBytes) > maxWritingUtilization*float64(c.uploadBudget.GetCapacity())
}

// checkAdmission runs before a body is read, so that excess load costs neither memory nor hashing.
func (c *Client) checkAdmission(ctx context.Context, cell *cellClient, kind admission.Kind) error {
	defer requesttrace.End(ctx, requesttrace.Admission)
	if cell.admission.Admit(ctx, kind) {
		return nil
	}
	return cmp.Or(exportError(protocol.WithoutEffect(async.GetContextError(ctx))), errTooManyRequests)
}

// checkWriteAdmission is checkAdmission for a write of owner, which may be nil.
func (c *Client) checkWriteAdmission(ctx context.Context, target cellTarget, owner *protocol.Owner) error {
	if counter := c.objectWriteCounts.getCounter(owner); counter != nil && counter.Load() >= maxWritesPerObject {
		return errObjectIsBusy
	}
	return c.checkAdmission(ctx, c.cells.FindCell(target), admission.Write)
}

// activeWrite is a chunk write or a mutation that waits for the cluster.
type activeWrite struct {
	client        *Client
	cell          *cellClient
	activity      admission.Activity
	objectCounter *atomic.Int32
	payloadBytes  int64
	// releaseTurn is nil unless the object is busy.
	releaseTurn func()
}

// startWrite counts a write of owner, which may be nil, until the result's end.
func (c *Client) startWrite(
	ctx context.Context, target cellTarget, owner *protocol.Owner, payloadBytes int,
) activeWrite {
	write := activeWrite{
		client: c, cell: c.cells.FindCell(target), objectCounter: c.objectWriteCounts.getCounter(owner),
		payloadBytes: int64(payloadBytes),
	}
	c.writingBytes.Add(write.payloadBytes)
	write.cell.writingBytes.Add(write.payloadBytes)
	if write.objectCounter != nil && write.objectCounter.Add(1) > busyObjectTurnCount {
		write.releaseTurn = c.busyObjectTurns.Take(ctx)
	}
	write.activity = write.cell.admission.StartActivity(ctx, admission.Write)
	return write
}

func (w activeWrite) end(outcome *protocol.Outcome, err error) {
	w.cell.writingBytes.Add(-w.payloadBytes)
	if w.client.writingBytes.Add(-w.payloadBytes); w.objectCounter != nil {
		w.objectCounter.Add(-1)
	}
	if w.releaseTurn != nil {
		w.releaseTurn()
	}
	if protocol.GetCode(err) == protocol.Code_OVERLOADED {
		w.cell.admission.RecordWriteOverload()
	}
	w.activity.End(outcome != nil)
}
