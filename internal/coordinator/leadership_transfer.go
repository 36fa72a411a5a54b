package coordinator

import (
	"context"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/protocol"
)

const leadershipCheckInterval = time.Second

// runLeadershipChecks transfers leadership when another term or another member could accept writes that this leader
// cannot. Raft does not notice a leader that reaches its followers but not the volumes.
func (l *leadership) runLeadershipChecks(ctx context.Context) {
	var shortageDuration time.Duration
	async.RunPeriodically(ctx, leadershipCheckInterval, func() {
		if l.transactions.NeedsNewTerm() {
			l.transferLeadership(ctx, "", "term is running out of transaction IDs")
		}
		if l.liveness.GetSnapshot().ServingCount >= protocol.ReplicaCount {
			shortageDuration = 0
			return
		}
		// Members notice one failure at different times, so compare them only after all have had time to.
		if shortageDuration += leadershipCheckInterval; shortageDuration > protocol.HeartbeatTimeout {
			l.transferToConnectedMember(ctx)
		}
	})
}

func (l *leadership) transferToConnectedMember(ctx context.Context) {
	for _, member := range l.node.GetStatus().Members {
		isOtherVoter := !member.IsLearner && member.Address != l.config.AdvertiseAddress
		if isOtherVoter && l.countVolumesLiveAt(ctx, member.Address) >= protocol.ReplicaCount {
			l.transferLeadership(ctx, member.Address, "too few volumes reach this coordinator")
			return
		}
	}
}

// countVolumesLiveAt returns the number of volumes that are live at the coordinator at address, or 0 if it does not
// answer.
func (l *leadership) countVolumesLiveAt(ctx context.Context, address string) int {
	ctx, cancel := context.WithTimeout(ctx, leadershipCheckInterval)
	defer cancel()
	view, _ := protocol.MethodGetView.Call(ctx, l.client.GetPeer(address), &protocol.ViewRequest{})
	count := 0
	for _, route := range view.GetVolumes() {
		if route.IsLive {
			count++
		}
	}
	return count
}
