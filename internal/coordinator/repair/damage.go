package repair

import (
	"cmp"
	"context"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/metadata"
	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	damagePageSize = 1024
	// damageBatchSize is small because applying MarkDamaged reads one row per replica, which delays the puts behind it.
	damageBatchSize = 256
	// maxInPlaceSeconds bounds the backlog, counted as the smallest copies, that is repaired on the damaged volumes
	// themselves. An old disk can lack terabytes, which it would take days to receive, so a larger backlog is spread.
	maxInPlaceSeconds = 10
)

// runDamagePass replaces the replicas that a read, a scrubber or an audit has reported. They are queued with their
// owners, so they need no scan and wait for none.
// Chunks with one readable replica get a second one first.
func (c *copier) runDamagePass(ctx context.Context) (hasProgressed bool) {
	urgent := c.replaceDamaged(ctx, secondCopyReason)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	startTime := time.Now()
	// The rest can take hours, so the pass ends when the counter finds further such chunks.
	stopWatching := async.StartPeriodic(ctx, minPassDuration, func(context.Context) {
		last := c.config.Counter.lastDamagePass.Load()
		if last != nil && last.startTime.After(startTime) && last.urgentCount > urgent.failedCount {
			cancel()
		}
	})
	defer stopWatching()
	return urgent.movedCount+c.replaceDamaged(ctx, damageReason).movedCount > 0 || ctx.Err() != nil
}

// replaceDamaged replaces all damaged replicas or, for secondCopyReason, one of each chunk that lacks two.
func (c *copier) replaceDamaged(ctx context.Context, reason string) passResult {
	return c.runPipeline(ctx, reason, func(p *pipeline) error {
		return visitDamaged(ctx, c.config.Store, func(damaged metadata.DamagedReplica, chunk *protocol.Chunk) error {
			firstDamaged, readableCount, err := c.inspectReplicas(chunk)
			isUrgent := chunk.GetLayout().ComputeMargin(readableCount).IsCritical()
			if err != nil || reason == secondCopyReason && (!isUrgent || !damaged.Replica.EqualVT(firstDamaged)) {
				return err
			}
			backlogBytes := c.config.Store.CountDamaged() * minCopyCostBytes
			isBacklogLarge := backlogBytes/maxInPlaceSeconds > c.throttle.bytesPerSecond
			p.submitChunk(ctx, damaged.Owner, chunk, planReplacement(damaged.Replica, isBacklogLarge, isUrgent))
			return nil
		})
	})
}

func (c *copier) inspectReplicas(chunk *protocol.Chunk) (firstDamaged *protocol.Replica, readableCount int, _ error) {
	volumes := c.config.Liveness.GetSnapshot()
	for _, replica := range chunk.Replicas {
		switch isDamaged, err := c.config.Store.IsDamaged(replica); {
		case err != nil:
			return nil, 0, err
		case isDamaged:
			firstDamaged = cmp.Or(firstDamaged, replica)
		case volumes.GetVolume(replica.VolumeId).IsServing:
			readableCount++
		}
	}
	return firstDamaged, readableCount, nil
}

func (m *Manager) markDamaged(ctx context.Context, id protocol.VolumeID, replicas []*protocol.OwnedReplica) error {
	mark := &protocol.MarkDamaged{VolumeId: id, Replicas: replicas}
	_, err := m.config.Proposer.Apply(ctx, &protocol.Command{Operation: &protocol.Command_MarkDamaged{MarkDamaged: mark}})
	return err
}

// visitDamaged skips a replica whose row is removed meanwhile.
func visitDamaged(
	ctx context.Context,
	store *metadata.Store,
	visit func(metadata.DamagedReplica, *protocol.Chunk) error,
) error {
	var startAfter *protocol.Replica
	for ctx.Err() == nil {
		page, err := store.ListDamaged(startAfter, damagePageSize)
		if err != nil || len(page) == 0 {
			return err
		}
		for _, damaged := range page {
			chunk, err := readChunk(store, damaged.Owner)
			if chunk != nil {
				err = visit(damaged, chunk)
			}
			if err != nil {
				return err
			}
			startAfter = damaged.Replica
		}
	}
	return ctx.Err()
}
