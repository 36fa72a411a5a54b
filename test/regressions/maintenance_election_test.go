package regressions

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/knownbug"
)

const unreportedChunksFailure = "the new leader does not report the chunks"

func TestChunksLeaveMaintenanceAfterALeaderRestart(t *testing.T) {
	checkMaintenanceAcrossElection(t, 1, protocol.ClusterVersion2)
}

func TestChunksLeaveMaintenanceAfterAFailover(t *testing.T) {
	checkMaintenanceAcrossElection(t, 3, protocol.ClusterVersion2)
}

func TestChunksLeaveMaintenanceAfterAFailoverAtClusterVersion1(t *testing.T) {
	knownbug.ExpectFailure(t, knownbug.Bug{
		Title: "A new leader can miss chunks that repair has left only in maintenance", Failure: unreportedChunksFailure,
	})
	checkMaintenanceAcrossElection(t, 3, protocol.ClusterVersion1)
}

func TestNewLeaderReportsCopiesIntoMaintenanceThatEndedJustBeforeTheFailover(t *testing.T) {
	config := configureEarlyLoss(4)
	config.CoordinatorCount = 3
	runWithCluster(t, config, func(t *testing.T, f *fixture) {
		f.putKeysOnFirstVolumes(1, 100)
		f.setMaintenance(time.Hour)
		leader, err := f.cluster.FindLeader(t.Context())
		require.NoError(t, err)
		f.cluster.Volumes[2].Kill()
		for deadline := time.Now().Add(time.Minute); ; time.Sleep(5 * time.Millisecond) {
			require.True(t, time.Now().Before(deadline), "the chunk was not copied")
			status, err := f.admin.GetLeaderStatus(t.Context())
			require.NoError(t, err)
			if status.Repair.CopiedCount > 0 {
				break
			}
		}
		leader.Kill()
		time.Sleep(20 * time.Second)
		require.Contains(t, f.describeProblems(), "only on volumes in maintenance", unreportedChunksFailure)
	})
}

// checkMaintenanceAcrossElection kills the leader after repair has copied into maintenance, and before the lost volume
// outside maintenance returns.
func checkMaintenanceAcrossElection(t *testing.T, coordinatorCount int, version protocol.ClusterVersion) {
	config := configureEarlyLoss(4)
	config.CoordinatorCount, config.InitialVersion = coordinatorCount, &version
	runWithCluster(t, config, func(t *testing.T, f *fixture) {
		const problem = "up to 5 chunks only on volumes in maintenance"
		keys, outside := f.putKeysOnFirstVolumes(5, 100), f.cluster.Volumes[2]
		f.setMaintenance(time.Hour)
		outside.Kill()
		time.Sleep(time.Minute)
		require.Contains(t, f.describeProblems(), problem)

		leader, err := f.cluster.FindLeader(t.Context())
		require.NoError(t, err)
		leader.Kill()
		time.Sleep(5 * time.Second)
		leader.Start()
		time.Sleep(time.Minute)
		require.Contains(t, f.describeProblems(), problem, unreportedChunksFailure)

		outside.Start()
		time.Sleep(time.Minute)
		require.Zero(t, f.getReport().Repair.MaintenanceOnlyCount)
		killNodes(f.listMaintainedVolumes())
		require.Zero(t, f.countUnreadableKeys(keys))
	})
}
