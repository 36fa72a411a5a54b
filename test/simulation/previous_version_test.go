package simulation

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/consensus"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/longtest"
)

func (s settings) getVersionLimits() (limits consensus.VersionLimits) {
	if s.IsAtPreviousVersion {
		limits.Initial = new(protocol.SupportedClusterVersion - 1)
	}
	return limits
}

func (f *fault) raiseVersion() {
	f.logStart()
	f.repeatCommand("raise the cluster version", func(ctx context.Context) error {
		return f.admin.RaiseClusterVersion(ctx, protocol.SupportedClusterVersion)
	})
}

// An upgraded cluster serves at the previous version until its raise. The scenarios are those of TestRandomFaults, and
// 1 in 3 raises the version in the second half of its last round.
func TestRandomFaultsAtThePreviousVersion(t *testing.T) {
	longtest.SkipIfShort(t)
	kind := faultKind{name: "raise", inject: (*fault).raiseVersion}
	runSeeds(t, (*seedCount+7)/8, func(t *testing.T, seed uint64) map[string]int {
		generated := generateScenario(seed)
		generated.IsAtPreviousVersion = true
		if r := &generated.rounds[len(generated.rounds)-1]; seed%3 == 1 {
			r.faults = append(r.faults, scheduledFault{kind, r.duration / 2, r.duration / 2, seed})
		}
		return runScenario(t, generated)
	}, func(finishedCount int, eventCounts map[string]int) {
		if finishedCount >= 3 {
			require.Positive(t, eventCounts[formatFaultEvent(kind.name)])
		}
	})
}
