package consensus

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/zalvora/zalstore/internal/consensus/witness"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
	"github.com/zalvora/zalstore/internal/quorum"
)

// witnessStartDelay gives witnesses that restart together with the coordinators time to come up.
const witnessStartDelay = 2 * time.Second

// floor bounds everything that the node may have promised and forgotten: its votes, and its acknowledgments of entries
// that can commit.
type floor struct {
	term     uint64
	position *consensuspb.LogPosition
	// leaderTerm is the highest term whose leader has reported.
	leaderTerm uint64
}

func (f *floor) raise(term uint64, position *consensuspb.LogPosition) {
	f.term, f.position = max(f.term, term), consensuspb.GetLaterPosition(f.position, position)
}

func (f *floor) addReports(received reports) {
	for _, report := range received {
		f.raise(report.Term, report.Last)
		if report.IsLeader {
			f.leaderTerm = max(f.leaderTerm, report.Term)
		}
	}
}

// reachFloor computes the floor, extends the log to its position and returns its term.
func (j *joiner) reachFloor(ctx context.Context, active configurations, firstReports reports) (uint64, error) {
	// One round is not enough: an entry can move to a member that has replied from one that then loses its disk.
	received, _ := j.requestReports(ctx, active.listMembers(), 0, quorum.QueryTimeout, nil)
	clearForkedReports(active, received)
	j.removeForeignReports(received)
	j.removeStalledReports(firstReports)
	j.removeStalledReports(received)
	state := j.log.GetState()
	floor := floor{term: state.Term, position: getLastPosition(state)}
	floor.addReports(firstReports)
	floor.addReports(received)
	for address, report := range received {
		// A founder that has been wiped since firstReports may pick another ID, which a node in Raft would not adopt.
		if floor.term == 0 && report.GetCluster().GetClusterId() == 0 {
			return 0, newRetryableError("coordinator %s has lost the ID of the cluster that is being formed", address)
		}
	}

	voters := j.countVoters(active, firstReports, received)
	if !voters.hasAll {
		if err := j.checkWitnessesCanSubstitute(active, firstReports, received); err != nil {
			return 0, err
		}
	}
	if !voters.hasAll || !voters.hasRunningMajority || floor.leaderTerm != floor.term {
		outcome := j.witnesses.Read(ctx, active)
		if err := j.checkWitnesses(active, outcome, voters); err != nil {
			return 0, err
		}
		if err := j.checkVotersAreCurrent(ctx, active, outcome, voters); err != nil {
			return 0, err
		}
		floor.raise(outcome.Term, outcome.Position)
	}
	if err := j.reachPosition(ctx, active, received, floor.position); err != nil {
		return 0, err
	}
	// The leader of the highest term has every entry whose acknowledgment still counts.
	if voters.hasAll || floor.leaderTerm == floor.term {
		return floor.term, nil
	}
	return floor.term + 1, j.fenceTerms(ctx, active, floor.term+1)
}

// removeStalledReports treats a member as unreachable while it reports a position that it has failed to provide, as one
// with a hung disk does. The other members and the witnesses then tell whether that position can have committed.
func (j *joiner) removeStalledReports(received reports) {
	last := getLastPosition(j.log.GetState())
	maps.DeleteFunc(received, func(address string, report *consensuspb.Report) bool {
		return last.IsBehind(report.Last) && report.Last.EqualVT(j.lastFailedReports[address].GetLast())
	})
}

// voterCount tells what the voters that reported can prove without the witnesses.
type voterCount struct {
	// hasAll means that every voter reported in both rounds, or that isWaived holds.
	hasAll bool
	// isWaived means that every voter that an operator has not abandoned reported, and that a majority of the voters
	// has lost no state, so that the reports cover every committed entry.
	isWaived bool
	// hasRunningMajority means that a majority has completed R16 and has run since.
	hasRunningMajority bool
	// hasSeveralLogs means that more than one voter has a log, so that one old copy is not all that is known.
	hasSeveralLogs bool
}

func (j *joiner) countVoters(active configurations, firstReports, lastReports reports) voterCount {
	ownReport, waiver := j.newReport(), j.getWaiver()
	getReport := func(address string) *consensuspb.Report {
		if address == j.config.Address {
			return ownReport
		}
		return lastReports[address]
	}
	hasReported := func(address string) bool {
		return address == j.config.Address || firstReports[address] != nil && lastReports[address] != nil
	}
	hasJoined := func(address string) bool { return getReport(address).GetHasJoined() }
	isIntact := func(address string) bool { return hasJoined(address) || getReport(address).GetIsDiskAsserted() }
	hasLog := func(address string) bool { return getReport(address).GetLast().GetIndex() > 0 }
	isWaived := waiver != nil &&
		active.holdsForAllVoters(waiver.extendPredicate(hasReported)) && active.holdsForVoterMajorities(isIntact)
	return voterCount{
		hasAll: isWaived || active.holdsForAllVoters(hasReported), isWaived: isWaived,
		hasRunningMajority: active.holdsForVoterMajorities(hasJoined),
		hasSeveralLogs:     quorum.Count(active.getApplied().Voters, hasLog) > 1,
	}
}

