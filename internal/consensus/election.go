package consensus

import (
	"context"
	"math/rand/v2"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/zalvora/zalstore/internal/consensus/witness"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
)

const (
	// After leaderSilenceTicks without a message from the leader, a follower refuses reads and grants votes.
	leaderSilenceTicks = int(protocol.LeaderSilenceTimeout / protocol.RaftTickInterval)
	// The first follower campaigns after electionTicks, and each further one staggerTicks later. Unlike a random
	// timeout, this neither splits the vote nor doubles the worst case.
	electionTicks = int(protocol.ElectionTimeout / protocol.RaftTickInterval)
	staggerTicks  = 3
	// exitStaggerTicks applies after the leader's exit, which all followers notice at about the same time.
	exitStaggerTicks = 2
	// preVoteRetryTicks is the shortest interval between two campaigns of one member.
	preVoteRetryTicks = 6
	// Each term without a leader doubles the election timeout, up to maxElectionBackoff times, to suit slow disks.
	maxElectionBackoff = 2
	// A candidate that lacks a final entry pauses its campaigns for abstentionTicks, in which each other voter has a turn.
	abstentionTicks = 5 * (electionTicks << maxElectionBackoff)
)

// electionTimer decides when a member that is not the leader campaigns.
type electionTimer struct {
	lastLeaderID uint64
	silentTicks  int
	// remainingTicks is the time until the first member in the stagger order campaigns.
	remainingTicks      int
	leaderlessTermCount int
	hasYielded          bool
	// abstainingTicks is the remaining time in which no pre-vote is sent, also for the timer of etcd/raft.
	abstainingTicks int
	// connectionDone is closed when the connection of the leader's last message ends. It may be nil.
	connectionDone  <-chan struct{}
	hasLeaderExited bool
	// voteRequests holds the requests of the current Ready.
	voteRequests []*raftpb.Message
}

// newElectionTimer campaigns almost at once, which PreVote makes harmless to an existing leader.
func newElectionTimer() electionTimer {
	return electionTimer{silentTicks: leaderSilenceTicks, remainingTicks: 1}
}

func (t *electionTimer) observeLeader(leaderID uint64) {
	*t = electionTimer{lastLeaderID: leaderID, remainingTicks: electionTicks, connectionDone: t.connectionDone}
}

// observeLeaderExit leaves silentTicks as it is, so reads wait for the next leader instead of failing.
func (t *electionTimer) observeLeaderExit() {
	t.remainingTicks, t.hasLeaderExited = 1, true
}

func (t *electionTimer) observeElection() {
	t.remainingTicks = electionTicks << min(t.leaderlessTermCount, maxElectionBackoff)
	t.leaderlessTermCount++
	t.hasYielded, t.hasLeaderExited = false, false
}

// observePreVote gives the member that got this one's pre-vote time to win. It does so once per term, because that
// member may be unable to receive the reply.
func (t *electionTimer) observePreVote() {
	if !t.hasYielded {
		t.remainingTicks, t.hasYielded = max(t.remainingTicks, preVoteRetryTicks), true
	}
}

func (t *electionTimer) isLeaderSilent() bool {
	return t.silentTicks >= leaderSilenceTicks
}

func (r *raftLoop) tickElection() {
	timer := &r.election
	timer.silentTicks++
	timer.remainingTicks--
	timer.abstainingTicks--
	if timer.silentTicks == leaderSilenceTicks {
		_ = r.raft.ForgetLeader()
	}
	if timer.remainingTicks > 0 {
		return
	}
	candidates := r.configurations.getApplied().Voters
	if timer.lastLeaderID != r.id {
		candidates = removeAddress(candidates, r.addresses[timer.lastLeaderID])
	}
	rank, rankTicks, retryTicks := slices.Index(candidates, r.node.config.Address), staggerTicks, preVoteRetryTicks
	if timer.hasLeaderExited && !timer.isLeaderSilent() {
		// A follower ignores pre-votes until it has noticed the exit too.
		rankTicks, retryTicks = exitStaggerTicks, 1
	}
	if rank >= 0 && timer.remainingTicks <= -rank*rankTicks {
		timer.remainingTicks = retryTicks + rand.IntN(retryTicks)
		_ = r.raft.Campaign()
	}
}

// raiseTerm makes the Raft loop a follower in term, unless it has reached that term.
func (r *raftLoop) raiseTerm(term uint64) {
	r.step(newTermMessage(term))
}

// requestVotes sends a candidate's vote requests once its term is recorded, so that a voter which then loses its disk
// finds the term in its floor (R17).
func (r *raftLoop) requestVotes() {
	requests, active := r.election.voteRequests, r.configurations
	r.election.voteRequests = nil
	if len(requests) == 0 {
		return
	}
	term := requests[len(requests)-1].GetTerm()
	last := &consensuspb.LogPosition{Term: r.state.lastTerm, Index: r.state.lastIndex}
	startTask(r, func() witness.Outcome {
		return r.node.recordTerm(r.ctx, active, term, last)
	}, func(outcome witness.Outcome) error {
		r.raiseTerm(outcome.Term)
		switch {
		case last.IsBehind(outcome.Position):
			// Only the vote of a member that was reverted with its memory could elect this one.
			if r.leaderID == raft.None {
				r.node.config.Logger.Warn("not campaigning, because the log lacks an entry that may be committed",
					"last", last.Describe(), "required", outcome.Position.Describe())
				r.election.abstainingTicks = abstentionTicks
			}
		case outcome.IsAccepted(term):
			for _, request := range requests {
				r.sendMessage(request)
			}
		}
		return nil
	})
}

// recordTerm stores term on the witnesses or on every voter, whichever succeeds first. Either knows every final entry,
// and counts only if the candidate's log, which ends at last, is not behind the position that it reports.
func (n *Node) recordTerm(
	ctx context.Context, active configurations, term uint64, last *consensuspb.LogPosition,
) witness.Outcome {
	if !active.hasWitnesses() {
		return witness.Outcome{HasMajority: true, Term: term}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	isSufficient := func(outcome witness.Outcome) bool { return outcome.HasMajority && !last.IsBehind(outcome.Position) }
	votersDone := make(chan witness.Outcome)
	go func() {
		outcome := n.recordTermOnVoters(ctx, active, term, last)
		if isSufficient(outcome) {
			cancel()
		}
		votersDone <- outcome
	}()
	outcome := n.writeWitnesses(ctx, active, term, nil)
	if isSufficient(outcome) || outcome.Term > term {
		cancel()
	}
	if voters := <-votersDone; isSufficient(voters) || voters.HasMajority && !outcome.HasMajority && outcome.Term <= term {
		return voters
	}
	return outcome
}

// recordTermOnVoters returns an outcome in which all voters stand for the witnesses. Its position is beyond last if the
// candidate lacks an entry that one of them may have committed.
func (n *Node) recordTermOnVoters(
	ctx context.Context, active configurations, term uint64, last *consensuspb.LogPosition,
) witness.Outcome {
	received, ok := n.raiseMemberTerms(ctx, active.listMembers(), term, func(hasTerm func(address string) bool) bool {
		return active.holdsForAllVoters(n.getWaiver().extendPredicate(hasTerm))
	})
	outcome := witness.Outcome{HasMajority: ok, Term: term}
	for _, address := range active.getApplied().Voters {
		report := received[address]
		bound := &consensuspb.LogPosition{Term: min(report.GetLast().GetTerm(), last.Term), Index: report.GetCommitBound()}
		outcome.Position = consensuspb.GetLaterPosition(outcome.Position, bound)
	}
	return outcome
}
