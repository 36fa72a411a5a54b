package retry

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/rpc"
)

const pausedLatency = time.Hour

var errInjected = errors.New("injected failure")

type fakeNode struct {
	latency, probeLatency time.Duration
	err                   error
	callCount             atomic.Int64
}

// runAfter avoids timers that are due at once: in a bubble, Go 1.26 runs them on the calling thread with a race
// detector context that the whole bubble shares, and concurrent ones crash the process.
func runAfter(delay time.Duration, action func()) {
	if delay == 0 {
		action()
	} else {
		time.AfterFunc(delay, action)
	}
}

func newFakeCall(nodes ...*fakeNode) *HedgedCall[int] {
	call := &HedgedCall[int]{
		Timeout: 10 * time.Second,
		Start: func(index int, callback func(int, *buffer.Buffer, error)) rpc.Call {
			nodes[index].callCount.Add(1)
			runAfter(nodes[index].latency, func() { callback(index, nil, nodes[index].err) })
			return rpc.Call{}
		},
		Verify: func(reply Reply[int]) error { return reply.Err },
	}
	for _, node := range nodes {
		call.Targets = append(call.Targets, NewHealth(time.Second, func(done func(error)) {
			runAfter(node.probeLatency, func() { done(nil) })
		}))
	}
	return call
}

func newPausedNode() *fakeNode {
	return &fakeNode{latency: pausedLatency, probeLatency: pausedLatency}
}

// runConcurrently returns the time until the last of callCount calls has succeeded.
func runConcurrently(t *testing.T, call *HedgedCall[int], hedger *Hedger, callCount int) time.Duration {
	startTime := time.Now()
	var calls sync.WaitGroup
	for range callCount {
		calls.Go(func() {
			if _, err := call.Run(t.Context(), hedger); err != nil {
				t.Error(err)
			}
		})
	}
	calls.Wait()
	return time.Since(startTime)
}

func TestFailedTargetIsSkippedWithoutDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		unused := &fakeNode{}
		require.Zero(t, runConcurrently(t, newFakeCall(&fakeNode{err: errInjected}, &fakeNode{}, unused), &Hedger{}, 1))
		require.Zero(t, unused.callCount.Load())
	})
}

func TestCallEndsWithoutAnAcceptedReply(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, err := newFakeCall(&fakeNode{err: errInjected}, &fakeNode{err: errInjected}).Run(t.Context(), &Hedger{})
		require.ErrorIs(t, err, errInjected)

		_, err = newFakeCall(newPausedNode()).Run(t.Context(), &Hedger{})
		require.ErrorContains(t, err, "no reply within 10s")

		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err = newFakeCall(newPausedNode()).Run(ctx, &Hedger{})
		require.ErrorIs(t, err, context.DeadlineExceeded)
	})
}

func TestPausedTargetsAreHedgedBeyondTheBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		call := newFakeCall(newPausedNode(), newPausedNode(), &fakeNode{latency: time.Millisecond})
		require.Less(t, runConcurrently(t, call, &Hedger{}, 10*maxRetryBurst), 300*time.Millisecond)
	})
}

func TestBudgetBoundsHedgesWhenAllTargetsAreSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callCount = 1000
		var hedger Hedger
		runConcurrently(t, newFakeCall(&fakeNode{latency: time.Second}, &fakeNode{latency: time.Second}), &hedger,
			callCount)
		require.LessOrEqual(t, hedger.CountHedges(), uint64(maxRetryBurst+callCount/tokensPerRetry))
	})
}

func TestSuspicionLastsUntilAProbeSucceeds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var hedger Hedger
		recovering := &fakeNode{latency: time.Minute, probeLatency: time.Minute}
		call := newFakeCall(recovering, &fakeNode{})
		for range 10 {
			runConcurrently(t, call, &hedger, 1)
			time.Sleep(time.Second)
		}
		require.EqualValues(t, 1, recovering.callCount.Load())
		time.Sleep(time.Minute)
		runConcurrently(t, call, &hedger, 1)
		require.EqualValues(t, 2, recovering.callCount.Load())
	})
}

func TestFailedTargetIsRepeatedWhileAnotherIsPaused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const outageDuration = 300 * time.Millisecond
		call, startTime := newFakeCall(&fakeNode{}, newPausedNode()), time.Now()
		call.Verify = func(Reply[int]) error {
			if time.Since(startTime) < outageDuration {
				return errInjected
			}
			return nil
		}
		require.Less(t, runConcurrently(t, call, &Hedger{}, 1), outageDuration+2*repeatInterval)
	})
}

func TestLateReplyNeverAnswersAnotherCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var hedger Hedger
		for range 20 {
			runConcurrently(t, newFakeCall(&fakeNode{latency: time.Second}, &fakeNode{}), &hedger, 1)
			require.Equal(t, 2*time.Second,
				runConcurrently(t, newFakeCall(&fakeNode{latency: 2 * time.Second}), &hedger, 1))
		}
	})
}

func TestHedgeDelayCountsFromTheReleaseOfAHeldAttempt(t *testing.T) {
	for _, holdTime := range []time.Duration{0, minHedgeDelay / 2, 2*minHedgeDelay + 1} {
		synctest.Test(t, func(t *testing.T) {
			call, releaseTime := newFakeCall(newPausedNode(), &fakeNode{}), time.Now().Add(holdTime)
			call.GetSendTime = func() time.Time { return time.Now().Add(min(time.Until(releaseTime), 0)) }
			require.Equal(t, holdTime+minHedgeDelay, runConcurrently(t, call, &Hedger{}, 1))
		})
	}
}
