package liveness

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/knownbug"
)

// saturatedDisk runs one sync after another. Their durations are exponentially distributed with a mean of 100 ms.
type saturatedDisk struct {
	currentSyncEnd, nextSyncEnd time.Duration
}

// getVoteLatency returns the time from arrivalTime until the end of the first sync that begins after it.
func (d *saturatedDisk) getVoteLatency(random *rand.Rand, arrivalTime time.Duration) time.Duration {
	for d.currentSyncEnd <= arrivalTime {
		d.currentSyncEnd = d.nextSyncEnd
		d.nextSyncEnd += time.Duration(random.ExpFloat64() * float64(100*time.Millisecond))
	}
	return d.nextSyncEnd - arrivalTime
}

func TestNoVolumeIsSlowAmongEquallySaturatedDisks(t *testing.T) {
	const failure = "a volume with the common latency distribution is slow"
	knownbug.ExpectFailure(t, knownbug.Bug{Title: "Healthy nodes are marked slow under load", Failure: failure})
	runWithVotes(t, 0, func(t *testing.T, source voteSource) {
		random, disks := rand.New(rand.NewPCG(1, 1)), make([]saturatedDisk, 9)
		for elapsed := time.Duration(0); elapsed < 10*time.Minute; elapsed += tickInterval {
			var votes protocol.VoteLatencies
			for arrivalTime := elapsed; arrivalTime < elapsed+tickInterval; arrivalTime += 2 * time.Millisecond {
				indexes, micros := random.Perm(len(disks))[:protocol.ReplicaCount], []uint32{}
				for _, index := range indexes {
					micros = append(micros, uint32(disks[index].getVoteLatency(random, arrivalTime).Microseconds()))
				}
				sorted := slices.Sorted(slices.Values(micros))
				if sorted[1] > 4*sorted[0]+10_000 {
					continue // Clients omit a transaction whose second vote is far behind the first.
				}
				votes.Micros = append(votes.Micros, micros...)
				for _, index := range indexes {
					votes.VolumeIds = append(votes.VolumeIds, protocol.VolumeID(index+1))
					votes.SecondVoteMicros = append(votes.SecondVoteMicros, sorted[1])
				}
			}
			source.tracker.RecordVotes(&votes)
			for id := protocol.VolumeID(1); int(id) <= len(disks); id++ {
				source.tracker.RecordHeartbeat(&protocol.Heartbeat{VolumeId: id, Epoch: 1}, nil)
				require.Empty(t, source.tracker.GetSnapshot().GetVolume(id).SlowReason, "%s after %v", failure, elapsed)
			}
			time.Sleep(tickInterval)
			source.tracker.advanceTime()
		}
	})
}

func TestNoCoordinatorIsSlowAmongEquallySaturatedDisks(t *testing.T) {
	const failure = "a coordinator with the common latency distribution is slow"
	knownbug.ExpectFailure(t, knownbug.Bug{Title: "Healthy nodes are marked slow under load", Failure: failure})
	var detector SlowCoordinatorDetector
	random, voters := rand.New(rand.NewPCG(1, 1)), []string{"a", "b", "c"}
	for range time.Hour / LatencyInterval {
		reports := map[string]*protocol.CoordinatorLatency{}
		for _, address := range voters {
			reports[address] = &protocol.CoordinatorLatency{LogWriteMicros: int64(random.ExpFloat64() * 200_000)}
		}
		require.Empty(t, detector.EvaluateReports(reports, voters, "a").SlowAddresses, failure)
	}
}

func TestLastingSymptomIsSlowAmongSaturatedDisks(t *testing.T) {
	var detector SlowCoordinatorDetector
	var verdict *CoordinatorVerdict
	reports := map[string]*protocol.CoordinatorLatency{
		"a": {LogWriteMicros: 2_000_000}, "b": {LogWriteMicros: 500_000}, "c": {LogWriteMicros: 400_000},
	}
	for range slowEvidenceDuration / LatencyInterval {
		verdict = detector.EvaluateReports(reports, []string{"a", "b", "c"}, "a")
	}
	require.Equal(t, []string{"a"}, verdict.SlowAddresses)
	require.Equal(t, "c", verdict.Successor)
}
