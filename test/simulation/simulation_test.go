package simulation

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/zalvora/zalstore/internal/testutil/longtest"
)

// minCoverageSeedCount is the number of seeds from which a run must include every fault and every required event.
const minCoverageSeedCount = 100

var (
	firstSeed  = flag.Uint64("first-seed", 1, "first seed of TestRandomFaults and TestFileDamage")
	seedCount  = flag.Uint64("seed-count", minCoverageSeedCount, "number of seeds of TestRandomFaults")
	printsLogs = flag.Bool("print-logs", false, "print the scenario and the log of passing seeds too")
)

// requiredEvents are log messages, counter metrics and request outcomes that show that a mechanism has run.
var requiredEvents = []string{
	"audit finished",
	"changed the witnesses",
	"client crashed",
	"compared digests",
	"copying a checkpoint",
	"crashing before a disk operation",
	"declaring volume lost",
	"exited after a disk error",
	"finished: drain and remove a volume",
	"finished: remove a coordinator",
	"finished: transfer leadership",
	"moved replicas",
	"noncurrent versions after a round",
	"polled the votes of in-doubt transactions",
	"replica is damaged",
	leaderlessRoundsEvent,
	"zalstore_volume_compacted_bytes_total",
	"abort: ok", "abort: refused", "complete: ok", "complete: refused", "complete: unknown",
	"s3 get: ok", "s3 put: ok", "s3 put: unknown", "s3 delete: ok",
	"get-version: ok", "delete-version: ok", "s3 get-version: ok", "s3 list-versions: ok", "tag: ok", "watch: ok",
	"put: ok", "put: precondition-failed", "put: refused", "put: unknown",
}

func TestRandomFaults(t *testing.T) {
	longtest.SkipIfShort(t)
	runSeeds(t, *seedCount, func(t *testing.T, seed uint64) map[string]int {
		return runScenario(t, generateScenario(seed))
	}, func(finishedCount int, eventCounts map[string]int) {
		if finishedCount >= minCoverageSeedCount {
			assertCoverage(t, eventCounts)
		}
	})
}

// runSeeds calls runSeed in parallel subtests, and then checkTotals with the sums of their event counts.
func runSeeds(
	t *testing.T, count uint64, runSeed func(*testing.T, uint64) map[string]int, checkTotals func(int, map[string]int),
) {
	var mutex sync.Mutex
	totals, finishedCount := map[string]int{}, 0
	for seed := *firstSeed; seed < *firstSeed+count; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			eventCounts := runSeed(t, seed)
			mutex.Lock()
			defer mutex.Unlock()
			finishedCount++
			for name, count := range eventCounts {
				totals[name] += count
			}
		})
	}
	t.Cleanup(func() {
		for _, name := range slices.Sorted(maps.Keys(totals)) {
			t.Logf("event count: %d %s", totals[name], name)
		}
		checkTotals(finishedCount, totals)
	})
}

func assertCoverage(t *testing.T, eventCounts map[string]int) {
	names := slices.Clone(requiredEvents)
	for _, kind := range faultKinds {
		names = append(names, formatFaultEvent(kind.name))
	}
	for _, name := range names {
		assert.Positive(t, eventCounts[name], "no seed caused the event %q", name)
	}
}
