package consensus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/zalvora/zalstore/internal/async"
	"github.com/zalvora/zalstore/internal/consensus/consensuspb"
)

const (
	joinRetryDelay  = 50 * time.Millisecond
	joinLogInterval = 5 * time.Second
	// witnessStartDelay gives witnesses that restart together with the coordinators time to come up.
	witnessStartDelay = 2 * time.Second
)

// retryableError is an error that other members can resolve. Any other error while joining stops the node.
type retryableError struct {
	error
}

func newRetryableError(format string, arguments ...any) error {
	return retryableError{fmt.Errorf(format, arguments...)}
}

func isRetryable(err error) bool {
	_, ok := errors.AsType[retryableError](err)
	return ok
}

var errNotMember = newRetryableError("this coordinator is not a member of the cluster")

// floor bounds everything that the node may have promised and forgotten: its votes, and its acknowledgments of entries
// that can commit.
type floor struct {
	term     uint64
	position *consensuspb.Position
	// leaderTerm is the highest term whose leader has reported.
	leaderTerm uint64
}

func (f *floor) raise(term uint64, position *consensuspb.Position) {
	f.term, f.position = max(f.term, term), getLaterPosition(f.position, position)
}

func (f *floor) addReports(received reports) {
	for _, report := range received {
		f.raise(report.Term, report.Last)
		if report.IsLeader {
			f.leaderTerm = max(f.leaderTerm, report.Term)
		}
	}
}

// joiner brings a node that distrusts its disk up to its floor (R16, R17). Afterwards the node is equivalent to one that
// never lost anything, so Raft needs no further rule.
type joiner struct {
	*Node
	startTime time.Time
	wasEmpty  bool
	// addresses holds every coordinator that the node has heard of.
	addresses []string
	limiter   *rate.Limiter
	// checkpointID is the last checkpoint that was restored.
	checkpointID uint64
}

// join returns nil once the node may take part in Raft.
func (n *Node) join(ctx context.Context) error {
	j := &joiner{Node: n, startTime: time.Now(), wasEmpty: n.log.GetState().LastIndex == 0, addresses: n.config.Peers, limiter: newCopyLimiter()}
	if err := j.replayLog(ctx); err != nil {
		return err
	}
	logLimiter := rate.Sometimes{Interval: joinLogInterval}
	for {
		err := j.attemptJoin(ctx)
		if err == nil {
			return j.removeIncomingCheckpoint()
		} else if !isRetryable(err) {
			return err
		}
		if !async.Sleep(ctx, joinRetryDelay) {
			return ctx.Err()
		}
		logLimiter.Do(func() { n.config.Logger.Info("waiting to join the Raft group", "reason", err) })
	}
}

func (j *joiner) attemptJoin(ctx context.Context) error {
	if j.isSuperseded.Load() {
		return errSuperseded
	}
	firstReports, err := j.findCluster(ctx)
	if err != nil {
		return err
	}
	// Copying comes first because only a current log names the members and witnesses to ask.
	if err := j.copyFromAnyMember(ctx, firstReports); err != nil {
		return err
	}
	active, err := j.refreshConfigurations()
	if err != nil {
		return err
	}
	if !slices.Contains(active.listMembers(), j.config.Address) {
		return errNotMember
	}
	term, err := j.reachFloor(ctx, active, firstReports)
	if err != nil || term == 0 {
		return err
	}
	return j.logLock.run(ctx, func() error {
		// A vote for itself keeps the node from voting a second time in this term. It is never counted, because a
		// campaign starts a new term.
		state := withMinTerm(j.log.GetState().HardState, term)
		if state.Term == term {
			state.Vote = cmp.Or(state.Vote, getMemberID(j.config.Address))
		}
		return j.log.Append(state, nil)
	})
}

func (j *joiner) refreshConfigurations() (configurations, error) {
	active, err := j.loadConfigurations()
	if err != nil {
		return nil, err
	}
	j.publishRoster(active, nil)
	j.addresses = mergeAddresses(j.addresses, active.listMembers())
	return active, nil
}

// noteSender remembers a member that has contacted the node. That is how a node with an old or empty disk finds its
// cluster once all the members that it knows of have been replaced.
func (n *Node) noteSender(clusterID uint64, address string) {
	if ownID := n.getClusterID(); clusterID != 0 && (ownID == 0 || ownID == clusterID) {
		n.lastSender.Store(&address)
	}
}

// findCluster returns the reports of the cluster's other members, once some log names this node as a member.
func (j *joiner) findCluster(ctx context.Context) (reports, error) {
	active, err := j.refreshConfigurations()
	if err != nil {
		return nil, err
	}
	if sender := j.lastSender.Load(); sender != nil {
		j.addresses = mergeAddresses(j.addresses, []string{*sender})
	}
	received := j.requestReports(ctx, j.addresses, 0, queryTimeout, nil)
	if err := j.resolveCluster(received); err != nil {
		return nil, err
	}
	j.removeForeignReports(received)
	members := active.listMembers()
	for _, report := range received {
		members = mergeAddresses(members, report.Members)
	}
	j.addresses = mergeAddresses(j.addresses, members)
	if !slices.Contains(members, j.config.Address) {
		return nil, errNotMember
	}
	return received, nil
}

// reachFloor computes the floor, extends the log to its position and returns its term.
func (j *joiner) reachFloor(ctx context.Context, active configurations, firstReports reports) (uint64, error) {
	// One round is not enough: an entry can move to a member that has replied from one that then loses its disk.
	received := j.requestReports(ctx, active.listMembers(), 0, queryTimeout, nil)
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
		outcome := j.readWitnesses(ctx, active, 0)
		if j.isSuperseded.Load() {
			return 0, errSuperseded
		}
		if !outcome.hasMajority && (!hasAllVoters || j.mustConsultWitnesses()) {
			return 0, newRetryableError("most witnesses are unreachable, and so is a coordinator or the leader")
		}
		floor.raise(outcome.term, outcome.position)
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
		return address == j.config.Address || holdsForAll(rounds, func(received reports) bool { return received[address].GetLast().GetIndex() > 0 })
	}
	missing := slices.DeleteFunc(active.listMembers(), hasLog)
	if !active.holdsForVoterMajorities(hasLog) {
		return newRetryableError("there is no majority while the coordinators %q are unreachable or empty", missing)
	}
	if !holdsForAll(active, func(configuration *consensuspb.Configuration) bool { return len(configuration.Witnesses) > 0 }) {
		return newRetryableError("the coordinators %q are unreachable or empty, and the cluster has no witnesses", missing)
	}
	return nil
}

// fenceTerms ends all terms below term, so that a leader which did not report cannot commit with an acknowledgment
// that this node has forgotten. It then extends the log by whatever committed before the fence.
func (j *joiner) fenceTerms(ctx context.Context, active configurations, term uint64) error {
	outcome := j.readWitnesses(ctx, active, term)
	if !outcome.hasMajority {
		return newRetryableError("most witnesses did not record term %d", term)
	}
	// The members are fenced too, because the leader may have moved on to other witnesses.
	received, ok := j.raiseMemberTerms(ctx, active.listMembers(), term, active.holdsForVoterMajorities)
	if !ok {
		return newRetryableError("most coordinators did not record term %d", term)
	}
	floor := floor{position: outcome.position}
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
		return newRetryableError("the configuration has changed")
	}
	return err
}
