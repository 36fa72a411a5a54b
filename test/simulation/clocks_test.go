package simulation

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
	"github.com/zalvora/zalstore/internal/testutil/longtest"
)

const (
	clockJumpInterval = 2 * time.Second
	// maxLogTimePerJump is what R27 lets one jump add to log time.
	maxLogTimePerJump = 2 * protocol.CheckQuorumTimeout
)

// offsetClock is the bubble's clock plus an offset.
type offsetClock struct {
	offset atomic.Int64
}

func (c *offsetClock) getTime() time.Time {
	return time.Now().Add(time.Duration(c.offset.Load()))
}

// jumpClock moves the wall clock of the leader or of a follower until the fault ends. A jump forward also moves the
// monotonic clock, for good.
func (f *fault) jumpClock() {
	target := f.drawCoordinator()
	step := drawLogUniform(f.random, 5*time.Second, 1000*time.Hour)
	step = drawElement(f.random, step, step, -step)
	f.logStart(target.name, step)
	target.monotonicClock.offset.Add(int64(max(step, 0)))
	target.wallClock.offset.Add(int64(step))
	<-f.ctx.Done()
	target.wallClock.offset.Add(-int64(step))
}

// checkLogTime requires that no coordinator's log time exceeds limit.
func (s *simulation) checkLogTime(limit time.Duration) error {
	for _, member := range s.listCoordinators() {
		if store := member.getStore(); store != nil {
			applied := store.GetAppliedState()
			group, err := consensuspb.DecodeGroupState(applied.Group, applied.Index)
			if err != nil {
				return err
			}
			if group.LogTime > limit.Milliseconds() {
				return fmt.Errorf("log time of %s is %d ms, expected at most %v", member.name, group.LogTime, limit)
			}
		}
	}
	return nil
}

// The scenarios are those of TestRandomFaults that have lifecycle rules, with one wrong clock at a time.
func TestClockJumpsDuringRandomFaults(t *testing.T) {
	longtest.SkipIfShort(t)
	kind := faultKind{name: "clock jump", inject: (*fault).jumpClock}
	runSeeds(t, (*seedCount+15)/16, func(t *testing.T, seed uint64) map[string]int {
		generated, jumpAllowance := generateScenario(3*seed), time.Duration(0)
		generated.CoordinatorCount = max(generated.CoordinatorCount, 3)
		for index := range generated.rounds {
			r := &generated.rounds[index]
			for offset := time.Duration(0); offset+clockJumpInterval < r.duration; offset += 2 * clockJumpInterval {
				r.faults = append(r.faults, scheduledFault{kind, offset, clockJumpInterval, generated.random.Uint64()})
				jumpAllowance += maxLogTimePerJump
			}
		}
		return runSimulation(t, generated, generated.settings, generated.random, func(s *simulation) error {
			startTime := time.Now()
			if err := s.runRounds(generated.rounds, generated.random); err != nil {
				return err
			}
			require.True(t, s.hasExpiryRules)
			return s.checkLogTime(time.Since(startTime) + jumpAllowance)
		})
	}, func(_ int, eventCounts map[string]int) {
		require.Positive(t, eventCounts[formatFaultEvent(kind.name)])
	})
}
