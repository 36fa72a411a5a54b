package chunkio

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/zalvora/zalstore/internal/base/admission"
	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/base/disconnect"
	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	// admissionTimeout and 1.5 times maxBacklogTime together are below the 60 s after which common S3 clients disconnect.
	// A shorter one would use up their attempts sooner.
	admissionTimeout = 40 * time.Second
	// maxBacklogTime is how long the link may need for the admitted requests.
	maxBacklogTime = 10 * time.Second
	// minAdmittedCount keeps the link busy while one request commits or receives its body.
	minAdmittedCount = 2
	// initialBacklogBytes is the least limit of a link that is not congested.
	initialBacklogBytes = 64 << 20
	// The link is congested for congestionDuration after a chunk has waited senderCheckWait in the window.
	congestionDuration = 30 * time.Second
	// Parts of one upload that arrive within burstDuration share a position.
	burstDuration = 20 * time.Second
	// maxWaiterCount is per caller.
	maxWaiterCount = 2048
	// A small share is less than 1/chunkShareDivisor, so several busy callers leave memory for another.
	chunkShareDivisor = 6
)

var errUploadQueueFull = protocol.Errorf(protocol.Code_OVERLOADED,
	"earlier uploads have occupied this client's link to the volumes for as long as this one may wait")

// uploadQueue makes the parts and large puts of remote senders wait before their bodies are read, until the link can
// carry them within maxBacklogTime. See journal/bugs/uploads-collapse-on-a-saturated-link.md. The zero value is empty.
type uploadQueue struct {
	mutex sync.Mutex
	// waiters is ordered by firstArrivalTime.
	waiters  []*Transfer
	arrivals arrivalTable
	// callers has only those with a waiter or a share of the backlog.
	callers        map[*admission.Caller]queueLoad
	total          queueLoad
	stored         recentBytes
	congestionTime time.Time
	// receivingBytes is the backlog whose first chunks have not arrived. Up to exemptBytes of it do not count.
	receivingBytes, exemptBytes int64
}

// queueLoad counts the waiters, and the admitted requests that have a share of the backlog.
type queueLoad struct {
	waiterCount, admittedCount int
	backlogBytes               int64
}

func (l queueLoad) add(other queueLoad) queueLoad {
	return queueLoad{
		l.waiterCount + other.waiterCount, l.admittedCount + other.admittedCount, l.backlogBytes + other.backlogBytes,
	}
}

// AdmitTransfer waits until the link has room for request, or returns an error without effect. The caller closes the
// result, which is nil if ctx has no remote sender.
func (w *Writer) AdmitTransfer(ctx context.Context, request TransferRequest) (*Transfer, error) {
	if !disconnect.HasDetector(ctx) {
		return nil, nil
	}
	transfer := &Transfer{
		queue: &w.uploads, request: request, caller: admission.GetCaller(ctx), arrivalTime: time.Now(),
		admitted: make(chan struct{}),
	}
	if !w.uploads.tryEnqueue(transfer) {
		return nil, errUploadQueueFull
	}
	if err := w.waitForAdmission(ctx, transfer); err != nil {
		transfer.Close()
		return nil, err
	}
	return transfer, nil
}

func (w *Writer) waitForAdmission(ctx context.Context, transfer *Transfer) error {
	earlierOutage := w.window.outage.Load()
	for {
		select {
		case <-transfer.admitted:
			return nil
		case <-ctx.Done():
			return protocol.WithCode(protocol.Code_UNAVAILABLE, async.GetContextError(ctx))
		case <-time.After(senderCheckWait):
		}
		if err := cmp.Or(disconnect.Check(ctx), w.window.getNewOutage(earlierOutage)); err != nil {
			return protocol.WithoutEffect(err)
		}
		if time.Since(transfer.arrivalTime) >= admissionTimeout {
			return errUploadQueueFull
		}
	}
}

func (q *uploadQueue) tryEnqueue(transfer *Transfer) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !q.canWait(transfer) && (len(q.waiters) > 0 || !q.hasRoom(transfer.caller)) {
		return false
	}
	transfer.firstArrivalTime = q.arrivals.recordArrival(transfer.getArrivalKey(), q.getBurstTime(transfer))
	index, _ := slices.BinarySearchFunc(q.waiters, transfer, func(waiter, added *Transfer) int {
		return cmp.Or(waiter.firstArrivalTime.Compare(added.firstArrivalTime), -1)
	})
	q.waiters = slices.Insert(q.waiters, index, transfer)
	q.addLoad(transfer.caller, queueLoad{waiterCount: 1})
	q.admitWaiters()
	return true
}

// The remaining methods require q.mutex.

func (q *uploadQueue) canWait(transfer *Transfer) bool {
	if transfer.request.WaitsOnlyBelowShare && !q.hasSmallChunkShare(transfer.caller) {
		return false
	}
	return !transfer.request.MustNotWait && q.callers[transfer.caller].waiterCount < maxWaiterCount
}

func (q *uploadQueue) hasSmallChunkShare(caller *admission.Caller) bool {
	ownCount, totalCount := 0, 0
	for _, waiter := range q.waiters {
		if waiter.request.HoldsChunk {
			if totalCount++; waiter.caller == caller {
				ownCount++
			}
		}
	}
	return ownCount*chunkShareDivisor < totalCount
}

