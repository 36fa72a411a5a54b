package repair

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/coordinator/liveness"
	"github.com/zalvora/zalstore/internal/metadata"
	"github.com/zalvora/zalstore/internal/protocol"
)

// recountInterval is also how long the same volumes must be unreadable before a scan starts.
const recountInterval = 500 * time.Millisecond

// Counter counts under-replicated chunks, on any coordinator. The state machine counts missing replicas, which is the
// same number until a chunk lacks several. A background scan measures that overlap.
type Counter struct {
	Store    *metadata.Store
	Liveness *liveness.Tracker
	Logger   *slog.Logger

	lastScan atomic.Pointer[overlapScan]
}

// missingReplicas is what the state machine's counters say about missing replicas.
type missingReplicas struct {
	// unreadableIDs holds the volumes that have replicas and do not serve them.
	unreadableIDs map[protocol.VolumeID]bool
	// replicaCount adds up those replicas and the damaged ones. minChunkCount is a lower bound of the affected chunks.
	replicaCount, minChunkCount   uint64
	damagedCount, totalChunkCount uint64
}

type overlapScan struct {
	missingReplicas
	// overlapCount is the amount by which replicaCount exceeded the number of affected chunks.
	overlapCount uint64
}

// countChunks rounds up, because the counters are not read atomically and a missing replica must never count as 0.
func countChunks(replicaCount uint64) uint64 {
	return (replicaCount + protocol.ReplicaCount - 1) / protocol.ReplicaCount
}

func (c *Counter) countMissingReplicas() missingReplicas {
	damagedCount := c.Store.CountDamaged()
	result := missingReplicas{
		unreadableIDs: map[protocol.VolumeID]bool{},
		replicaCount:  damagedCount, minChunkCount: countChunks(damagedCount), damagedCount: damagedCount,
	}
	var totalReplicaCount uint64
	for _, volume := range c.Liveness.GetSnapshot().Volumes {
		count := c.Store.GetReplicaCount(volume.VolumeId)
		if totalReplicaCount += count; count > 0 && !volume.IsServing {
			result.unreadableIDs[volume.VolumeId] = true
			result.replicaCount, result.minChunkCount = result.replicaCount+count, max(result.minChunkCount, count)
		}
	}
	result.totalChunkCount = countChunks(totalReplicaCount)
	return result
}

// countUnderReplicated scans nothing. It is 0 exactly if no replica is missing, and exact once a scan has seen the
// current state.
func (c *Counter) countUnderReplicated() uint64 {
	current := c.countMissingReplicas()
	count := current.replicaCount
	if scan := c.lastScan.Load(); scan != nil && maps.Equal(scan.unreadableIDs, current.unreadableIDs) {
		count -= min(scan.overlapCount, count-current.minChunkCount)
	}
	return min(count, current.totalChunkCount)
}

// Run repeats the scan after each change of the missing replicas until ctx is done, for about 5% of the time at most.
func (c *Counter) Run(ctx context.Context) {
	var previous missingReplicas
	var nextScanTime time.Time
	async.RunPeriodically(ctx, recountInterval, func() {
		current, startTime := c.countMissingReplicas(), time.Now()
		isStable := maps.Equal(previous.unreadableIDs, current.unreadableIDs)
		if previous = current; !isStable || startTime.Before(nextScanTime) || c.lastScan.Load().isValidFor(current) {
			return
		}
		c.runScan(ctx, current)
		nextScanTime = time.Now().Add(repeatedScanPacer.ComputePause(time.Since(startTime)))
	})
}

// runScan gives up once the set of unreadable volumes changes. Its result would be discarded, and a flap of seconds
// must not cost a whole scan of a large store.
func (c *Counter) runScan(ctx context.Context, current missingReplicas) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stopWatching := async.StartPeriodic(ctx, recountInterval, func(context.Context) {
		if !maps.Equal(c.countMissingReplicas().unreadableIDs, current.unreadableIDs) {
			cancel()
		}
	})
	defer stopWatching()
	if overlapCount, err := c.measureOverlap(ctx, current); err == nil {
		c.lastScan.Store(&overlapScan{missingReplicas: current, overlapCount: overlapCount})
	} else if ctx.Err() == nil {
		c.Logger.Warn("under-replicated chunks were not counted", "error", err)
	}
}

// isValidFor reports whether another scan would measure the same overlap. s may be nil.
func (s *overlapScan) isValidFor(current missingReplicas) bool {
	if s == nil || !maps.Equal(s.unreadableIDs, current.unreadableIDs) {
		return false
	}
	// Repair cannot create an overlap, so the loss of one failure domain takes a single scan.
	hasOnlyShrunk := current.damagedCount == 0 && current.replicaCount < s.replicaCount
	return current.replicaCount == s.replicaCount || s.overlapCount == 0 && hasOnlyShrunk
}

func (c *Counter) measureOverlap(ctx context.Context, current missingReplicas) (uint64, error) {
	isUnreadable := func(id protocol.VolumeID) bool { return current.unreadableIDs[id] }
	var overlapCount atomic.Uint64
	err := visitDamaged(ctx, c.Store, func(damaged metadata.DamagedReplica, chunk *protocol.Chunk) error {
		isCounted, err := c.isCountedWithout(chunk, damaged.Replica, isUnreadable)
		if isCounted {
			overlapCount.Add(1)
		}
		return err
	})
	if err == nil && len(current.unreadableIDs) > 1 {
		err = c.Store.ScanChunks(ctx, getScanParallelism(), isUnreadable, func(_ *protocol.Owner, chunk *protocol.Chunk) error {
			missing := slices.DeleteFunc(chunk.Replicas, func(replica *protocol.Replica) bool { return !isUnreadable(replica.VolumeId) })
			overlapCount.Add(uint64(len(missing) - 1))
			return nil
		})
	}
	return overlapCount.Load(), err
}

// isCountedWithout reports whether chunk has an unreadable replica, or a damaged one on a lower volume ID than damaged.
func (c *Counter) isCountedWithout(chunk *protocol.Chunk, damaged *protocol.Replica, isUnreadable func(protocol.VolumeID) bool) (bool, error) {
	for _, replica := range chunk.Replicas {
		if isUnreadable(replica.VolumeId) {
			return true, nil
		}
		if replica.VolumeId < damaged.VolumeId {
			if isDamaged, err := c.Store.IsDamaged(replica); isDamaged || err != nil {
				return isDamaged, err
			}
		}
	}
	return false, nil
}
