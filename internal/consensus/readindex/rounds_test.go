package readindex

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
	"github.com/zalvora/zalstore/internal/quorum"
)

func newTestRounds(appliedIndex uint64) *Rounds {
	durations := prometheus.NewHistogram(prometheus.HistogramOpts{})
	config := Config{RoundSeconds: durations, WaitSeconds: durations}
	config.GetMark = func() *consensuspb.AppliedMark { return nil }
	return NewService(config).NewRounds(appliedIndex, nil)
}

func TestReadIndexNeedsAMajorityOfVotersInTheLeadersTerm(t *testing.T) {
	type states = []*consensuspb.MemberState
	voterIDs := []uint64{1, 2, 3, 4, 5}
	leader := &consensuspb.MemberState{MemberId: 1, Term: 7, CommitIndex: 100, VoterIds: voterIDs}
	successor := &consensuspb.MemberState{MemberId: 5, Term: 8, CommitIndex: 200, VoterIds: voterIDs}
	for name, testCase := range map[string]struct {
		states   states
		expected uint64
	}{
		"majority":       {states{{MemberId: 2, Term: 7}, {MemberId: 3, Term: 7}, leader}, 100},
		"no leader":      {states{{MemberId: 2, Term: 7}, {MemberId: 3, Term: 7}, {MemberId: 4, Term: 7}}, 0},
		"repeated reply": {states{leader, {MemberId: 2, Term: 7}, {MemberId: 2, Term: 7}}, 0},
		"learner":        {states{leader, {MemberId: 2, Term: 7}, {MemberId: 6, Term: 7}}, 0},
		"later term":     {states{leader, {MemberId: 2, Term: 7}, {MemberId: 3, Term: 8}}, 0},
		"two leaders":    {states{leader, successor, {MemberId: 2, Term: 8}, {MemberId: 3, Term: 8}}, 200},
	} {
		require.Equal(t, testCase.expected, quorum.FindConfirmedLeader(testCase.states).GetCommitIndex(), name)
	}
}

func TestReplyConfirmsOnlyReadsThatPrecededItsRequest(t *testing.T) {
	r := newTestRounds(100)
	r.nonce = 2
	var confirmed []string
	for _, name := range []string{"first", "second", "third"} {
		r.addRound([]read{{callback: func(err error) {
			require.NoError(t, err)
			confirmed = append(confirmed, name)
		}}})
	}
	soleVoter := &consensuspb.MemberState{MemberId: 1, Term: 7, CommitIndex: 100, VoterIds: []uint64{1}}

	r.ReceiveReply(&consensuspb.ReadIndexReply{Nonce: 1, Sequence: 2, State: soleVoter})
	require.Empty(t, confirmed, "the reply answers a request from before a restart")
	r.ReceiveReply(&consensuspb.ReadIndexReply{Nonce: 2, Sequence: 2, State: soleVoter})
	require.Equal(t, []string{"first", "second"}, confirmed)
}
