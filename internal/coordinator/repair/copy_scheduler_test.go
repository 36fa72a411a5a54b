package repair

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/coordinator/liveness"
	"github.com/zalvora/zalstore/internal/metadata"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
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

func TestNoPassBeginsUnderOutdatedSettings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, err := metadata.Open(metadata.Options{FS: disktest.New(), Directory: "/metadata", CacheBytes: 1})
		require.NoError(t, err)
		defer store.Close()
		node := &slowStore{Store: store, t: t, applyLock: make(chan struct{}, 1), logger: slog.New(slog.DiscardHandler)}
		// The rate changes and the work appears between two polls of the settings.
		changeRate := sync.OnceFunc(func() {
			time.Sleep(pollInterval / 2)
			node.applyCommands(&protocol.Command{Operation: &protocol.Command_SetRepairSettings{
				SetRepairSettings: &protocol.RepairSettings{VolumeBytesPerSecond: MinVolumeBytesPerSecond},
			}})
		})
		passCount := 0
		job := &copyJob{
			findWork: func() copyWork {
				changeRate()
				return copyWork{volumeIDs: volumeSet{1: true}, backlog: 1}
			},
			runPass: func(context.Context, func() *copyWork) bool {
				passCount++
				return false
			},
		}
		manager := &Manager{config: Config{Store: store, Liveness: node.newTracker()}}
		manager.copyUntilSettingsChange(t.Context(), func(*copier) []*copyJob { return []*copyJob{job} })
		require.Zero(t, passCount)
	})
}
