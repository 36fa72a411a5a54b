package coordinator

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/coordinator/liveness"
	"github.com/zalvora/zalstore/internal/protocol"
)

// slowLeaderExclusion is how long a leader that was slow does not succeed another slow one. If leading is what makes a
// coordinator slow, leadership therefore stops moving.
const slowLeaderExclusion = 10 * time.Minute

// verdictHandoverDelay lets a successor fetch this coordinator's view, from which it inherits the verdict.
const verdictHandoverDelay = 100 * time.Millisecond

// watchSlowCoordinators publishes which coordinators are slow, and transfers leadership if this one is (R22).
func (l *leadership) watchSlowCoordinators(ctx context.Context) {
	var detector liveness.SlowCoordinatorDetector
	unresponsiveAddresses := l.latencies.listUnresponsive()
	slowAddresses := slices.DeleteFunc(slices.Clone(l.latencies.leaderView.Load().GetSlowCoordinatorAddresses()),
		func(address string) bool { return slices.Contains(unresponsiveAddresses, address) })
	l.symptoms.Store(new(detector.InheritVerdict(slowAddresses)))
	for {
		select {
		case <-l.latencyReports:
			l.publishVerdict(ctx, &detector)
		case <-ctx.Done():
			return
		}
	}
}

func (l *leadership) publishVerdict(ctx context.Context, detector *liveness.SlowCoordinatorDetector) {
	address := l.config.AdvertiseAddress
	reports, missingVolumeCounts := l.latencies.listReports(address)
	verdict := detector.EvaluateReports(reports, l.node.GetStatus().ListVoters(), address)
	symptoms := l.partitions.findSymptoms(missingVolumeCounts)
	for voter := range reports {
		if targets := l.describeBrokenLinks(voter); targets != "" {
			symptoms[voter] = "it cannot call " + targets
		}
	}
	maps.Copy(symptoms, verdict.SlowReasons)
	// Clients may still reach a member that does not answer the leader, and wait for it. The status shows it as down.
	avoidedAddresses := append(l.latencies.listUnresponsive(), verdict.SlowAddresses...)
	avoidedAddresses = slices.Compact(slices.Sorted(slices.Values(avoidedAddresses)))
	l.latencies.leaderView.Store(&protocol.View{SlowCoordinatorAddresses: avoidedAddresses})
	previous := l.getSymptoms()
	if l.symptoms.Store(&symptoms); !maps.EqualFunc(previous, symptoms, func(string, string) bool { return true }) {
		l.config.Logger.Info("slow coordinators changed", "symptoms", symptoms)
	}
	if verdict.Successor != "" {
		l.latencies.slowTransferTime.Store(new(time.Now()))
		async.Sleep(ctx, verdictHandoverDelay)
		l.transferLeadership(ctx, verdict.Successor, "this coordinator is slow: "+symptoms[address])
	}
}

func (l *leadership) getSymptoms() map[string]string {
	if symptoms := l.symptoms.Load(); symptoms != nil {
		return *symptoms
	}
	return nil
}

// getSlowReason returns the symptom of the coordinator at address, or "" unless it is slow or partitioned.
func (l *leadership) getSlowReason(address string) string {
	return l.getSymptoms()[address]
}

// addSlowNodes adds this coordinator's latency report to view, and the slow nodes as far as it knows the leader's
// lists.
func (c *coordinator) addSlowNodes(view *protocol.View) {
	leaderView := c.latencies.leaderView.Load()
	view.Latency, view.SlowCoordinatorAddresses = c.latencies.report.Load(), leaderView.GetSlowCoordinatorAddresses()
	if view.SlowVolumeIds = leaderView.GetSlowVolumeIds(); c.leadership.Load() != nil {
		view.SlowVolumeIds = c.liveness.GetSnapshot().ReadLastIDs
	}
}

func (c *coordinator) countSlowCoordinators() uint64 {
	if leader := c.leadership.Load(); leader != nil {
		return uint64(len(leader.getSymptoms()))
	}
	return 0
}

func (c *coordinator) countSlowVolumes() (count uint64) {
	for _, volume := range c.liveness.GetSnapshot().Volumes {
		count += toGauge(volume.SlowReason != "" && c.leadership.Load() != nil)
	}
	return count
}
