package repair

import (
	"context"

	"github.com/zalvora/zalstore/internal/coordinator/capacity"
	"github.com/zalvora/zalstore/internal/coordinator/liveness"
	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	rebalanceReason = "rebalance"
	// The planner does not see the moves in progress, so they may change a volume by only 1/rebalanceDepthDivisor.
	// More would overshoot the gap between a source and a destination, and the replicas would move back.
	rebalanceDepthDivisor = 50
)

// GetCapacity combines volumes with the metadata's replica counts.
func (c *Counter) GetCapacity(volumes *liveness.Snapshot) capacity.Cluster {
	return capacity.Cluster{
		Snapshot:        volumes,
		GetReplicaCount: c.Store.GetReplicaCount,
		Stripes:         c.Store.GetStripeCounts(),
	}
}

func (c *copier) findRebalanceWork() copyWork {
	return c.newVolumeWork(c.config.Counter.GetCapacity(c.config.Liveness.GetSnapshot()).SelectRebalanceSources())
}

func (c *copier) planRebalance(volumes *liveness.Snapshot, owner *protocol.Owner, chunk *protocol.Chunk) []move {
	if replica, destinationID := c.config.Counter.GetCapacity(volumes).PlanRebalance(owner, chunk); replica != nil {
		return []move{{replica: replica, destinationID: destinationID}}
	}
	return nil
}

func (c *copier) runRebalancePass(ctx context.Context, getWork func() *copyWork) (repeatsAtOnce bool) {
	return c.runScanPass(ctx, rebalanceReason, selectVolumesOf(getWork), c.planRebalance).movedCount > 0
}

// getPipelineDepth returns the number of chunks that a pass for reason moves at a time.
func (c *copier) getPipelineDepth(reason string) int64 {
	if reason != rebalanceReason {
		return pipelineDepth
	}
	work := c.findRebalanceWork()
	meanReplicaCount := int64(work.backlog) / int64(max(len(work.volumeIDs), 1))
	return min(max(meanReplicaCount/rebalanceDepthDivisor, 1), pipelineDepth)
}
