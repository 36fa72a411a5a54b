package repair

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/coordinator/liveness"
	"github.com/zalvora/zalstore/internal/metadata"
	"github.com/zalvora/zalstore/internal/protocol"
)

// recountInterval is also how long volumes must be unreadable before a scan starts.
const recountInterval = 500 * time.Millisecond

// Counter counts chunks by their readable replicas, on any coordinator. The state machine counts missing replicas,
// which is the number of affected chunks until a chunk lacks several. Background passes measure that overlap.
type Counter struct {
	Store    *metadata.Store
	Liveness *liveness.Tracker
	logger   *slog.Logger
	// scanner serves every job that reads chunks without moving them, so that no copy rate delays it.
	scanner *metadata.Scanner

	runningScan, lastScan atomic.Pointer[overlapScan]
	lastDamagePass        atomic.Pointer[damagePass]
	unreachableIDs        atomic.Pointer[[]protocol.VolumeID]
}

type damagePass struct {
	startTime time.Time
	initial   missingReplicas
	overlap   overlap
	// urgentCount is overlap.criticalCount without the unreachable volumes, which a damage pass takes for readable.
	urgentCount uint64
}

// NewCounter returns a counter that measures no overlap until Run is called.
func NewCounter(store *metadata.Store, tracker *liveness.Tracker, logger *slog.Logger) *Counter {
	return &Counter{Store: store, Liveness: tracker, logger: logger, scanner: store.NewScanner()}
}

// SetUnreachableVolumes takes the volumes that send heartbeats, but whose replicas cannot be read.
func (c *Counter) SetUnreachableVolumes(ids []protocol.VolumeID) {
	c.unreachableIDs.Store(&ids)
}

func (c *Counter) isMissing(volume *liveness.Volume) bool {
	ids := c.unreachableIDs.Load()
	return isUnreadable(volume) || ids != nil && slices.Contains(*ids, volume.VolumeId)
}

// missingReplicas is what the state machine's counters say about the replicas that cannot be read.
type missingReplicas struct {
	// unreadableIDs holds the volumes that have replicas and do not serve them.
	unreadableIDs volumeSet
	// unreadableCount adds up their replicas, and damagedCount the damaged ones on other volumes.
	unreadableCount, damagedCount uint64
	// maxVolumeCount is the most that one volume lacks, so a lower bound of the affected chunks.
	maxVolumeCount  uint64
	totalChunkCount uint64
	// stripes describes those of the chunks that are not replicated.
	stripes *protocol.StripeCounts
	// needsScan means that only a scan can tell how many chunks are on several of unreadableIDs.
	needsScan bool
}

func (c *Counter) countMissingReplicas(isMissing func(*liveness.Volume) bool) missingReplicas {
	volumes, result := c.Liveness.GetSnapshot(), missingReplicas{unreadableIDs: volumeSet{}}
	var totalCount uint64
	for _, volume := range volumes.Volumes {
		count := c.Store.GetReplicaCount(volume.VolumeId)
		if totalCount += count; count > 0 && isMissing(volume) {
			result.unreadableIDs[volume.VolumeId] = true
			result.unreadableCount += count
		} else {
			count = c.Store.GetDamagedCount(volume.VolumeId)
			result.damagedCount += count
		}
		result.maxVolumeCount = max(result.maxVolumeCount, count)
	}
	// The counters are not read atomically, and rounding up keeps a missing replica from counting as 0.
	shardCount := uint64(protocol.PutLayout.CountShards())
	result.stripes = c.Store.GetStripeCounts()
	replicaCount := totalCount - min(totalCount, result.stripes.CountFragments())
	result.totalChunkCount = (replicaCount+shardCount-1)/shardCount + result.stripes.CountChunks()
	result.needsScan = result.unreadableCount < totalCount && canShareChunk(c.Store, volumes, result.unreadableIDs)
	return result
}

// countCertainlyUnreadable returns the chunks without which there is no way for so many replicas to be missing.
func (m missingReplicas) countCertainlyUnreadable() uint64 {
	replicatedCount := m.totalChunkCount - m.stripes.CountChunks()
	toleratedCount, maxRequiredCount := replicatedCount*uint64(protocol.PutLayout.CountRedundant()), uint64(1)
	for _, shape := range m.stripes.GetShapes() {
		toleratedCount += shape.ChunkCount * uint64(shape.ParityCount)
		maxRequiredCount = max(maxRequiredCount, uint64(shape.DataCount))
	}
	missingCount := m.unreadableCount + m.damagedCount
	if missingCount >= replicatedCount*protocol.PutShardCount+m.stripes.CountFragments() {
		return m.totalChunkCount
	}
	return (missingCount - min(missingCount, toleratedCount)) / maxRequiredCount
}

// countChunks combines the counters, which are current, with an overlap that may be older or incomplete.
func (m missingReplicas) countChunks(scanned, damage overlap) *protocol.ChunkCounts {
	missingCount := m.unreadableCount + m.damagedCount
	// A critical chunk lacks at least redundantCount replicas, and an unreadable one more than that.
	redundantCount := uint64(protocol.LeastRedundantLayout.CountRedundant())
	unreadableCount := max(scanned.unreadableCount+damage.unreadableCount, m.countCertainlyUnreadable())
	unreadableCount = min(unreadableCount, missingCount/(redundantCount+1))
	criticalCount := max(scanned.criticalCount+damage.criticalCount, unreadableCount)
	criticalCount = min(criticalCount, (missingCount-unreadableCount)/redundantCount)
	repeatedCount := (redundantCount-1)*criticalCount + unreadableCount // Missing replicas beyond each chunk's first.
	affectedCount := min(max(missingCount-repeatedCount, m.maxVolumeCount), m.totalChunkCount)
	return &protocol.ChunkCounts{
		TwoReadableCount: affectedCount - min(affectedCount, criticalCount),
		OneReadableCount: criticalCount - unreadableCount,
		UnreadableCount:  unreadableCount,
	}
}

