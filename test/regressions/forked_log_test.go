package regressions

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/coordinator"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/internal/testutil/knownbug"
)

func TestCopyFromBeforeTheFirstWitnessesRejoins(t *testing.T) {
	requireUnwitnessedCopyRejoins(t, 0, 0)
}

func TestForkWithHigherTermAndLongerLogIsReplaced(t *testing.T) {
	requireUnwitnessedCopyRejoins(t, 60, 200)
}

func TestForkWithLongerLogIsReplacedInAnIdleCluster(t *testing.T) {
	knownbug.ExpectFailure(t, knownbug.Bug{
		Title: "A coordinator on a copy from before the first witnesses can rejoin late", Failure: "has not rejoined",
	})
	requireUnwitnessedCopyRejoins(t, 60, 0)
}

// requireUnwitnessedCopyRejoins lets the old copy lead alone for forkTermCount terms before the volumes start.
func requireUnwitnessedCopyRejoins(t *testing.T, forkTermCount, laterPutCount int) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := clustertest.StartForTest(t, clustertest.Config{
			CoordinatorCount: 1, VolumeCount: 4,
			ConfigureCoordinator: func(config *coordinator.Config) { config.LogRetentionBytes = 256 },
		})
		nodes := slices.Concat(cluster.Coordinators, cluster.Volumes)
		killNodes(nodes)
		for _, node := range nodes {
			node.FS = disktest.New()
		}
		startNodes(nodes[:2])
		time.Sleep(5 * time.Second)
		f := &fixture{t: t, cluster: cluster, admin: cluster.NewOperator()}
		t.Cleanup(f.admin.Close)
		first := cluster.Coordinators[0]
		oldDisk := first.FS.(*disktest.FS).Crash(nil)
		for _, node := range nodes[2:] {
			node.Start()
			time.Sleep(2 * time.Second)
		}
		var laterAddresses []string
		for range 2 {
			address := cluster.AddCoordinator().Address
			require.NoError(t, f.addCoordinator(address))
			laterAddresses = append(laterAddresses, address)
		}
		f.store = f.connectClient("client", 0)
		require.NoError(t, f.store.CreateBucket(t.Context(), bucket))
		keys := f.putKeys("photo/", 3, 1000)
		time.Sleep(2 * time.Second)
		killNodes(slices.Concat(cluster.Coordinators, cluster.Volumes))

		cluster.CoordinatorAddresses = append(cluster.CoordinatorAddresses, laterAddresses...)
		first.FS = oldDisk
		for range forkTermCount {
			first.Start()
			time.Sleep(4 * time.Second)
			require.NoError(t, first.Stop())
		}
		first.Start()
		for _, node := range slices.Backward(cluster.Volumes) {
			node.Start()
			time.Sleep(5 * time.Second)
		}
		startNodes(cluster.Coordinators[1:])
		time.Sleep(20 * time.Second)
		require.Zero(t, f.countUnreadableKeys(keys))
		f.putKeys("later/", laterPutCount, 1000)
		time.Sleep(20 * time.Second)
		require.Empty(t, f.describeProblems(), "the coordinator has not rejoined")
	})
}
