package operations

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

const unreportedChunksFailure = "the new leader does not report the chunks"

func TestChunksLeaveMaintenanceAfterALeaderRestart(t *testing.T) {
	checkMaintenanceAcrossElection(t, 1, protocol.ClusterVersion2)
}

func TestChunksLeaveMaintenanceAfterAFailover(t *testing.T) {
	for _, version := range harness.ServingVersions {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) { checkMaintenanceAcrossElection(t, 3, version) })
	}
}

func TestNewLeaderReportsCopiesIntoMaintenanceThatEndedJustBeforeTheFailover(t *testing.T) {
	config := harness.ConfigureEarlyLoss(4)
	config.CoordinatorCount = 3
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		f.PutKeysOnFirstVolumes(1, 100)
		setMaintenance(f, time.Hour)
		leader, err := f.Cluster.FindLeader(t.Context())
		require.NoError(t, err)
		f.Cluster.Volumes[2].Kill()
		for deadline := time.Now().Add(time.Minute); ; time.Sleep(5 * time.Millisecond) {
			require.True(t, time.Now().Before(deadline), "the chunk was not copied")
			status, err := f.Admin.GetLeaderStatus(t.Context())
			require.NoError(t, err)
			if status.Repair.CopiedCount > 0 {
				break
			}
		}
		leader.Kill()
		time.Sleep(20 * time.Second)
		require.Contains(t, f.DescribeProblems(), "only on volumes in maintenance", unreportedChunksFailure)
	})
}

// checkMaintenanceAcrossElection kills the leader after repair has copied into maintenance, and before the lost volume
// outside maintenance returns.
func checkMaintenanceAcrossElection(t *testing.T, coordinatorCount int, version protocol.ClusterVersion) {
	config := harness.ConfigureEarlyLoss(4)
	config.CoordinatorCount, config.InitialVersion = coordinatorCount, &version
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		const problem = "up to 5 chunks only on volumes in maintenance"
		keys, outside := f.PutKeysOnFirstVolumes(5, 100), f.Cluster.Volumes[2]
		setMaintenance(f, time.Hour)
		outside.Kill()
		time.Sleep(time.Minute)
		require.Contains(t, f.DescribeProblems(), problem)

		leader, err := f.Cluster.FindLeader(t.Context())
		require.NoError(t, err)
		leader.Kill()
		time.Sleep(5 * time.Second)
		leader.Start()
		time.Sleep(time.Minute)
		require.Contains(t, f.DescribeProblems(), problem, unreportedChunksFailure)

		outside.Start()
		time.Sleep(time.Minute)
		require.Zero(t, f.GetReport().Repair.MaintenanceOnlyCount)
		harness.KillNodes(listMaintainedVolumes(f))
		require.Zero(t, f.CountUnreadableKeys(keys))
	})
}