// countChunks scans nothing. Its counts are all 0 exactly if no replica is missing.
func (c *Counter) countChunks() *protocol.ChunkCounts {
	current := c.countMissingReplicas(c.isMissing)
	var scanned, damage overlap
	isComplete := true
	if current.needsScan {
		last := c.lastScan.Load()
		scanned, isComplete = last.countOverlap(current.unreadableIDs), last.covers(current.unreadableIDs)
		isComplete = isComplete && !last.isOverflowed
		running := c.runningScan.Load().countOverlap(current.unreadableIDs)
		scanned = overlap{
			max(scanned.criticalCount, running.criticalCount),
			max(scanned.unreadableCount, running.unreadableCount),
		}
	}
	if current.damagedCount > 0 {
		if last := c.lastDamagePass.Load(); last != nil &&
			maps.Equal(last.initial.unreadableIDs, current.unreadableIDs) {
			damage = last.overlap
		} else {
			isComplete = false
		}
	}
	counts := current.countChunks(scanned, damage)
	counts.IsComplete = isComplete
	return counts
}

// PreviewOutage counts the chunks by the replicas that would be readable if the volumes ids stopped too. It scans
// unless the failure domains decide it.
func (c *Counter) PreviewOutage(ctx context.Context, ids volumeSet) (*protocol.ChunkCounts, error) {
	missing := c.countMissingReplicas(func(volume *liveness.Volume) bool {
		return c.isMissing(volume) || ids[volume.VolumeId]
	})
	scan := newOverlapScan(missing)
	if missing.needsScan {
		if err := scan.run(ctx, c.scanner, func() volumeSet { return nil }); err != nil {
			return nil, err
		}
	}
	damage, err := measureDamageOverlap(ctx, c.Store, missing.unreadableIDs)
	counts := missing.countChunks(scan.countOverlap(missing.unreadableIDs), damage)
	counts.IsComplete = !scan.isOverflowed
	return counts, err
}

// Run measures the overlap until ctx is done: at once for volumes that it has not seen unreadable, and otherwise for
// about 5% of the time at most.
func (c *Counter) Run(ctx context.Context) {
	var passes sync.WaitGroup
	passes.Go(func() { c.repeatScan(ctx) })
	passes.Go(func() { c.repeatDamagePass(ctx) })
	passes.Wait()
}

func (c *Counter) repeatScan(ctx context.Context) {
	var neededScan bool
	var nextScanTime time.Time
	async.RunPeriodically(ctx, recountInterval, func() {
		current, last, startTime := c.countMissingReplicas(c.isMissing), c.lastScan.Load(), time.Now()
		isStable := neededScan
		if neededScan = current.needsScan; !neededScan {
			c.lastScan.Store(nil) // Puts will outdate it.
			return
		}
		if !isStable || last.isValidFor(current) ||
			last.covers(current.unreadableIDs) && startTime.Before(nextScanTime) {
			return
		}
		c.runScan(ctx, current)
		nextScanTime = time.Now().Add(repeatedScanDutyCycle.ComputePause(time.Since(startTime)))
	})
}

// runScan gives up once no scan is needed, because a flap of seconds must not cost a whole scan of a large store.
func (c *Counter) runScan(ctx context.Context, initial missingReplicas) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var current atomic.Pointer[missingReplicas]
	current.Store(&initial)
	stopWatching := async.StartPeriodic(ctx, recountInterval, func(context.Context) {
		if current.Store(new(c.countMissingReplicas(c.isMissing))); !current.Load().needsScan {
			cancel()
		}
	})
	defer stopWatching()
	scan := newOverlapScan(initial)
	c.runningScan.Store(scan)
	defer c.runningScan.Store(nil)
	if err := scan.run(ctx, c.scanner, func() volumeSet { return current.Load().unreadableIDs }); err == nil {
		c.lastScan.Store(scan)
	} else if ctx.Err() == nil {
		c.logger.Warn("chunks on unreadable volumes were not counted", "error", err)
	}
}

func (c *Counter) repeatDamagePass(ctx context.Context) {
	async.RunPeriodically(ctx, recountInterval, func() {
		if c.Store.CountDamaged() == 0 {
			c.lastDamagePass.Store(nil)
			return
		}
		current, startTime := c.countMissingReplicas(c.isMissing), time.Now()
		damage, err := measureDamageOverlap(ctx, c.Store, current.unreadableIDs)
		urgent := damage
		if ids := c.countMissingReplicas(isUnreadable).unreadableIDs; err == nil && !maps.Equal(ids, current.unreadableIDs) {
			urgent, err = measureDamageOverlap(ctx, c.Store, ids)
		}
		if err == nil {
			c.lastDamagePass.Store(&damagePass{
				startTime: startTime, initial: current, overlap: damage, urgentCount: urgent.criticalCount,
			})
		} else if ctx.Err() == nil {
			c.logger.Warn("chunks with damaged replicas were not counted", "error", err)
		}
		repeatedScanDutyCycle.Pause(ctx, startTime)
	})
}
