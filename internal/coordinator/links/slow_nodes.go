package links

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
func (s *Supervisor) watchSlowCoordinators(ctx context.Context) {
	var detector liveness.SlowCoordinatorDetector
	unresponsiveAddresses := s.latencies.listUnresponsive()
	slowAddresses := slices.DeleteFunc(slices.Clone(s.latencies.leaderView.Load().GetSlowCoordinatorAddresses()),
		func(address string) bool { return slices.Contains(unresponsiveAddresses, address) })
	s.symptoms.Store(new(detector.InheritVerdict(slowAddresses)))
	for {
		select {
		case <-s.latencyReports:
			s.publishVerdict(ctx, &detector)
		case <-ctx.Done():
			return
		}
	}
}

func (s *Supervisor) publishVerdict(ctx context.Context, detector *liveness.SlowCoordinatorDetector) {
	address := s.config.Address
	reports, missingVolumeCounts := s.latencies.listReports(address)
	verdict := detector.EvaluateReports(reports, s.config.Node.GetStatus().ListVoters(), address)
	symptoms := s.partitions.findSymptoms(missingVolumeCounts)
	for voter := range reports {
		if targets := s.DescribeBrokenLinks(voter); targets != "" {
			symptoms[voter] = "it cannot call " + targets
		}
	}
	maps.Copy(symptoms, verdict.SlowReasons)
	// Clients may still reach a member that does not answer the leader, and wait for it. The status shows it as down.
	avoidedAddresses := append(s.latencies.listUnresponsive(), verdict.SlowAddresses...)
	avoidedAddresses = slices.Compact(slices.Sorted(slices.Values(avoidedAddresses)))
	s.latencies.leaderView.Store(&protocol.View{SlowCoordinatorAddresses: avoidedAddresses})
	previous := s.getSymptoms()
	if s.symptoms.Store(&symptoms); !maps.EqualFunc(previous, symptoms, func(string, string) bool { return true }) {
		s.config.Logger.Info("slow coordinators changed", "symptoms", symptoms)
	}
	if verdict.Successor != "" {
		s.latencies.slowTransferTime.Store(new(time.Now()))
		async.Sleep(ctx, verdictHandoverDelay)
		s.config.Monitor.TransferLeadership(ctx, verdict.Successor, "this coordinator is slow: "+symptoms[address])
	}
}

func (s *Supervisor) getSymptoms() map[string]string {
	if symptoms := s.symptoms.Load(); symptoms != nil {
		return *symptoms
	}
	return nil
}

// GetSlowReason returns the symptom of the coordinator at address, or "" unless it is slow or partitioned.
func (s *Supervisor) GetSlowReason(address string) string {
	return s.getSymptoms()[address]
}

// AddSlowNodes adds this coordinator's latency report to view, and the slow nodes as far as it knows the leader's
// lists.
func (m *Monitor) AddSlowNodes(view *protocol.View) {
	leaderView := m.latencies.leaderView.Load()
	view.Latency, view.SlowCoordinatorAddresses = m.latencies.report.Load(), leaderView.GetSlowCoordinatorAddresses()
	if view.SlowVolumeIds = leaderView.GetSlowVolumeIds(); m.config.GetSupervisor() != nil {
		view.SlowVolumeIds = m.config.Liveness.GetSnapshot().ReadLastIDs
	}
}
