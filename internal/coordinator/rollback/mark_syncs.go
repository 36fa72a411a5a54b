package rollback

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/consensus"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
)

// markSyncTimeout bounds the delay that a failed volume adds to an acknowledgment. The write has committed by then, so
// it is acknowledged without that volume's mark.
const markSyncTimeout = 200 * time.Millisecond

// SyncMutation calls acknowledge once enough volumes have a mark that covers a mutation with this result. It does not
// block.
func (i *Issuer) SyncMutation(outcome *protocol.Outcome, err error, acknowledge func()) {
	i.SyncCommit(nil, outcome, err, acknowledge)
}

// SyncCommit is SyncMutation for a commit with the votes of volumeIDs.
func (i *Issuer) SyncCommit(volumeIDs []protocol.VolumeID, outcome *protocol.Outcome, err error, acknowledge func()) {
	switch {
	case !i.needsMarkSync(outcome, err):
		acknowledge()
	case len(volumeIDs) < protocol.VolumeQuorumSize:
		// The outcome of such a commit is that of an earlier attempt, whose own sync may not have ended.
		i.syncMarks(i.selectMarkVolumes(), protocol.RollbackVolumeCount, acknowledge)
	default:
		i.syncMarks(volumeIDs, len(volumeIDs), acknowledge)
	}
}

func (i *Issuer) needsMarkSync(outcome *protocol.Outcome, err error) bool {
	return err == nil && outcome.Code == protocol.Code_OK &&
		i.config.Proposer.GetClusterVersion() >= protocol.ClusterVersion2
}

// selectMarkVolumes returns the volumes for a write without replicas. Witnesses come last, because a rollback is served
// only if it includes them.
func (i *Issuer) selectMarkVolumes() []protocol.VolumeID {
	witnesses := i.config.Node.GetStatus().Witnesses
	var selected, fallbacks []protocol.VolumeID
	for _, volume := range i.config.Liveness.GetSnapshot().Volumes {
		isSame := func(witness consensus.Witness) bool { return witness.VolumeID == volume.VolumeId }
		switch {
		case !volume.IsLive || !volume.IsServing:
		case !volume.IsPreferred || slices.ContainsFunc(witnesses, isSame):
			fallbacks = append(fallbacks, volume.VolumeId)
		default:
			if selected = append(selected, volume.VolumeId); len(selected) == protocol.VolumeQuorumSize {
				return selected
			}
		}
	}
	selected = append(selected, fallbacks...)
	return selected[:min(len(selected), protocol.VolumeQuorumSize)]
}

// syncMarks calls done once requiredCount of volumeIDs have stored a mark of the applied state, or all of their calls
// have ended. It does not block.
func (i *Issuer) syncMarks(volumeIDs []protocol.VolumeID, requiredCount int, done func()) {
	if i.markQueues.addWaiter(volumeIDs, requiredCount, i.config.Store.GetAppliedState().Index, done) {
		// The caller may be the goroutine that applies the log, which must not sign marks or write to sockets.
		i.config.Goroutines.Go(i.startDueMarkCalls)
	}
}

// ProbeFailingVolumes calls the volumes for which no write waits, until ctx is done. A volume that recovers or goes
// down between two writes would otherwise keep its failures.
func (i *Issuer) ProbeFailingVolumes(ctx context.Context) {
	async.RunPeriodically(ctx, protocol.HeartbeatInterval, func() {
		i.syncMarks(i.markQueues.listFailingVolumes(), 1, func() {})
	})
}

func (i *Issuer) startDueMarkCalls() {
	i.markQueues.runRounds(i.startMarkCall)
}

// startMarkCall makes one call for the volume's waiters.
func (i *Issuer) startMarkCall(id protocol.VolumeID) {
	i.config.Goroutines.Add(1)
	finish := func(result markCallResult) {
		defer i.config.Goroutines.Done()
		if i.markQueues.finishCall(id, result) {
			i.config.Goroutines.Go(i.startDueMarkCalls)
		}
	}
	i.markQueues.beginCall(id)
	volume := i.config.Liveness.GetSnapshot().GetVolume(id)
	if !volume.IsLive {
		finish(markCallVolumeDown)
		return
	}
	request := &protocol.DecisionsRequest{ClusterId: i.config.ClusterID, VolumeId: id}
	if request.Mark, request.MarkSignature = i.IssueMark(id); request.Mark == nil {
		finish(markCallSkipped)
		return
	}
	i.markQueues.setSentIndex(id, request.Mark.Index)
	// Whichever stops or fires the timer ends the call.
	var call atomic.Pointer[rpc.Call]
	timer := time.AfterFunc(markSyncTimeout, func() {
		if started := call.Load(); started != nil {
			started.Cancel()
		}
		finish(markCallFailed)
	})
	peer := i.config.Client.GetPeer(volume.Address).WithDeferredWrite()
	call.Store(new(protocol.MethodSyncMark.Start(peer, request, nil,
		func(_ *protocol.Empty, payload *buffer.Buffer, err error) {
			payload.Release()
			switch {
			case !timer.Stop():
			case err != nil:
				finish(markCallFailed)
			default:
				finish(markCallSucceeded)
			}
		})))
	call.Load().Flush() // Waking the connection's writer would cost as much as its write.
}
