package repair

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/zalvora/zalstore/internal/coordinator/txn"
	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	// minCopyCostBytes is charged for a smaller chunk, so that the rate also bounds disk operations and log entries.
	minCopyCostBytes = 32 << 10
	// A copyWindow admits at most windowBytes at a time, a quarter of what the transaction manager admits for a volume,
	// in at most maxIncomingCopies copies.
	windowBytes       = 64 << 20
	maxIncomingCopies = 128
	// maxWindowShift leaves room for one chunk of protocol.MaxChunkBytes.
	maxWindowShift = 3
	// A batch that ends within fastBatchDuration would end within protocol.CopyTimeout in a window of twice the size.
	fastBatchDuration = protocol.CopyTimeout * 2 / 5
)

// copyWindow admits batches in the order of their arrival.
type copyWindow struct {
	weights *semaphore.Weighted
	// admissionLock lets one batch at a time wait for weights, so that the others use a current windowShift.
	admissionLock *semaphore.Weighted
}

func newCopyWindow() copyWindow {
	return copyWindow{weights: semaphore.NewWeighted(windowBytes), admissionLock: semaphore.NewWeighted(1)}
}

type volumeLimits struct {
	// The copies of chunks with one readable replica use urgentWindow, so that they wait behind no other pass.
	incomingWindow, urgentWindow copyWindow
	incomingBytes                *rate.Limiter
	outgoingBytes                *rate.Limiter
	// windowShift is the number of times that the windows have been halved for a slow link.
	windowShift atomic.Int32
}

// acquireWindow returns the weight that copies hold in window, and the windowShift that it is based on.
func (l *volumeLimits) acquireWindow(
	ctx context.Context, window copyWindow, copies []txn.Copy,
) (weight int64, shift int32, err error) {
	if err := window.admissionLock.Acquire(ctx, 1); err != nil {
		return 0, 0, err
	}
	defer window.admissionLock.Release(1)
	shift = l.windowShift.Load()
	for _, job := range copies {
		weight += max(int64(job.Chunk.Size)<<shift, windowBytes/maxIncomingCopies)
	}
	weight = min(weight, windowBytes)
	return weight, shift, window.weights.Acquire(ctx, weight)
}

// resizeWindow takes the duration of a batch that was admitted at shift.
func (l *volumeLimits) resizeWindow(shift int32, duration time.Duration) {
	if duration >= protocol.CopyTimeout {
		l.windowShift.Store(maxWindowShift)
	} else if duration < fastBatchDuration && shift > 0 {
		l.windowShift.CompareAndSwap(shift, shift-1)
	}
}

// throttle limits the copy traffic of each volume, so total repair throughput grows with the cluster until copyLimiter
// limits it.
type throttle struct {
	bytesPerSecond uint64
	copyLimiter    *copyLimiter
	// getVolumeSlowdown divides bytesPerSecond, except for the copies that may fill a volume, which are urgent.
	getVolumeSlowdown func() float64

	mutex  sync.Mutex
	limits map[protocol.VolumeID]*volumeLimits
}

func newThrottle(bytesPerSecond uint64, getLeaderSlowdown, getVolumeSlowdown func() float64) *throttle {
	return &throttle{
		getVolumeSlowdown: getVolumeSlowdown,
		bytesPerSecond:    bytesPerSecond,
		copyLimiter:       newCopyLimiter(getLeaderSlowdown),
		limits:            map[protocol.VolumeID]*volumeLimits{},
	}
}

func (t *throttle) getLimits(id protocol.VolumeID) *volumeLimits {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.limits[id] == nil {
		// A burst of a tenth of a second absorbs timer granularity without a visible spike of traffic.
		burstBytes := int(min(t.bytesPerSecond/10, protocol.MaxChunkBytes))
		t.limits[id] = &volumeLimits{
			incomingWindow: newCopyWindow(),
			urgentWindow:   newCopyWindow(),
			incomingBytes:  rate.NewLimiter(rate.Limit(t.bytesPerSecond), burstBytes),
			outgoingBytes:  rate.NewLimiter(rate.Limit(t.bytesPerSecond), burstBytes),
		}
	}
	return t.limits[id]
}

// listReadSources returns the sources from each of which job reads one shard, unless one fails.
func listReadSources(job txn.Copy) []*protocol.CopySource {
	if job.Sources[0].Replica.EqualVT(job.Replaces) {
		return job.Sources[:1]
	}
	return job.Sources[:min(job.Chunk.GetLayout().CountRequired(), len(job.Sources))]
}

// computeCostBytes returns what the destination of job receives.
func computeCostBytes(job txn.Copy) int {
	return max(len(listReadSources(job))*int(job.Chunk.EstimateShardBytes()), minCopyCostBytes)
}

// runCopies calls run once the limits of the destination, of each copy's sources and of the leader allow copies.
func (t *throttle) runCopies(
	ctx context.Context,
	destinationID protocol.VolumeID,
	copies []txn.Copy,
	isUrgent bool,
	run func() error,
) error {
	destination := t.getLimits(destinationID)
	window := destination.incomingWindow
	if isUrgent {
		window = destination.urgentWindow
	}
	weight, shift, err := destination.acquireWindow(ctx, window, copies)
	if err != nil {
		return err
	}
	defer window.weights.Release(weight)
	for _, job := range copies {
		sources, costBytes := listReadSources(job), computeCostBytes(job)
		if !job.MayFillVolume {
			costBytes = int(float64(costBytes) * t.getVolumeSlowdown())
		}
		for _, source := range sources {
			outgoing := t.getLimits(source.Replica.VolumeId).outgoingBytes
			if err := waitForBytes(ctx, costBytes/len(sources), outgoing, destination.incomingBytes); err != nil {
				return err
			}
		}
	}
	if err := t.copyLimiter.admitCopies(ctx, len(copies)); err != nil {
		return err
	}
	startTime := time.Now()
	err = run()
	destination.resizeWindow(shift, time.Since(startTime))
	return err
}

// waitForBytes takes byteCount tokens from each of limiters, which have the same burst.
func waitForBytes(ctx context.Context, byteCount int, limiters ...*rate.Limiter) error {
	burstBytes := limiters[0].Burst()
	for remaining := byteCount; remaining > 0; remaining -= burstBytes {
		for _, limiter := range limiters {
			if err := limiter.WaitN(ctx, min(remaining, burstBytes)); err != nil {
				return err
			}
		}
	}
	return nil
}
