package volume

import (
	"context"
	"slices"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
)

const (
	maxQueuedHeartbeatReplies = 16
	// heartbeatAlignment makes heartbeats arrive in groups. Waking a coordinator costs more than serving one.
	heartbeatAlignment = protocol.HeartbeatInterval / 10
	// failureLogInterval is how long all heartbeats must fail before that is logged.
	failureLogInterval = 10 * time.Second
)

type heartbeatReply struct {
	heartbeatExchange
	// history is where the heartbeat's mark came from.
	history *knownHistory
	err     error
}

// sendHeartbeats reports to the configured coordinators and to the current members, periodically and on request.
// After all of them have answered and named the same leader, the next periodic heartbeat goes to that leader alone.
func (v *volume) sendHeartbeats(ctx context.Context) {
	timer := time.NewTimer(getHeartbeatDelay())
	defer timer.Stop()
	replies := make(chan heartbeatReply, maxQueuedHeartbeatReplies)
	latestView, nextLogTime := &protocol.View{}, time.Now().Add(2*protocol.HeartbeatInterval)
	calls := v.startHeartbeats(nil, v.listCoordinators(latestView), replies)
	// agreedCount is the number of replies since the last heartbeats that named the latest leader.
	agreedCount := 0
	for {
		select {
		case <-timer.C:
			timer.Reset(getHeartbeatDelay())
			addresses := v.listCoordinators(latestView)
			if agreedCount == len(addresses) {
				addresses = []string{latestView.LeaderAddress}
			}
			calls, agreedCount = v.startHeartbeats(calls, addresses, replies), 0
		case <-v.heartbeatRequests:
			calls, agreedCount = v.startHeartbeats(calls, v.listCoordinators(latestView), replies), 0
		case reply := <-replies:
			switch {
			case reply.err == nil:
				nextLogTime = time.Now().Add(failureLogInterval)
				latestView = v.observeHeartbeatReply(reply, latestView)
				if leader := reply.response.View.GetLeaderAddress(); leader != "" &&
					leader == latestView.LeaderAddress {
					agreedCount++
				}
			case protocol.GetCode(reply.err) == protocol.Code_WRONG_CLUSTER && v.status.Load().epoch == 0:
				// A registration turns this into a permanent error, if the leader agrees.
				async.TrySend(v.heartbeatExchanges, heartbeatExchange{})
			case time.Now().After(nextLogTime):
				nextLogTime = time.Now().Add(failureLogInterval)
				v.logger.Warn("no coordinator accepts heartbeats", "error", reply.err)
			}
		case <-ctx.Done():
			return
		}
	}
}

// getHeartbeatDelay returns the time until the last multiple of heartbeatAlignment within the next interval.
func getHeartbeatDelay() time.Duration {
	return protocol.HeartbeatInterval - time.Duration(time.Now().UnixNano())%heartbeatAlignment
}

func (v *volume) listCoordinators(view *protocol.View) []string {
	addresses := slices.Concat(v.config.Coordinators, view.CoordinatorAddresses)
	// All of those may have been replaced. Before its registration, the stored membership may be that of a cluster that
	// the operator has replaced by a restored one.
	current, membership := v.status.Load(), v.membership.Load()
	if (current.epoch != 0 || v.hasReceivedMembership.Load()) &&
		membership.GetClusterId() == current.ClusterID && time.Since(*v.leaderHeardTime.Load()) > protocol.HeartbeatTimeout {
		addresses = append(addresses, membership.GetApplied().GetVoterAddresses()...)
	}
	slices.Sort(addresses)
	return slices.Compact(addresses)
}

