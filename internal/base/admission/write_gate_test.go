package admission

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// gateFixture is a controller with heldWriteCount writes that began while the leader was silent.
type gateFixture struct {
	controller                          *Controller
	areWritesStalled, hasRecentFailover atomic.Bool
	// running receives each write that has passed the gate.
	running chan Activity
}

const heldWriteCount = 500

func runWithSilentLeader(t *testing.T, test func(*testing.T, *gateFixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &gateFixture{running: make(chan Activity, heldWriteCount)}
		f.controller = NewController(Signals{
			AreWritesStalled: f.areWritesStalled.Load, HasRecentFailover: f.hasRecentFailover.Load,
		})
		f.areWritesStalled.Store(true)
		var writers sync.WaitGroup
		defer writers.Wait()
		for range heldWriteCount {
			writers.Go(func() { f.running <- f.controller.StartActivity(t.Context(), Write) })
		}
		synctest.Wait()
		require.Len(t, f.running, countSlack)
		test(t, f)
	})
}

// endWrites returns the number of writes that run afterwards.
func (f *gateFixture) endWrites(count int) int {
	for range count {
		(<-f.running).End(true)
		synctest.Wait()
	}
	return len(f.running)
}

func TestWritesResumeFasterOnlyWhileReadsAreNotDelayed(t *testing.T) {
	runWithSilentLeader(t, func(t *testing.T, f *gateFixture) {
		f.areWritesStalled.Store(false)
		f.hasRecentFailover.Store(true)
		require.Equal(t, countSlack+25, f.endWrites(100))
		for range 2 * countSlack {
			f.controller.StartActivity(t.Context(), Read)
		}
		require.Equal(t, countSlack, f.endWrites(200))
		require.Zero(t, f.endWrites(heldWriteCount-300))
		require.Zero(t, f.controller.gate.limit)
	})
}

func TestWritesResumeAtOnceIfTheSameLeaderAnswers(t *testing.T) {
	runWithSilentLeader(t, func(t *testing.T, f *gateFixture) {
		f.areWritesStalled.Store(false)
		require.Equal(t, heldWriteCount-1, f.endWrites(1))
	})
}

func TestGateHoldsNoWriteBeyondItsTimeout(t *testing.T) {
	runWithSilentLeader(t, func(t *testing.T, f *gateFixture) {
		time.Sleep(maxHoldTime)
		synctest.Wait()
		require.Zero(t, f.endWrites(heldWriteCount))
		require.Zero(t, f.controller.gate.runningCount)
	})
}