// checkVotersAreCurrent fails if the log may be an old copy from a time when the cluster had other voters. outcome is
// that of a read of its witnesses.
func (j *joiner) checkVotersAreCurrent(
	ctx context.Context, active configurations, outcome witness.Outcome, voters voterCount,
) error {
	if voters.hasRunningMajority {
		return nil
	}
	hasRecord, err := j.checkRecordedVoters(ctx, active, outcome.ReplyAddresses)
	if err != nil || voters.hasSeveralLogs || outcome.HasMajority || j.getWaiver() != nil {
		return err
	}
	hasRegister := len(outcome.Missing) < len(active.listWitnessAddresses())
	// A witness with an empty disk knows nothing, so such replies suffice only if no other witness is left to ask.
	if replyCount, setSize := len(outcome.ReplyAddresses), len(active.getApplied().Witnesses); replyCount == setSize ||
		(hasRecord || hasRegister) && replyCount > setSize/2 {
		return nil
	}
	return newRetryableError("most witnesses are unreachable, and only they know whether voters were added since: %s",
		witness.FormatList(outcome.Missing))
}

// getWitnessQuorum returns the quorum that stands in for an unreachable voter. A node that catches up again after it
// has joined has lost no state, so a witness with an old disk cannot make it forget a promise.
func (j *joiner) getWitnessQuorum() witness.Quorum {
	if j.hasJoined.Load() {
		return witness.GetReadQuorum
	}
	return witness.GetStartQuorum
}

// hasQuorumToRead reports whether the witnesses that have answered stand in for an unreachable voter in the floor.
//
// A learner needs no start quorum beside a running majority. That majority has every committed entry, so reachPosition
// reveals any promotion of the node, without which none of its votes or acknowledgments has counted.
func (j *joiner) hasQuorumToRead(active configurations, outcome witness.Outcome, voters voterCount) bool {
	isLearner := active.holdsForAllVoters(func(address string) bool { return address != j.config.Address })
	return isLearner && voters.hasRunningMajority || j.getWitnessQuorum().IsMet(active, outcome.Missing)
}

// checkWitnesses returns nil if enough witnesses have answered for the node to join with voters.
func (j *joiner) checkWitnesses(active configurations, outcome witness.Outcome, voters voterCount) error {
	var reason string
	switch {
	case j.witnesses.IsSuperseded():
		return errSuperseded
	case outcome.HasMajority && !voters.hasAll && !j.hasQuorumToRead(active, outcome, voters):
		return newRetryableError("too few witnesses answer for a start while a coordinator is unreachable; start that "+
			"coordinator or %s", witness.FormatList(outcome.Missing))
	case outcome.HasMajority || voters.isWaived:
		return nil
	case !voters.hasAll:
		reason = "and so is a coordinator"
	case !voters.hasRunningMajority && !outcome.IsUnfenced && j.getWaiver() == nil:
		reason = "and only they know whether a restored cluster has replaced this one"
	case j.wasEmptyAtStart && !j.hasJoined.Load() || time.Since(j.startTime) < witnessStartDelay:
		// R16 needs no witness now, so a node with a log waits for their registers only briefly.
		reason = "and only they know whether most coordinators have lost their disks"
	default:
		return nil
	}
	return newRetryableError("most witnesses are unreachable, %s: %s", reason, witness.FormatList(outcome.Missing))
}

func (j *joiner) checkWitnessesCanSubstitute(active configurations, rounds ...reports) error {
	hasLog := func(address string) bool {
		return address == j.config.Address || quorum.HoldsForAll(rounds, func(received reports) bool {
			return received[address].GetLast().GetIndex() > 0
		})
	}
	missing := slices.DeleteFunc(active.listMembers(), hasLog)
	if !active.holdsForVoterMajorities(hasLog) {
		return newRetryableError("there is no majority while the coordinators %q are unreachable or empty", missing)
	}
	hasWitnesses := func(configuration *consensuspb.Configuration) bool { return len(configuration.Witnesses) > 0 }
	if !quorum.HoldsForAll(active, hasWitnesses) {
		return newRetryableError("the coordinators %q are unreachable or empty, and the cluster has no witnesses",
			missing)
	}
	return nil
}

// fenceTerms ends all terms below term, so that a leader which did not report cannot commit with an acknowledgment
// that this node has forgotten. It then extends the log by whatever committed before the fence.
func (j *joiner) fenceTerms(ctx context.Context, active configurations, term uint64) error {
	outcome, ok := j.witnesses.RaiseTerm(ctx, active, term, j.getWitnessQuorum())
	if !ok {
		return newRetryableError("too few of the witnesses %q recorded term %d", active.listWitnessAddresses(), term)
	}
	// The members are fenced too, because the leader may have moved on to other witnesses.
	received, ok := j.raiseMemberTerms(ctx, active.listMembers(), term, active.holdsForVoterMajorities)
	if !ok {
		return newRetryableError("most of the coordinators %q did not record term %d", active.listMembers(), term)
	}
	clearForkedReports(active, received)
	floor := floor{position: outcome.Position}
	floor.addReports(received)
	return j.reachPosition(ctx, active, received, floor.position)
}

// reachPosition copies the log up to target. It fails if that reveals a configuration that is not among active,
// because target was derived from their quorums.
func (j *joiner) reachPosition(
	ctx context.Context, active configurations, received reports, target *consensuspb.LogPosition,
) error {
	if err := j.copyThrough(ctx, received, target); err != nil {
		maps.Copy(j.lastFailedReports, received)
		return err
	}
	current, err := j.refreshConfigurations()
	if err == nil && !current.isEqual(active) {
		return newRetryableError("the configuration has changed at index %d", current.getLatest().Index)
	}
	return err
}
