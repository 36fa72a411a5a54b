package rollback

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zalvora/zalstore/internal/consensus"
	"github.com/zalvora/zalstore/internal/protocol"
)

// markSyncTimeout bounds the delay that a failed volume adds to an acknowledgment. The write has committed by then, so
// it is acknowledged without that volume's mark.
const markSyncTimeout = 200 * time.Millisecond

// maxMarkSyncFailures is the number of consecutive failed calls after which no write waits for a volume. The calls
// continue, and the first one that succeeds makes writes wait again.
const maxMarkSyncFailures = 10

// markSyncs lets concurrent writes share a call of protocol.MethodSyncMark to each volume (R20).
type markSyncs struct {
	mutex sync.Mutex
	// waiters get the result of the next call. A volume is a key while runMarkSyncs runs for it.
	waiters       map[protocol.VolumeID][]func(isDurable bool)
	failureCounts map[protocol.VolumeID]int
}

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
	if len(volumeIDs) == 0 {
		done()
		return
	}
	var durableCount, endedCount atomic.Int64
	var once sync.Once
	countResult := func(isDurable bool) {
		hasEnough := isDurable && durableCount.Add(1) >= int64(requiredCount)
		if hasEnough || endedCount.Add(1) == int64(len(volumeIDs)) {
			once.Do(done)
		}
	}
	for range i.addMarkWaiter(volumeIDs, countResult) {
		countResult(false)
	}
}

// addMarkWaiter ensures a later call to each of volumeIDs. waiter gets its result, except from skippedCount volumes
// that have reached maxMarkSyncFailures.
func (i *Issuer) addMarkWaiter(volumeIDs []protocol.VolumeID, waiter func(isDurable bool)) (skippedCount int) {
	syncs := &i.markSyncs
	syncs.mutex.Lock()
	defer syncs.mutex.Unlock()
	if syncs.waiters == nil {
		syncs.waiters = map[protocol.VolumeID][]func(bool){}
		syncs.failureCounts = map[protocol.VolumeID]int{}
	}
	for _, id := range volumeIDs {
		if _, isRunning := syncs.waiters[id]; !isRunning {
			i.config.Goroutines.Go(func() { i.runMarkSyncs(id) })
		}
		if syncs.failureCounts[id] < maxMarkSyncFailures {
			syncs.waiters[id] = append(syncs.waiters[id], waiter)
		} else {
			syncs.waiters[id] = append(syncs.waiters[id], func(bool) {})
			skippedCount++
		}
	}
	return skippedCount
}

func (s *markSyncs) recordCall(id protocol.VolumeID, hasFailed bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if hasFailed {
		s.failureCounts[id]++
	} else {
		delete(s.failureCounts, id)
	}
}

// takeWaiters ends the calls to the volume if it returns none and isLast is set.
func (s *markSyncs) takeWaiters(id protocol.VolumeID, isLast bool) []func(bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	waiters := s.waiters[id]
	if s.waiters[id] = nil; len(waiters) == 0 && isLast {
		delete(s.waiters, id)
	}
	return waiters
}

func (i *Issuer) runMarkSyncs(id protocol.VolumeID) {
	for waiters := i.markSyncs.takeWaiters(id, true); len(waiters) > 0; waiters = i.markSyncs.takeWaiters(id, true) {
		isDurable := i.syncMark(id)
		if !isDurable {
			// The later waiters would otherwise wait for a second timeout.
			waiters = append(waiters, i.markSyncs.takeWaiters(id, false)...)
		}
		for _, waiter := range waiters {
			waiter(isDurable)
		}
	}
}

func (i *Issuer) syncMark(id protocol.VolumeID) (isDurable bool) {
	volume := i.config.Liveness.GetSnapshot().GetVolume(id)
	if !volume.IsLive {
		i.markSyncs.recordCall(id, false)
		return false
	}
	request := &protocol.DecisionsRequest{ClusterId: i.config.ClusterID, VolumeId: id}
	if request.Mark, request.MarkSignature = i.IssueMark(id); request.Mark == nil {
		return false
	}
	ctx, cancel := context.WithTimeout(context.Background(), markSyncTimeout)
	defer cancel()
	_, err := protocol.MethodSyncMark.Call(ctx, i.config.Client.GetPeer(volume.Address), request)
	i.markSyncs.recordCall(id, err != nil)
	return err == nil
}
