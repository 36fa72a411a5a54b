package repair

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/internal/volume"
	"github.com/zalvora/zalstore/test/regressions/harness"
	"github.com/zalvora/zalstore/test/testcluster"
)

func TestResumedLeaderRefusesDeletesWithTwoLiveVolumes(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{CoordinatorCount: 1, VolumeCount: 3})
	store := cluster.NewClient()
	require.NoError(t, store.CreateBucket(t.Context(), "paused"))
	require.NoError(t, store.Delete(t.Context(), "paused", "key", nil))

	cluster.Coordinators[0].Pause()
	time.Sleep(2 * protocol.HeartbeatInterval) // Heartbeats now wait in the coordinator's sockets.
	cluster.Volumes[0].Pause()
	time.Sleep(protocol.HeartbeatTimeout)
	cluster.Coordinators[0].Resume()
	require.ErrorContains(t, store.Delete(t.Context(), "paused", "key", nil), "volumes")

	cluster.Volumes[0].Resume()
	testcluster.WaitUntil(t, func() error { return store.Delete(t.Context(), "paused", "key", nil) })
}

func TestReadThatHangsInOnePartOfDiskIsReportedAndRepaired(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.Fixture) {
		keys, node := f.PutKeys("photo/", 60, 1000), f.Cluster.Volumes[5]
		require.NoError(t, node.Stop()) // This empties its write cache.
		node.Start()
		time.Sleep(5 * time.Second)
		var hasHung atomic.Bool
		unblocked := make(chan struct{})
		t.Cleanup(func() { close(unblocked) })
		node.FS.(*disktest.FS).SetInjector(func(operation disktest.Operation) error {
			isChunkRead := operation.Kind == disktest.Read && strings.Contains(operation.Path, volume.StoreDirectoryName)
			if isChunkRead && !hasHung.Swap(true) {
				<-unblocked
			}
			return nil
		})
		require.Zero(t, f.CountUnreadableKeys(keys))
		time.Sleep(protocol.HungDiskTimeout + time.Minute)
		require.Zero(t, f.CountUnreadableKeys(keys))

		report := f.GetVolumeReport(node)
		require.Equal(t, "a disk operation has not completed for 30s", report.UnreadyReason)
		require.InDelta(t, 60, report.DowntimeSeconds, 3)
		require.Contains(t, strings.Join(f.GetReport().Warnings, "\n"), "the loss of a volume: volume-6 (")
		time.Sleep(2 * protocol.DefaultVolumeLostTimeout)
		require.Zero(t, f.GetVolumeReport(node).ReplicaCount)
	})
}

func TestClientFailsItsCheckOnlyIfItReachesNoLiveVolume(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.Fixture) {
		for _, node := range f.Cluster.Volumes {
			require.NoError(t, f.Store.CheckVolumes(t.Context()))
			f.Cluster.Fabric.Block("client", node.Name)
		}
		require.ErrorContains(t, f.Store.CheckVolumes(t.Context()), "none of 6 live volumes answers")
	})
}
