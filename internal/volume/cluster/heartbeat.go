package cluster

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

// SendHeartbeats reports to the configured coordinators and to the current members, periodically and on request.
// After all of them have answered and named the same leader, the next periodic heartbeat goes to that leader alone.
func (m *Member) SendHeartbeats(ctx context.Context) {
	timer := time.NewTimer(getHeartbeatDelay())
	defer timer.Stop()
	replies := make(chan heartbeatReply, maxQueuedHeartbeatReplies)
	latestView, nextLogTime := &protocol.View{}, time.Now().Add(2*protocol.HeartbeatInterval)
	calls := m.startHeartbeats(nil, m.listCoordinators(latestView), replies)
	// agreedCount is the number of replies since the last heartbeats that named the latest leader.
	agreedCount := 0
	for {
		select {
		case <-timer.C:
			timer.Reset(getHeartbeatDelay())
			addresses := m.listCoordinators(latestView)
			if agreedCount == len(addresses) {
				addresses = []string{latestView.LeaderAddress}
			}
			calls, agreedCount = m.startHeartbeats(calls, addresses, replies), 0
		case <-m.heartbeatRequests:
			calls, agreedCount = m.startHeartbeats(calls, m.listCoordinators(latestView), replies), 0
		case reply := <-replies:
			switch {
			case reply.err == nil:
				nextLogTime = time.Now().Add(failureLogInterval)
				latestView = m.observeHeartbeatReply(reply, latestView)
				if leader := reply.response.View.GetLeaderAddress(); leader != "" &&
					leader == latestView.LeaderAddress {
					agreedCount++
				}
			case protocol.GetCode(reply.err) == protocol.Code_WRONG_CLUSTER && m.status.Load().Epoch == 0:
				// A registration turns this into a permanent error, if the leader agrees.
				async.TrySend(m.heartbeatExchanges, heartbeatExchange{})
			case time.Now().After(nextLogTime):
				nextLogTime = time.Now().Add(failureLogInterval)
				m.config.Logger.Warn("no coordinator accepts heartbeats", "error", reply.err)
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

func (m *Member) listCoordinators(view *protocol.View) []string {
	addresses := slices.Concat(m.config.Coordinators, view.CoordinatorAddresses)
	// All of those may have been replaced. Before its registration, the stored membership may be that of a cluster that
	// the operator has replaced by a restored one.
	current, membership := m.status.Load(), m.membership.get()
	if (current.Epoch != 0 || m.membership.isReceived.Load()) &&
		membership.GetClusterId() == current.ClusterID && time.Since(*m.leaderHeardTime.Load()) > protocol.HeartbeatTimeout {
		addresses = append(addresses, membership.GetApplied().GetVoterAddresses()...)
	}
	slices.Sort(addresses)
	return slices.Compact(addresses)
}

// startHeartbeats abandons previousCalls, so that an unresponsive coordinator accumulates none.
func (m *Member) startHeartbeats(
	previousCalls []rpc.Call, addresses []string, replies chan<- heartbeatReply,
) []rpc.Call {
	for _, call := range previousCalls {
		call.Cancel()
	}
	current, usage := m.status.Load(), m.disk.GetUsage()
	history := m.marks.getHistory()
	mark, signature := history.getLatestMark()
	if mark != history.mark {
		m.marks.changes.Notify()
	}
	hasRetentionFile := m.retention.hasFile.Load() // setLastID stores it last.
	isRetaining := m.retention.getLastID() != 0
	heartbeat := &protocol.Heartbeat{
		Mark: mark, MarkSignature: signature, HasLostMark: history.isLost, IsFenced: m.isFenced(),
		Sequence: m.heartbeatSequence.Add(1), Address: m.config.AdvertiseAddress,
		ClusterId: current.ClusterID, VolumeId: current.VolumeID, Epoch: current.Epoch, FirstEpoch: current.firstEpoch,
		SupportedVersion: protocol.SupportedClusterVersion, Release: m.config.Release,
		IsRetaining: isRetaining, HasEndedRetention: hasRetentionFile && !isRetaining,
		IsWritable: m.isReady() && usage.FreeBytes > 0 && !m.disk.IsDiskStalled(usage),
		ProcessId:  m.processID, IsDiskHung: m.disk.IsDiskHung(), HasUnlinkedFiles: m.disk.HasUnlinkedFiles(),
		UnreadyReason:          m.publishReadiness(),
		IsScrubOverdue:         m.disk.GetScrubPassAge() > protocol.ScrubPeriod,
		IsErasureOverdue:       usage.GarbageAge > protocol.ErasureDeadline,
		IsResolutionOverdue:    m.disk.IsResolutionOverdue(),
		HasUnconfirmedErasures: m.confirmationFailures.isPersistent(),
		CapacityBytes:          uint64(usage.CapacityBytes), FreeBytes: uint64(usage.FreeBytes),
		LiveBytes: uint64(usage.LiveBytes), StagedBytes: uint64(usage.StagedBytes),
		ReplicaCount: uint64(usage.ReplicaCount), StoredBytes: uint64(usage.StoredBytes), FileSystem: usage.FileSystem,
		BackgroundSlowdown: usage.BackgroundSlowdown,
	}
	calls := previousCalls[:0]
	for _, address := range addresses {
		calls = append(calls, protocol.MethodHeartbeat.Start(m.router.GetCoordinatorPeer(address), heartbeat, nil,
			func(response *protocol.HeartbeatResponse, _ *buffer.Buffer, err error) {
				exchange := heartbeatExchange{heartbeat, response, response.GetView().GetLeaderAddress() == address}
				async.TrySend(replies, heartbeatReply{exchange, history, err})
			}))
	}
	return calls
}

// observeHeartbeatReply returns the newer of latestView and the response's view.
func (m *Member) observeHeartbeatReply(reply heartbeatReply, latestView *protocol.View) *protocol.View {
	view, current := reply.response.View, m.status.Load()
	if view.GetLeaderAddress() == "" || current.ClusterID != 0 && view.ClusterId != current.ClusterID {
		return latestView
	}
	if current.ClusterID != 0 {
		m.router.BindCluster(current.ClusterID)
	}
	m.router.ObserveView(view)
	m.leaderHeardTime.Store(new(time.Now()))
	if view.ClusterVersion > protocol.ClusterVersion0 {
		m.isClusterRaised.Store(true)
	}
	m.lastKnownTerm.Store(max(view.Term, latestView.Term))
	m.marks.advanceHistory(reply.history, reply.response)
	async.TrySend(m.heartbeatExchanges, reply.heartbeatExchange)
	// A rollback of the coordinators lowers the leader's term.
	if view.Term < latestView.Term && !reply.isFromLeader {
		return latestView
	}
	return view
}
