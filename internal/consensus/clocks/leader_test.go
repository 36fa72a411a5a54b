package clocks

import (
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	startUnixMillis = 1_800_000_000_000
	heartbeatMillis = 50
	hourMillis      = 3_600_000
)

var followerIDs = []uint64{1, 2}

// testTerm is a leader of 3 voters whose followers answer each probe at once.
type testTerm struct {
	*Leader
	unixMillis int64
}

func newTestTerm() *testTerm {
	member := new(Member)
	member.Advance(Instant{UnixMillis: startUnixMillis})
	return &testTerm{NewLeader(member), startUnixMillis}
}

// runHeartbeats advances the leader's clocks by leaderStepMillis per heartbeat. getReading maps the true time to a
// follower's clock.
func (term *testTerm) runHeartbeats(count int, leaderStepMillis int64, ids []uint64, getReading func(int64) int64) {
	for range count {
		now := term.member.now
		term.member.Advance(Instant{now.UnixMillis + leaderStepMillis, now.MonotonicMillis + leaderStepMillis})
		term.unixMillis += heartbeatMillis
		for _, id := range ids {
			term.AddReading(id, term.NewProbe(), Reading{UnixMillis: getReading(term.unixMillis)})
			term.AdvanceElapsed(followerIDs)
		}
	}
}

func newOffsetClock(offsetMillis int64) func(int64) int64 {
	return func(unixMillis int64) int64 { return unixMillis + offsetMillis }
}

func TestElapsedTimeFollowsTheMajoritysRate(t *testing.T) {
	for _, leaderStepMillis := range []int64{heartbeatMillis, 10 * heartbeatMillis, hourMillis} {
		term := newTestTerm()
		term.runHeartbeats(1200, leaderStepMillis, followerIDs, newOffsetClock(0))
		require.GreaterOrEqual(t, term.elapsed.Millis, int64(60_000))
		require.LessOrEqual(t, term.elapsed.Millis, 60_000+maxUnconfirmedMillis)
	}
}

func TestElapsedTimeContinuesAfterTheOnlyFollowersClockIsSetBack(t *testing.T) {
	term := newTestTerm()
	term.runHeartbeats(600, heartbeatMillis, followerIDs[:1], newOffsetClock(0))
	term.runHeartbeats(600, heartbeatMillis, followerIDs[:1], newOffsetClock(-hourMillis))
	require.EqualValues(t, 60_000, term.elapsed.Millis)
}

func TestDelayedReadingIsNeitherBehindNorRecent(t *testing.T) {
	for delayMillis, isExpectedToCount := range map[int64]bool{3000: true, 30_000: false} {
		term := newTestTerm()
		probe := term.NewProbe()
		term.runHeartbeats(int(delayMillis/heartbeatMillis), heartbeatMillis, nil, nil)
		for _, id := range followerIDs {
			term.AddReading(id, probe, Reading{UnixMillis: startUnixMillis})
		}
		verdict, ok := term.Evaluate(followerIDs)
		if require.Equal(t, isExpectedToCount, ok); ok {
			require.Equal(t, term.unixMillis, verdict.DateUnixMillis)
			require.EqualValues(t, startUnixMillis, verdict.ConfirmedUnixMillis)
		}
	}
}

func TestContradictoryReferencesSupportNoTime(t *testing.T) {
	early, late := newPoint(startUnixMillis), newPoint(startUnixMillis+hourMillis)
	for name, estimates := range map[string][]estimate{
		"each supports itself":    {{early, new(int64(0))}, {late, new(int64(0))}},
		"each supports the other": {{early, new(int64(hourMillis))}, {late, new(int64(-hourMillis))}},
		"one has no reference":    {{early, new(int64(0))}, {late, nil}},
	} {
		_, ok := findSupportedTime(estimates, 2, toleranceMillis)
		require.False(t, ok, name)
	}
}
