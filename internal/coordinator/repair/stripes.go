package repair

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/zalvora/zalstore/internal/coordinator/liveness"
	"github.com/zalvora/zalstore/internal/metadata"
	"github.com/zalvora/zalstore/internal/placement"
	"github.com/zalvora/zalstore/internal/protocol"
)

const lowMarginReason = "stripe with a margin of 1"

// canCopyFragment reports whether step replaces a fragment that can be read, which costs one read instead of k.
func canCopyFragment(task chunkTask, step move) bool {
	volume := task.volumes.GetVolume(step.replica.VolumeId)
	return task.chunk.Stripe != nil && !step.isDamaged && volume.IsServing &&
		(step.isMissing == nil || !step.isMissing(volume))
}

// listFormerSources returns the former replicas of chunk on serving volumes. A copy reads one only if the fragments do
// not give the chunk.
func listFormerSources(volumes *liveness.Snapshot, chunk *protocol.Chunk) []*protocol.CopySource {
	return listSources(volumes, chunk.Stripe.GetFormerReplicas(), nil)
}

func describeMissingSources(chunk *protocol.Chunk) string {
	if chunk.Stripe == nil {
		return "no source is"
	}
	return fmt.Sprintf("no former replica and fewer than %d fragments are", chunk.Stripe.DataCount)
}

// canReduceStripeMargin reports whether some stripe may have at most margin without the volumes ids.
func canReduceStripeMargin(
	store *metadata.Store, volumes *liveness.Snapshot, ids volumeSet, margin protocol.Margin,
) bool {
	shared := store.GetSharedChunks()
	return slices.ContainsFunc(store.GetStripeCounts().GetShapes(), func(shape *protocol.ShapeCount) bool {
		layout := protocol.GetStripeLayout(shape)
		limit := layout.CountShards()
		if shared.IsCounted && shared.Count == 0 {
			limit = volumes.Domains.GetSeparationLimit(layout)
		}
		return layout.ComputeMarginWithout(volumes.Domains.CountWithinLimit(slices.Collect(maps.Keys(ids)), limit)) <= margin
	})
}

// findLowMarginWork returns the lost volumes whose repair is due, while a stripe may lack several fragments and have a
// margin of 1. A replicated chunk has that margin after any single loss.
func (c *copier) findLowMarginWork() copyWork {
	store, volumes := c.config.Store, c.config.Liveness.GetSnapshot()
	if store.GetStripeCounts() == nil {
		return copyWork{}
	}
	work, unreadableIDs := c.findLostWork(), selectOccupied(store, volumes, isUnreadable)
	if len(unreadableIDs) < 2 || !canReduceStripeMargin(store, volumes, unreadableIDs, 1) {
		work.backlog = 0
	}
	return work
}

// runLowMarginPass never repeats at once, for the reason of runSecondCopyPass.
func (c *copier) runLowMarginPass(ctx context.Context, getWork func() *copyWork) (repeatsAtOnce bool) {
	isOnDueVolume := selectVolumesOf(getWork)
	isSelected := func(ids placement.ChunkVolumes) bool {
		return ids.Layout.CountRedundant() > protocol.LeastRedundantLayout.CountRedundant() && isOnDueVolume(ids)
	}
	c.runScanPass(ctx, lowMarginReason, isSelected,
		planUpToMargin(1, func(volume *liveness.Volume) bool { return getWork().volumeIDs[volume.VolumeId] }))
	return false
}
