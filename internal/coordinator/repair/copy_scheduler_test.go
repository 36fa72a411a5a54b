package repair

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/coordinator/liveness"
)

// The urgent job has a chunk whose sources are down. The other job's pass takes a day, as a rebalance can.
func TestFailedUrgentJobIsRetriedDuringLongPassOfAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const scanDuration, testDuration = 10 * time.Minute, 12 * time.Hour
		var urgentPassCount int
		var otherDuration time.Duration
		findWork := func() copyWork { return copyWork{volumeIDs: volumeSet{1: true}, backlog: 1} }
		urgent := &copyJob{findWork: findWork, runPass: func(ctx context.Context, _ func() *copyWork) bool {
			urgentPassCount++
			async.Sleep(ctx, scanDuration)
			return false
		}}
		other := &copyJob{findWork: findWork, runPass: func(ctx context.Context, _ func() *copyWork) bool {
			startTime := time.Now()
			async.Sleep(ctx, 24*time.Hour)
			otherDuration += time.Since(startTime)
			return true
		}}
		manager := &Manager{config: Config{Liveness: liveness.NewTracker(slog.New(slog.DiscardHandler), time.Minute)}}
		ctx, cancel := context.WithTimeout(t.Context(), testDuration)
		defer cancel()
		manager.runCopyJobs(ctx, []*copyJob{urgent, other})
		require.GreaterOrEqual(t, urgentPassCount, 3)
		require.Greater(t, otherDuration, testDuration*9/10)
	})
}

func TestUrgentJobRunsFirstIfAVolumeIsLostDuringARound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var work copyWork
		// The volume is lost directly after the first call.
		findWork := func() copyWork {
			defer func() { work = copyWork{volumeIDs: volumeSet{1: true}, backlog: 1} }()
			return work
		}
		var reasons []string
		newJob := func(reason string) *copyJob {
			return &copyJob{findWork: findWork, runPass: func(context.Context, func() *copyWork) bool {
				reasons = append(reasons, reason)
				return false
			}}
		}
		manager := &Manager{config: Config{Liveness: liveness.NewTracker(slog.New(slog.DiscardHandler), time.Minute)}}
		ctx, cancel := context.WithTimeout(t.Context(), 3*pollInterval)
		defer cancel()
		manager.runCopyJobs(ctx, []*copyJob{newJob(secondCopyReason), newJob(lostReason)})
		require.Equal(t, []string{secondCopyReason, lostReason}, reasons)
	})
}
