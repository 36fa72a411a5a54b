package clocks

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// evaluateAfterLeaderStops returns the verdict of a member that succeeds a leader with a right clock. Both clocks of
// the member step by jumpMillis in between.
func evaluateAfterLeaderStops(isOldRelease bool, ownErrorMillis, followerErrorMillis, jumpMillis int64) Verdict {
	member := new(Member)
	member.Advance(Instant{UnixMillis: startUnixMillis + ownErrorMillis})
	member.Observe(followerIDs[0], Reading{UnixMillis: startUnixMillis, IsOldRelease: isOldRelease}, Correction{})
	leader := NewLeader(member)
	var verdict Verdict
	for millis := int64(0); millis <= 60_000; millis += heartbeatMillis {
		member.Advance(Instant{startUnixMillis + ownErrorMillis + jumpMillis + millis, jumpMillis + millis})
		reading := Reading{UnixMillis: startUnixMillis + followerErrorMillis + millis, IsOldRelease: isOldRelease}
		member.Observe(followerIDs[1], reading, Correction{})
		leader.AddReading(followerIDs[1], leader.NewProbe(), reading)
		leader.AdvanceElapsed(followerIDs)
		verdict, _ = leader.Evaluate(followerIDs)
	}
	return verdict
}

func TestStoppedMemberOfAnOldReleaseDecidesBetweenTwoClocks(t *testing.T) {
	for _, errorMillis := range []int64{2000, -2000, hourMillis, -hourMillis} {
		for _, verdict := range []Verdict{
			evaluateAfterLeaderStops(true, errorMillis, 0, 0), evaluateAfterLeaderStops(true, 0, errorMillis, 0),
		} {
			require.True(t, verdict.IsCertain)
			require.InDelta(t, startUnixMillis+60_000, verdict.DateUnixMillis, 1)
			require.LessOrEqual(t, verdict.ConfirmedUnixMillis, int64(startUnixMillis+60_000))
		}
	}
}

func TestStoppedMemberDecidesNothingAfterAJumpOrTheUpgrade(t *testing.T) {
	require.False(t, evaluateAfterLeaderStops(true, 0, 0, hourMillis).IsCertain)
	require.False(t, evaluateAfterLeaderStops(false, 0, hourMillis, 0).IsCertain)
}
