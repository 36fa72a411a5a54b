package repair

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
)

// No leader lasts for a whole cycle. The volume lacks every 2,000th replica, and answers slowly, so each election
// interrupts some checks.
func TestAuditFinishesAcrossElectionsAndMarksEveryLoss(t *testing.T) {
	runWithSlowStore(t, func(t *testing.T, s *slowStore) {
		s.applyCommands(newRegistration(1, true))
		var checkedCount atomic.Uint64
		newManager := s.serveChecks(func(request *protocol.CheckReplicasRequest) (missingIDs []protocol.TransactionID,
			_ error) {
			time.Sleep(100 * time.Millisecond)
			checkedCount.Add(uint64(len(request.TransactionIds)))
			for _, id := range request.TransactionIds {
				if _, sequence := protocol.SplitTransactionID(id); sequence%2000 == 0 {
					missingIDs = append(missingIDs, id)
				}
			}
			return missingIDs, nil
		})
		termCount := 0
		for ; s.GetVolume(1).NeedsAudit; termCount++ {
			require.Less(t, termCount, 8)
			ctx, cancel := context.WithTimeout(t.Context(), s.scanDuration*6/10)
			newManager().Run(ctx)
			cancel()
			t.Logf("term %d of %v ended at %v with %v",
				termCount, s.scanDuration*6/10, time.Now(), s.GetScanProgress(protocol.Scan_SCAN_CHECKS))
		}
		require.Greater(t, termCount, 1)
		require.Equal(t, s.GetReplicaCount(1)/2000, s.GetDamagedCount(1))
		require.Less(t, checkedCount.Load(), s.GetReplicaCount(1)*3/2)
	})
}

func TestChunksWithoutASourceAreNotMarkedAndTheirScansBackOff(t *testing.T) {
	runWithSlowStore(t, func(t *testing.T, s *slowStore) {
		s.fs.SetInjector(nil)
		loss := &protocol.SetVolumeState{VolumeId: 1, State: protocol.VolumeState_VOLUME_LOST}
		s.applyCommands(&protocol.Command{Operation: &protocol.Command_SetVolumeState{SetVolumeState: loss}})
		replacement := newRegistration(4, false)
		replacement.GetRegisterVolume().Address = s.GetVolume(1).Address
		s.applyCommands(replacement)
		c := &copier{Manager: s.newManager(s.newTracker(), nil)}
		require.Equal(t, s.GetReplicaCount(1), c.findLostWork().backlog)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		job, passCount := c.newEvacuationJob(lostReason, c.findLostWork), 0
		runPass := job.runPass
		job.runPass = func(ctx context.Context, getWork func() *copyWork) bool {
			passCount++
			return runPass(ctx, getWork)
		}
		// This job always has work and makes progress, as a long drain does.
		progressCount := 0
		lessUrgent := &copyJob{
			findWork: func() copyWork { return copyWork{backlog: 1} },
			runPass: func(context.Context, func() *copyWork) bool {
				progressCount++
				return true
			},
		}
		c.runCopyJobs(ctx, []*copyJob{job, lessUrgent})
		require.Equal(t, 4, passCount, "the pauses are 1, 2, 4 and 8 s")
		require.GreaterOrEqual(t, progressCount, int(10*time.Second/pollInterval)-1, "it must run in every round")

		ctx, cancel = context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		passCounts := map[int]int{}
		c.copyUntilSettingsChange(ctx, func(c *copier) []*copyJob {
			jobs := c.listCopyJobs()
			for index, job := range jobs {
				runPass := job.runPass
				job.runPass = func(ctx context.Context, getWork func() *copyWork) bool {
					passCounts[index]++
					return runPass(ctx, getWork)
				}
			}
			return jobs
		})
		require.NotEmpty(t, passCounts)
		for index, count := range passCounts {
			require.Equal(t, 4, count, "passes of job %d", index)
		}
		require.Zero(t, s.CountDamaged())
		require.Equal(t, s.GetReplicaCount(1), c.findLostWork().backlog)
	})
}
