package repair

import (
	"context"
	"slices"

	"github.com/zalvora/zalstore/internal/coordinator/liveness"
	"github.com/zalvora/zalstore/internal/metadata"
	"github.com/zalvora/zalstore/internal/placement"
	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	secondCopyReason = "one readable replica"
	lostReason       = "lost"
	drainReason      = "draining"
	damageReason     = "damaged"
)

// listCopyJobs returns the jobs, most urgent first. Each takes its own cycles of the scan, because sorting the 30
// million replicas of a volume by urgency would take gigabytes.
func (c *copier) listCopyJobs() []*copyJob {
	return []*copyJob{
		{findWork: c.findSecondCopyWork, runPass: c.runSecondCopyPass},
		{findWork: c.findUnreachableWork, runPass: c.runUnreachablePass},
		{findWork: c.findLowMarginWork, runPass: c.runLowMarginPass},
		c.newEvacuationJob(lostReason, c.findLostWork),
		c.newEvacuationJob(drainReason, c.findDrainWork),
		{findWork: c.findMaintenanceWork, runPass: c.runMaintenancePass},
		{findWork: c.findSeparationWork, runPass: c.runSeparationPass},
		{findWork: c.findRebalanceWork, runPass: c.runRebalancePass},
	}
}

// newVolumeWork omits the damaged replicas, which are copied without a scan.
func (c *copier) newVolumeWork(ids volumeSet) copyWork {
	work := copyWork{volumeIDs: ids}
	for id := range ids {
		replicaCount := c.config.Store.GetReplicaCount(id)
		work.backlog += replicaCount - min(replicaCount, c.config.Store.GetDamagedCount(id))
	}
	return work
}

// findSecondCopyWork returns the lost volumes, deferred ones included, while a chunk may have one readable replica.
func (c *copier) findSecondCopyWork() copyWork {
	store, volumes := c.config.Store, c.config.Liveness.GetSnapshot()
	unreadableIDs := selectOccupied(store, volumes, isUnreadable)
	dueIDs := selectOccupied(store, volumes, isDownAndInactive)
	if !canShareChunk(store, volumes, unreadableIDs) {
		return copyWork{volumeIDs: dueIDs}
	}
	// Before the shared chunks have been counted, the repair of one domain does not wait for a scan that is expected
	// to find nothing.
	isExpectedEmpty := countDomains(volumes, unreadableIDs) == 1 && hasEnoughDomains(volumes) &&
		!store.GetSharedChunks().IsCounted
	if isExpectedEmpty && len(c.config.Counter.selectDeferred(volumes)) == 0 {
		return copyWork{volumeIDs: dueIDs}
	}
	return c.newVolumeWork(dueIDs)
}

// runSecondCopyPass never repeats at once. Some volume of a large cluster is always down, so there would always be
// another such chunk, and no other job would run.
func (c *copier) runSecondCopyPass(ctx context.Context, getWork func() *copyWork) (repeatsAtOnce bool) {
	c.runScanPass(ctx, secondCopyReason, selectVolumesOf(getWork), planSecondCopy)
	return false
}

// findLostWork includes the volumes that would be lost at their next stop, and those that nobody reaches.
func (c *copier) findLostWork() copyWork {
	store, volumes := c.config.Store, c.config.Liveness.GetSnapshot()
	deferredIDs := c.config.Counter.selectDeferred(volumes)
	return c.newVolumeWork(selectOccupied(store, volumes, func(volume *liveness.Volume) bool {
		return volume.IsLost() && !deferredIDs[volume.VolumeId] || volume.HasUnlinkedFiles ||
			c.isUnreachableAndDue(volumes, volume)
	}))
}

func (c *copier) findDrainWork() copyWork {
	isDraining := func(volume *liveness.Volume) bool { return volume.State == protocol.VolumeState_VOLUME_DRAINING }
	return c.newVolumeWork(selectOccupied(c.config.Store, c.config.Liveness.GetSnapshot(), isDraining))
}

// newEvacuationJob returns a job that moves every replica off the volumes of findWork.
func (c *copier) newEvacuationJob(reason string, findWork func() copyWork) *copyJob {
	return &copyJob{findWork: findWork, runPass: func(ctx context.Context, getWork func() *copyWork) bool {
		plan := planEvacuation(func(id protocol.VolumeID) bool { return getWork().volumeIDs[id] })
		return c.runScanPass(ctx, reason, selectVolumesOf(getWork), plan).movedCount > 0
	}}
}

func selectVolumesOf(getWork func() *copyWork) func(placement.ChunkVolumes) bool {
	return func(ids placement.ChunkVolumes) bool {
		volumeIDs := getWork().volumeIDs
		return slices.ContainsFunc(ids.List(), func(id protocol.VolumeID) bool { return volumeIDs[id] })
	}
}

// runScanPass applies plan to every chunk that isSelected accepts in one cycle of the scan.
func (c *copier) runScanPass(
	ctx context.Context, reason string, isSelected func(placement.ChunkVolumes) bool, plan planner,
) passResult {
	return c.runLimitedScanPass(ctx, reason, isSelected, plan, nil)
}

// runLimitedScanPass is runScanPass whose moves also wait for limiter, unless that is nil.
func (c *copier) runLimitedScanPass(
	ctx context.Context, reason string, isSelected func(placement.ChunkVolumes) bool, plan planner, limiter *copyLimiter,
) passResult {
	return c.runPipeline(ctx, reason, func(p *pipeline) error {
		return c.copyScanner.RunCycle(ctx, metadata.ScanJob{
			Select: isSelected,
			Checkpoint: func() ([]uint64, error) {
				p.tasks.waitForOperations()
				return nil, nil
			},
			Visit: func(owner *protocol.Owner, chunk *protocol.Chunk) error {
				if limiter != nil && len(plan(c.config.Liveness.GetSnapshot(), owner, chunk)) > 0 {
					if err := limiter.admitCopies(ctx, 1); err != nil {
						return err
					}
				}
				p.submitChunk(ctx, owner, chunk, plan)
				return nil
			},
		})
	})
}
