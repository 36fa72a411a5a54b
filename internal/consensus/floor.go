package consensus

import (
	"context"
	"slices"
	"time"

	"github.com/zalvora/zalstore/internal/consensus/consensuspb"
	"github.com/zalvora/zalstore/internal/consensus/quorum"
)

// witnessStartDelay gives witnesses that restart together with the coordinators time to come up.
const witnessStartDelay = 2 * time.Second

// floor bounds everything that the node may have promised and forgotten: its votes, and its acknowledgments of entries
// that can commit.
type floor struct {
	term     uint64
	position *consensuspb.Position
	// leaderTerm is the highest term whose leader has reported.
	leaderTerm uint64
}

func (f *floor) raise(term uint64, position *consensuspb.Position) {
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
	j.removeForeignReports(received)
	state := j.log.GetState()
	floor := floor{term: state.Term, position: getLastPosition(state)}
	floor.addReports(firstReports)
	floor.addReports(received)

	hasAllVoters := active.holdsForAllVoters(func(address string) bool {
		return address == j.config.Address || firstReports[address] != nil && received[address] != nil
	})
	if !hasAllVoters {
		if err := j.checkWitnessesCanSubstitute(active, firstReports, received); err != nil {
			return 0, err
		}
	}
	if !hasAllVoters || floor.leaderTerm != floor.term {
		outcome := j.witnesses.Read(ctx, active, 0)
		if j.witnesses.IsSuperseded() {
			return 0, errSuperseded
		}
		if !outcome.HasMajority && (!hasAllVoters || j.mustConsultWitnesses()) {
			return 0, newRetryableError("most of the witnesses %q are unreachable, and so is a coordinator or the leader",
				active.listWitnessAddresses())
		}
		floor.raise(outcome.Term, outcome.Position)
	}
	if err := j.reachPosition(ctx, active, received, floor.position); err != nil {
		return 0, err
	}
	// The leader of the highest term has every entry whose acknowledgment still counts.
	if hasAllVoters || floor.leaderTerm == floor.term {
		return floor.term, nil
	}
	return floor.term + 1, j.fenceTerms(ctx, active, floor.term+1)
}

// mustConsultWitnesses applies when every voter has reported but none leads. R16 then needs no witness, but only they
// can show that a majority has lost its disks. A node with a log waits for them only briefly, so that the loss of the
// witnesses does not keep the cluster from restarting.
func (j *joiner) mustConsultWitnesses() bool {
	return j.wasEmpty || time.Since(j.startTime) < witnessStartDelay
}

func (j *joiner) checkWitnessesCanSubstitute(active configurations, rounds ...reports) error {
	hasLog := func(address string) bool {
		return address == j.config.Address || quorum.HoldsForAll(rounds, func(received reports) bool { return received[address].GetLast().GetIndex() > 0 })
	}
	missing := slices.DeleteFunc(active.listMembers(), hasLog)
	if !active.holdsForVoterMajorities(hasLog) {
		return newRetryableError("there is no majority while the coordinators %q are unreachable or empty", missing)
	}
	if !quorum.HoldsForAll(active, func(configuration *consensuspb.Configuration) bool { return len(configuration.Witnesses) > 0 }) {
		return newRetryableError("the coordinators %q are unreachable or empty, and the cluster has no witnesses", missing)
	}
	return nil
}

// fenceTerms ends all terms below term, so that a leader which did not report cannot commit with an acknowledgment
// that this node has forgotten. It then extends the log by whatever committed before the fence.
func (j *joiner) fenceTerms(ctx context.Context, active configurations, term uint64) error {
	outcome := j.witnesses.Read(ctx, active, term)
	if !outcome.HasMajority {
		return newRetryableError("most of the witnesses %q did not record term %d", active.listWitnessAddresses(), term)
	}
	// The members are fenced too, because the leader may have moved on to other witnesses.
	received, ok := j.raiseMemberTerms(ctx, active.listMembers(), term, active.holdsForVoterMajorities)
	if !ok {
		return newRetryableError("most of the coordinators %q did not record term %d", active.listMembers(), term)
	}
	floor := floor{position: outcome.Position}
	floor.addReports(received)
	return j.reachPosition(ctx, active, received, floor.position)
}

// reachPosition copies the log up to target. It fails if that reveals a configuration that is not among active,
// because target was derived from their quorums.
func (j *joiner) reachPosition(ctx context.Context, active configurations, received reports, target *consensuspb.Position) error {
	if err := j.copyThrough(ctx, received, target); err != nil {
		return err
	}
	current, err := j.refreshConfigurations()
	if err == nil && !current.isEqual(active) {
		return newRetryableError("the configuration has changed at index %d", current.getLatest().Index)
	}
	return err
}
