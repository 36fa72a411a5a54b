package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/longtest"
)

const leaderlessRoundsEvent = "zalstore_client_leaderless_rounds_total"

// delayLeader makes the leader's replies late for all clients but the first, whose writes continue. It delays the log
// of one follower, which then offers old rows to rounds that end without the leader.
func (f *fault) delayLeader() {
	status, err := f.admin.GetLeaderStatus(f.ctx)
	if err != nil {
		return
	}
	var leaderName string
	var destinations []string
	for _, member := range f.listCoordinators() {
		if member.address == status.LeaderAddress {
			leaderName = member.name
		} else {
			destinations = append(destinations, member.name)
		}
	}
	destinations = []string{drawElement(f.random, destinations...)}
	for _, host := range f.workload.hosts[1:] {
		destinations = append(destinations, host.name)
	}
	f.logStart(leaderName, destinations)
	for _, name := range destinations {
		f.fabric.SetDelay(leaderName, name, drawLogUniform(f.random, 50*time.Millisecond, protocol.LeaderSilenceTimeout))
		defer f.fabric.SetDelay(leaderName, name, 0)
	}
	<-f.ctx.Done()
}

// The scenarios are those of TestRandomFaults, with more requests. Several seeds fail with faulthook.GetFromShortLog.
func TestLateLeaderDuringRandomFaults(t *testing.T) {
	longtest.SkipIfShort(t)
	const faultDuration = 2 * time.Second
	kind := faultKind{name: "late leader", inject: (*fault).delayLeader}
	runSeeds(t, (*seedCount+7)/8, func(t *testing.T, seed uint64) map[string]int {
		generated := generateScenario(seed)
		generated.CoordinatorCount, generated.ThinkTime = max(generated.CoordinatorCount, 3), generated.ThinkTime/5
		for index := range generated.rounds {
			r := &generated.rounds[index]
			for offset := time.Duration(0); offset+faultDuration < r.duration; offset += 3 * faultDuration / 2 {
				r.faults = append(r.faults, scheduledFault{kind, offset, faultDuration, generated.random.Uint64()})
			}
		}
		return runScenario(t, generated)
	}, func(_ int, eventCounts map[string]int) {
		require.Positive(t, eventCounts[leaderlessRoundsEvent])
	})
}
