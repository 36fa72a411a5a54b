package repair

import (
	"cmp"
	"context"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/coordinator/liveness"
	"github.com/zalvora/zalstore/internal/coordinator/txn"
	"github.com/zalvora/zalstore/internal/protocol"
)

// This file lets conversions to stripes use the capacity that copies leave.

// repairPauseDuration bridges the gaps between the batches of one pass.
const repairPauseDuration = 2 * time.Second

// sharedThrottle is the throttle of the copies. ctx ends when a change of the rate replaces it.
type sharedThrottle struct {
	*throttle
	ctx context.Context
}

// recordActivity precedes a batch of copies for reason, whose end calls the result. Copies that only improve the
// placement can take days on a full cluster, to which conversion returns space, so they do not pause it.
func (m *Manager) recordActivity(reason string) (end func()) {
	if reason == rebalanceReason || reason == separationReason {
		return func() {}
	}
	m.runningBatchCount.Add(1)
	return func() {
		m.lastBatchTime.Store(new(time.Now()))
		m.runningBatchCount.Add(-1)
	}
}

// IsRepairing reports whether copies of missing or draining replicas are running. A backlog that cannot be copied does
// not count.
func (m *Manager) IsRepairing() bool {
	isRunning, lastTime := m.runningBatchCount.Load() > 0, m.lastBatchTime.Load()
	return isRunning || lastTime != nil && time.Since(*lastTime) < repairPauseDuration
}

// IsSuspected reports whether copies avoid volume, because it is unreachable or has just failed one.
func (m *Manager) IsSuspected(volume *liveness.Volume) bool {
	return m.isSuspected(volume, scopeAllCopies)
}

// SuspectVolume makes copies and conversions avoid the volume id for suspicionDuration.
func (m *Manager) SuspectVolume(id protocol.VolumeID) {
	m.suspectDestinations(m.config.Liveness.GetSnapshot(), scopeAllCopies, id)
}

// ListSources returns the readable replicas of chunk in random order.
func ListSources(volumes *liveness.Snapshot, chunk *protocol.Chunk) []*protocol.CopySource {
	return listSources(volumes, chunk.Replicas, nil)
}

// AdmitConversion waits until the rates of the volumes of job, and that of the leader, allow it.
func (m *Manager) AdmitConversion(ctx context.Context, job txn.Conversion) error {
	return m.waitForThrottle(ctx, func(ctx context.Context, t *throttle) error { return t.admitConversion(ctx, job) })
}

// waitForThrottle calls wait with the current throttle, and again whenever a change of the rate has interrupted it.
func (m *Manager) waitForThrottle(ctx context.Context, wait func(context.Context, *throttle) error) error {
	for {
		if current := m.sharedThrottle.Load(); current != nil && current.runWait(ctx, wait) == nil {
			return nil
		}
		if !async.Sleep(ctx, pollInterval) {
			return ctx.Err()
		}
	}
}

func (t *sharedThrottle) runWait(ctx context.Context, wait func(context.Context, *throttle) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(t.ctx, cancel)()
	return wait(ctx, t.throttle)
}

func (t *throttle) admitConversion(ctx context.Context, job txn.Conversion) error {
	slowdown, shardBytes := t.getVolumeSlowdown(), job.Layout.EstimateShardBytes(job.Chunk.Size)
	waitForTransfer := func(senderID, receiverID protocol.VolumeID, byteCount uint32) error {
		costBytes := int(slowdown * float64(max(byteCount, minCopyCostBytes)))
		return waitForBytes(ctx, costBytes, t.getLimits(senderID).outgoingBytes, t.getLimits(receiverID).incomingBytes)
	}
	for _, destination := range job.Destinations {
		if err := cmp.Or(waitForTransfer(job.Sources[0].Replica.VolumeId, destination.VolumeId, shardBytes),
			waitForTransfer(destination.VolumeId, job.Verifier.VolumeId, shardBytes)); err != nil {
			return err
		}
	}
	return t.copyLimiter.admitCopies(ctx, len(job.Destinations))
}