// getBurstTime returns the position of a new request. It keeps an upload's parts together, so that an overload fails
// some uploads instead of some parts of each.
func (q *uploadQueue) getBurstTime(transfer *Transfer) time.Time {
	for _, waiter := range slices.Backward(q.waiters) {
		if transfer.request.UploadID == 0 || transfer.arrivalTime.Sub(waiter.firstArrivalTime) > burstDuration {
			break
		} else if waiter.request.UploadID == transfer.request.UploadID {
			return waiter.firstArrivalTime
		}
	}
	return transfer.arrivalTime
}

func (q *uploadQueue) addLoad(caller *admission.Caller, change queueLoad) {
	if q.callers == nil {
		q.callers = map[*admission.Caller]queueLoad{}
	}
	q.total, q.callers[caller] = q.total.add(change), q.callers[caller].add(change)
	if q.callers[caller] == (queueLoad{}) {
		delete(q.callers, caller)
	}
}

func (q *uploadQueue) removeWaiter(transfer *Transfer) {
	if index := slices.Index(q.waiters, transfer); index >= 0 {
		q.waiters = slices.Delete(q.waiters, index, index+1)
		q.addLoad(transfer.caller, queueLoad{waiterCount: -1})
	}
}

func (q *uploadQueue) isCongested() bool {
	return time.Since(q.congestionTime) < congestionDuration
}

// admitWaiters takes the first waiter of the caller with the smallest backlog, for as long as there is room.
func (q *uploadQueue) admitWaiters() {
	if q.exemptBytes > 0 && (len(q.waiters) == 0 || q.total.backlogBytes-q.receivingBytes >= q.getLimitBytes()) {
		q.exemptBytes = 0
	}
	for len(q.waiters) > 0 {
		next := slices.MinFunc(q.waiters, func(a, b *Transfer) int {
			return cmp.Compare(q.callers[a.caller].backlogBytes, q.callers[b.caller].backlogBytes)
		})
		if !q.hasRoom(next.caller) {
			return
		}
		q.removeWaiter(next)
		next.admit()
	}
}

// getLimitBytes returns what was stored in the last maxBacklogTime, so each stored chunk raises too low a limit.
func (q *uploadQueue) getLimitBytes() int64 {
	if q.isCongested() {
		return max(q.stored.getSum(), 1)
	}
	return max(q.stored.getSum(), initialBacklogBytes)
}

// getExcessBytes returns how far the backlogs of the other callers each exceed the limit. They do so when slow senders
// deliver their chunks together, which must not delay caller.
func (q *uploadQueue) getExcessBytes(caller *admission.Caller) (excessBytes int64) {
	limitBytes := q.getLimitBytes()
	for other, load := range q.callers {
		if other != caller {
			excessBytes += max(0, load.backlogBytes-limitBytes)
		}
	}
	return excessBytes
}

// getExcessTime returns how long the link needs for getExcessBytes, up to admissionTimeout.
func (q *uploadQueue) getExcessTime(caller *admission.Caller) time.Duration {
	ratio := float64(q.getExcessBytes(caller)) / float64(max(1, q.stored.getSum()))
	return time.Duration(min(ratio*float64(maxBacklogTime), float64(admissionTimeout)))
}

// recordSlowSender follows a request whose first chunk has missed its receive allowance. While the link has spare
// capacity, the admissions thus grow by a third per allowance, and any number of slow senders passes within seconds.
func (q *uploadQueue) recordSlowSender(shareBytes int64) {
	q.exemptBytes += shareBytes / 3
}

// hasRoom lets a caller with less than an equal share exceed the limit by half.
func (q *uploadQueue) hasRoom(caller *admission.Caller) bool {
	backlogBytes := q.total.backlogBytes - min(q.receivingBytes, q.exemptBytes)
	if q.callers[caller].backlogBytes*int64(len(q.callers)) < q.total.backlogBytes {
		return backlogBytes-q.getExcessBytes(caller) < q.getLimitBytes()*3/2 ||
			q.total.admittedCount <= minAdmittedCount
	}
	return backlogBytes < q.getLimitBytes() || q.total.admittedCount < minAdmittedCount
}

// recentBytes sums the bytes of the last maxBacklogTime, and of up to a second before it.
type recentBytes struct {
	// buckets has one element per second, newest first. The newest began at startTime.
	buckets   [maxBacklogTime/time.Second + 1]int64
	startTime time.Time
}

func (r *recentBytes) dropExpiredBuckets() {
	if count := int(min(time.Since(r.startTime)/time.Second, time.Duration(len(r.buckets)))); count > 0 {
		copy(r.buckets[count:], r.buckets[:])
		clear(r.buckets[:count])
		r.startTime = time.Now().Add(-(time.Since(r.startTime) % time.Second))
	}
}

func (r *recentBytes) add(byteCount int64) {
	r.dropExpiredBuckets()
	r.buckets[0] += byteCount
}

func (r *recentBytes) getSum() (sum int64) {
	r.dropExpiredBuckets()
	for _, byteCount := range r.buckets {
		sum += byteCount
	}
	return sum
}
