package liveness

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
)

// voteSource reports 100 votes per tick for each of 9 volumes, against second votes of 10 ms.
type voteSource struct {
	tracker *Tracker
	// slowCount is the number of volumes, from volume 1 on, that have late votes.
	slowCount protocol.VolumeID
}

func runWithVotes(t *testing.T, slowCount protocol.VolumeID, test func(*testing.T, voteSource)) {
	synctest.Test(t, func(t *testing.T) {
		var volumes []*protocol.Volume
		for id := range protocol.VolumeID(9) {
			volumes = append(volumes, &protocol.Volume{VolumeId: id + 1, Epoch: 1})
		}
		source := voteSource{tracker: NewTracker(slog.New(slog.DiscardHandler), time.Hour), slowCount: slowCount}
		source.tracker.SetVolumes(volumes)
		source.sendVotes(time.Second, 0, 0)
		test(t, source)
	})
}

// sendVotes returns for how much of duration volume 1 was slow.
func (s voteSource) sendVotes(
	duration time.Duration, latePercent int, lateLatency time.Duration,
) (slowDuration time.Duration) {
	for range duration / tickInterval {
		var votes protocol.VoteLatencies
		for id := protocol.VolumeID(1); id <= 9; id++ {
			s.tracker.RecordHeartbeat(&protocol.Heartbeat{VolumeId: id, Epoch: 1}, nil)
			for index := range 100 {
				latency := 22 * time.Millisecond
				if id <= s.slowCount && index < latePercent {
					latency = lateLatency
				}
				votes.VolumeIds, votes.Micros = append(votes.VolumeIds, id), append(votes.Micros, uint32(latency.Microseconds()))
				votes.SecondVoteMicros = append(votes.SecondVoteMicros, 10_000)
			}
		}
		s.tracker.RecordVotes(&votes)
		time.Sleep(tickInterval)
		if s.tracker.advanceTime(); s.tracker.GetSnapshot().GetVolume(1).SlowReason != "" {
			slowDuration += tickInterval
		}
	}
	return slowDuration
}

func TestSlowPeriodNeedsLastingEvidenceAndDoublesUntilVotesAreTimely(t *testing.T) {
	runWithVotes(t, 1, func(t *testing.T, source voteSource) {
		const late = 23 * time.Millisecond
		require.Zero(t, source.sendVotes(slowEvidenceDuration-tickInterval, 100, late))
		for _, seconds := range []int{10, 20, 40, 60, 60} {
			expected := time.Duration(seconds) * time.Second
			require.Equal(t, tickInterval, source.sendVotes(tickInterval, 100, late))
			require.Equal(t, expected-tickInterval, source.sendVotes(expected, 0, 0))
			// A disk that has been idle completes its first operations quickly.
			require.Zero(t, source.sendVotes(tickInterval, 0, 0))
			require.Zero(t, source.sendVotes(tickInterval, 100, late))
		}
		require.Zero(t, source.sendVotes(slowEvidenceDuration+LatencyInterval, 0, 0))
		require.Zero(t, source.sendVotes(slowEvidenceDuration-LatencyInterval, 100, time.Second))
	})
}

func TestFewLongDelaysMakeAVolumeSlowUnlessMostHaveThem(t *testing.T) {
	for slowCount, isSlow := range map[protocol.VolumeID]bool{1: true, 4: true, 5: false, 9: false} {
		runWithVotes(t, slowCount, func(t *testing.T, source voteSource) {
			require.Zero(t, source.sendVotes(time.Minute, 45, 35*time.Millisecond))
			require.Equal(t, isSlow, source.sendVotes(slowEvidenceDuration, 1, 200*time.Millisecond) > 0)
		})
	}
}

func TestSlowLeaderTransfersToFastestVoterThatWasNoSlowLeader(t *testing.T) {
	var detector SlowCoordinatorDetector
	voters := []string{"a", "b", "c"}
	reports := map[string]*protocol.CoordinatorLatency{
		"a": {LogWriteMicros: 20_000}, "b": {ApplyMicros: 2000}, "c": {RoundTripMicros: 1000},
	}
	for range 2 {
		require.Empty(t, detector.EvaluateReports(reports, voters, "a").SlowAddresses)
	}
	for _, expected := range []string{"c", "b"} {
		require.Equal(t, expected, detector.EvaluateReports(reports, voters, "a").Successor)
		reports[expected].WasSlowLeader = true
	}
	verdict := detector.EvaluateReports(reports, voters, "a")
	require.Empty(t, verdict.Successor)
	require.Equal(t, []string{"a"}, verdict.SlowAddresses)
}

func TestSlowVolumeIsMarkedWithinFiveSecondsAtHighBaseLatency(t *testing.T) {
	runWithVotes(t, 0, func(t *testing.T, source voteSource) {
		for range 5 * time.Second / tickInterval {
			var votes protocol.VoteLatencies
			for id := protocol.VolumeID(1); id <= 9; id++ {
				source.tracker.RecordHeartbeat(&protocol.Heartbeat{VolumeId: id, Epoch: 1}, nil)
				votes.VolumeIds, votes.Micros = append(votes.VolumeIds, id), append(votes.Micros, 150_000)
				votes.SecondVoteMicros = append(votes.SecondVoteMicros, 150_000)
			}
			votes.Micros[0] = 700_000
			source.tracker.RecordVotes(&votes)
			time.Sleep(tickInterval)
			source.tracker.advanceTime()
		}
		require.NotEmpty(t, source.tracker.GetSnapshot().GetVolume(1).SlowReason)
	})
}
