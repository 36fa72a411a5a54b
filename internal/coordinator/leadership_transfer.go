package coordinator

import (
	"context"
	"slices"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/consensus"
	"github.com/zalvora/zalstore/internal/coordinator/liveness"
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

// runLeadershipChecks transfers leadership when another term or another member would serve better. Raft does not notice
// a leader that reaches its followers but not the volumes.
func (l *leadership) runLeadershipChecks(ctx context.Context) {
	async.RunPeriodically(ctx, leadershipCheckInterval, func() {
		if l.transactions.NeedsNewTerm() {
			l.transferLeadership(ctx, "", "term is running out of transaction IDs")
		}
		l.transferIfWitnessesAreMissed(ctx)
		volumes := l.liveness.GetSnapshot()
		if volumes.CheckPuts("", isServing) == nil && slices.ContainsFunc(volumes.Volumes, l.isPartitioned) {
			l.transferToBestVoter(ctx, "more volumes reach another coordinator", l.countGainedVolumes)
		}
	})
}

// watchVolumeShortage transfers leadership if the volumes that reach a follower suffice for a put, and its own do not.
func (l *leadership) watchVolumeShortage(ctx context.Context) {
	async.RunPeriodically(ctx, shortageCheckInterval, func() {
		if l.liveness.GetSnapshot().CheckPuts("", isServing) == nil {
			return
		}
		l.transferToBestVoter(ctx, "too few volumes reach this coordinator", func(view *liveness.VoterView) int {
			volumes := l.liveness.GetSnapshot()
			if volumes.CheckPuts("", isServing) == nil || !allowsPutsAtVoter(volumes, view) {
				return 0
			}
			return 1
		})
	})
}

// allowsPutsAtVoter reports whether the volumes that reach the voter of view suffice for a put.
func allowsPutsAtVoter(volumes *liveness.Snapshot, view *liveness.VoterView) bool {
	return volumes.CheckPuts("", func(volume *liveness.Volume) bool { return view.IsServing[volume.VolumeId] }) == nil
}

func isServing(volume *liveness.Volume) bool {
	return volume.IsServing
}

// isPartitioned reports whether volume has been down at this coordinator for long enough to ask the others about it.
func (l *leadership) isPartitioned(volume *liveness.Volume) bool {
	return !volume.IsLost() && l.liveness.GetDownDuration(volume.VolumeId) >= partitionDuration
}

// countGainedVolumes returns how many more volumes the voter of view would have as the leader. Every transfer raises
// that number, so members with different partitions do not pass leadership back and forth.
func (l *leadership) countGainedVolumes(view *liveness.VoterView) (count int) {
	if view.IsDiskFull { // It would hand over again.
		return 0
	}
	for _, volume := range l.liveness.GetSnapshot().Volumes {
		switch isLiveThere := view.IsLive[volume.VolumeId]; {
		case isLiveThere && l.isPartitioned(volume):
			count++
		case !isLiveThere && volume.IsLive:
			count--
		}
	}
	return count
}

// transferToBestVoter transfers leadership to the voter with the highest score, if some score stays positive for
// minAdvantageDuration.
func (l *leadership) transferToBestVoter(ctx context.Context, reason string, getScore func(*liveness.VoterView) int) {
	if address := confirmBestVoter(ctx, func() string { return l.findBestVoter(ctx, getScore) }); address != "" {
		l.transferLeadership(ctx, address, reason)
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
func (l *leadership) findBestVoter(ctx context.Context, getScore func(*liveness.VoterView) int) (bestAddress string) {
	views, _ := l.collectVoterViews(ctx)
	bestScore, isBestFull := 0, false
	for _, view := range views {
		score := getScore(view)
		if (score > bestScore || score == bestScore && isBestFull) && l.canTakeOver(view.Address) {
			bestAddress, bestScore, isBestFull = view.Address, score, view.IsDiskFull
		}
	}
	return bestAddress
}

// canTakeOver reports whether the voter at address answers in Raft. One that cannot dial the leader still answers
// its calls.
func (l *leadership) canTakeOver(address string) bool {
	return slices.ContainsFunc(l.node.GetStatus().Members, func(member consensus.Member) bool {
		return member.Address == address && member.IsResponsive
	})
}