// startHeartbeats abandons previousCalls, so that an unresponsive coordinator accumulates none.
func (v *volume) startHeartbeats(
	previousCalls []rpc.Call, addresses []string, replies chan<- heartbeatReply,
) []rpc.Call {
	for _, call := range previousCalls {
		call.Cancel()
	}
	current, usage := v.status.Load(), v.getUsage()
	history := v.history.Load()
	mark, signature := history.getLatestMark()
	if mark != history.mark {
		v.markChanges.Notify()
	}
	hasRetentionFile := v.hasRetentionFile.Load() // setRetention stores it last.
	isRetaining := v.getLastRetainedID() != 0
	heartbeat := &protocol.Heartbeat{
		Mark: mark, MarkSignature: signature, HasLostMark: history.isLost, IsFenced: v.isFenced(),
		Sequence: v.heartbeatSequence.Add(1), Address: v.config.AdvertiseAddress,
		ClusterId: current.ClusterID, VolumeId: current.VolumeID, Epoch: current.epoch, FirstEpoch: current.firstEpoch,
		SupportedVersion: protocol.SupportedClusterVersion, Release: v.config.Release,
		IsRetaining: isRetaining, HasEndedRetention: hasRetentionFile && !isRetaining,
		IsWritable: v.isReady() && usage.FreeBytes > 0 && !v.isDiskStalled(usage),
		ProcessId:  v.processID, IsDiskHung: v.isDiskHung(), HasUnlinkedFiles: v.hasUnlinkedFiles(),
		UnreadyReason:          v.publishReadiness(),
		IsScrubOverdue:         v.getScrubPassAge() > protocol.ScrubPeriod,
		IsErasureOverdue:       usage.GarbageAge > protocol.ErasureDeadline,
		IsResolutionOverdue:    v.stagedAge.isOverdue.Load(),
		HasUnconfirmedErasures: v.confirmationFailures.isPersistent(),
		CapacityBytes:          uint64(usage.CapacityBytes), FreeBytes: uint64(usage.FreeBytes),
		LiveBytes: uint64(usage.LiveBytes), StagedBytes: uint64(usage.StagedBytes),
		ReplicaCount: uint64(usage.ReplicaCount), StoredBytes: uint64(usage.StoredBytes), FileSystem: usage.FileSystem,
		BackgroundSlowdown: usage.BackgroundSlowdown,
	}
	calls := previousCalls[:0]
	for _, address := range addresses {
		calls = append(calls, protocol.MethodHeartbeat.Start(v.router.GetCoordinatorPeer(address), heartbeat, nil,
			func(response *protocol.HeartbeatResponse, _ *buffer.Buffer, err error) {
				exchange := heartbeatExchange{heartbeat, response, response.GetView().GetLeaderAddress() == address}
				async.TrySend(replies, heartbeatReply{exchange, history, err})
			}))
	}
	return calls
}

// observeHeartbeatReply returns the newer of latestView and the response's view.
func (v *volume) observeHeartbeatReply(reply heartbeatReply, latestView *protocol.View) *protocol.View {
	view, current := reply.response.View, v.status.Load()
	if view.GetLeaderAddress() == "" || current.ClusterID != 0 && view.ClusterId != current.ClusterID {
		return latestView
	}
	if current.ClusterID != 0 {
		v.router.BindCluster(current.ClusterID)
	}
	v.router.ObserveView(view)
	v.leaderHeardTime.Store(new(time.Now()))
	if view.ClusterVersion > protocol.ClusterVersion0 {
		v.isClusterRaised.Store(true)
	}
	v.lastKnownTerm.Store(max(view.Term, latestView.Term))
	v.advanceHistory(reply.history, reply.response)
	async.TrySend(v.heartbeatExchanges, reply.heartbeatExchange)
	// A rollback of the coordinators lowers the leader's term.
	if view.Term < latestView.Term && !reply.isFromLeader {
		return latestView
	}
	return view
}

// canCallCoordinators reports whether background work may call the cluster. Without a leader each call would poll it.
func (v *volume) canCallCoordinators() bool {
	return v.status.Load().epoch != 0 && time.Since(*v.leaderHeardTime.Load()) <= 2*protocol.HeartbeatInterval
}
