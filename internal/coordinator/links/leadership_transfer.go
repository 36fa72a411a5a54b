package links

import (
	"context"
	"slices"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/consensus"
	"github.com/zalvora/zalstore/internal/coordinator/liveness"
	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	leadershipCheckInterval = time.Second
	shortageCheckInterval   = 100 * time.Millisecond
	// minAdvantageDuration is how long another voter must stay the better leader. The members notice that a volume has
	// failed or returned up to a tick apart. Puts wait meanwhile, and gateways refuse those that have waited for 0.8 s.
	minAdvantageDuration = 200 * time.Millisecond
	// partitionDuration is how long a leader that can still write must miss a volume before it gives way to a member
	// that does not. It keeps flapping volumes from causing elections.
	partitionDuration = 10 * time.Second
)

// TransferLeadership transfers leadership, if this coordinator has it, to address or, if that is empty, to any member.
func (m *Monitor) TransferLeadership(ctx context.Context, address, reason string) {
	if status := m.config.Node.GetStatus(); !status.IsLeader || len(status.ListVoters()) == 1 {
		return
	}
	m.config.Logger.Info("handing over leadership", "reason", reason)
	transferContext, cancel := context.WithTimeout(ctx, protocol.LeadershipTransferTimeout)
	defer cancel()
	if err := m.config.Node.TransferLeadership(transferContext, address); err != nil && ctx.Err() == nil {
		m.config.Logger.Warn("leadership was not handed over", "error", err)
	}
}

// runLeadershipChecks transfers leadership when another term or another member would serve better. Raft does not notice
// a leader that reaches its followers but not the volumes.
func (s *Supervisor) runLeadershipChecks(ctx context.Context) {
	async.RunPeriodically(ctx, leadershipCheckInterval, func() {
		if s.config.NeedsNewTerm() {
			s.config.Monitor.TransferLeadership(ctx, "", "term is running out of transaction IDs")
		}
		s.transferIfWitnessesAreMissed(ctx)
		volumes := s.config.Liveness.GetSnapshot()
		if volumes.CheckPuts("", isServing) == nil && slices.ContainsFunc(volumes.Volumes, s.isPartitioned) {
			s.transferToBestVoter(ctx, "more volumes reach another coordinator", s.countGainedVolumes)
		}
	})
}

// watchVolumeShortage transfers leadership if the volumes that reach a follower suffice for a put, and its own do not.
func (s *Supervisor) watchVolumeShortage(ctx context.Context) {
	async.RunPeriodically(ctx, shortageCheckInterval, func() {
		if s.config.Liveness.GetSnapshot().CheckPuts("", isServing) == nil {
			return
		}
		s.transferToBestVoter(ctx, "too few volumes reach this coordinator", func(view *liveness.VoterView) int {
			volumes := s.config.Liveness.GetSnapshot()
			if volumes.CheckPuts("", isServing) == nil || !allowsPutsAtVoter(volumes, view) {
				return 0
			}
			return 1
		})
	})
}

// CanReplaceFullLeader excludes a voter whose watchVolumeShortage would transfer leadership back.
func (s *Supervisor) CanReplaceFullLeader(view *liveness.VoterView) bool {
	volumes := s.config.Liveness.GetSnapshot()
	wouldStopPuts := volumes.CheckPuts("", isServing) == nil && !allowsPutsAtVoter(volumes, view)
	return !view.IsDiskFull && !wouldStopPuts && s.canTakeOver(view.Address)
}

// allowsPutsAtVoter reports whether the volumes that reach the voter of view suffice for a put.
func allowsPutsAtVoter(volumes *liveness.Snapshot, view *liveness.VoterView) bool {
	return volumes.CheckPuts("", func(volume *liveness.Volume) bool { return view.IsServing[volume.VolumeId] }) == nil
}

func isServing(volume *liveness.Volume) bool {
	return volume.IsServing
}

// isPartitioned reports whether volume has been down at this coordinator for long enough to ask the others about it.
func (s *Supervisor) isPartitioned(volume *liveness.Volume) bool {
	return !volume.IsLost() && s.config.Liveness.GetDownDuration(volume.VolumeId) >= partitionDuration
}

// countGainedVolumes returns how many more volumes the voter of view would have as the leader. Every transfer raises
// that number, so members with different partitions do not pass leadership back and forth.
func (s *Supervisor) countGainedVolumes(view *liveness.VoterView) (count int) {
	if view.IsDiskFull { // It would hand over again.
		return 0
	}
	for _, volume := range s.config.Liveness.GetSnapshot().Volumes {
		switch isLiveThere := view.IsLive[volume.VolumeId]; {
		case isLiveThere && s.isPartitioned(volume):
			count++
		case !isLiveThere && volume.IsLive:
			count--
		}
	}
	return count
}

// transferToBestVoter transfers leadership to the voter with the highest score, if some score stays positive for
// minAdvantageDuration.
func (s *Supervisor) transferToBestVoter(ctx context.Context, reason string, getScore func(*liveness.VoterView) int) {
	if address := confirmBestVoter(ctx, func() string { return s.findBestVoter(ctx, getScore) }); address != "" {
		s.config.Monitor.TransferLeadership(ctx, address, reason)
	}
}

// confirmBestVoter polls findVoter for minAdvantageDuration. It returns the last result, or "" once any result is "".
// Two polls would not suffice: a follower may notice a short outage of a volume later, and its end earlier.
func confirmBestVoter(ctx context.Context, findVoter func() string) string {
	address := findVoter()
	for endTime := time.Now().Add(minAdvantageDuration); address != "" && time.Now().Before(endTime); {
		if !async.Sleep(ctx, min(shortageCheckInterval, time.Until(endTime))) {
			return ""
		}
		address = findVoter()
	}
	return address
}

// findBestVoter returns "" if no score is positive. Of equal scores it prefers a voter whose disk is not full, because
// a full one hands over again.
func (s *Supervisor) findBestVoter(ctx context.Context, getScore func(*liveness.VoterView) int) (bestAddress string) {
	views, _ := s.CollectVoterViews(ctx)
	bestScore, isBestFull := 0, false
	for _, view := range views {
		score := getScore(view)
		if (score > bestScore || score == bestScore && isBestFull) && s.canTakeOver(view.Address) {
			bestAddress, bestScore, isBestFull = view.Address, score, view.IsDiskFull
		}
	}
	return bestAddress
}

// canTakeOver reports whether the voter at address answers in Raft. One that cannot dial the leader still answers
// its calls.
func (s *Supervisor) canTakeOver(address string) bool {
	return slices.ContainsFunc(s.config.Node.GetStatus().Members, func(member consensus.Member) bool {
		return member.Address == address && member.IsResponsive
	})
}
