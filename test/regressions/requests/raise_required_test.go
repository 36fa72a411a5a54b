package requests

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/coordinator"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

// runBeforeRaise passes test a cluster of 6 volumes at version 0 that refuses clients, and the keys that it stores.
func runBeforeRaise(t *testing.T, test func(t *testing.T, f *harness.Fixture, keys []string)) {
	config, isUpgraded := harness.Version0Config, false
	config.ConfigureCoordinator = func(config *coordinator.Config) { config.ServesBeforeRaise = !isUpgraded }
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		keys := f.PutKeysOnFirstVolumes(5, 1000)
		harness.KillNodes(f.Cluster.Coordinators)
		isUpgraded = true
		harness.StartNodes(f.Cluster.Coordinators)
		time.Sleep(10 * time.Second)
		_, err := f.ReadKey(keys[0])
		require.ErrorIs(t, err, client.ErrRaiseRequired)
		test(t, f, keys)
	})
}

func finishUpgrade(f *harness.Fixture) error {
	report, err := f.Admin.GetVersionReport(f.T.Context())
	require.NoError(f.T, err)
	version, err := report.SelectTargetVersion()
	require.NoError(f.T, err)
	return f.Admin.FinishUpgrade(f.T.Context(), report, version, filepath.Join(f.T.TempDir(), "root.key"))
}

func TestRaiseEnablesGetsWhileTooFewVolumesRunForARootKey(t *testing.T) {
	runBeforeRaise(t, func(t *testing.T, f *harness.Fixture, keys []string) {
		harness.KillNodes(f.Cluster.Volumes[3:])
		time.Sleep(10 * time.Second)
		require.ErrorContains(t, finishUpgrade(f), "only 3 of 6 volumes have registered")
		require.Zero(t, f.CountUnreadableKeys(keys))
		require.ErrorIs(t, f.TryPut("new"), client.ErrRaiseRequired)
		require.Contains(t, f.DescribeProblems(), "puts are refused: the cluster has no root key")

		harness.StartNodes(f.Cluster.Volumes[3:])
		time.Sleep(10 * time.Second)
		require.NoError(t, finishUpgrade(f))
		require.NoError(t, f.TryPut("new"))
	})
}

// Apply checks no failure domain at version 0 (R21).
func TestRepairCopiesOnlyAfterTheRaise(t *testing.T) {
	runBeforeRaise(t, func(t *testing.T, f *harness.Fixture, keys []string) {
		f.Cluster.Volumes[0].Kill()
		time.Sleep(protocol.DefaultVolumeLostTimeout + time.Minute)
		require.Zero(t, f.GetReport().Repair.CopiedCount)

		require.NoError(t, finishUpgrade(f))
		time.Sleep(time.Minute)
		harness.KillNodes(f.Cluster.Volumes[1:3])
		require.Zero(t, f.CountUnreadableKeys(keys))
	})
}
