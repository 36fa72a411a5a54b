package rollback

import (
	"bytes"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/coordinator"
	"github.com/zalvora/zalstore/internal/metadata"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

func countSurvivingBytes(r *harness.Rollback) (byteCount uint64) {
	time.Sleep(2 * protocol.HeartbeatInterval)
	for _, node := range r.Survivors {
		volume := r.GetVolumeReport(node)
		byteCount += volume.LiveBytes + volume.StagedBytes
	}
	return byteCount
}

func TestRollbackOfAllCoordinatorsErasesNothing(t *testing.T) {
	for name, restartsSurvivors := range map[string]bool{"volumes restart": true, "volumes keep running": false} {
		t.Run(name, func(t *testing.T) {
			config := clustertest.Config{VolumeCount: harness.RollbackVolumeCount}
			harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
				oldKeys := f.PutKeys("old/", 10, harness.RollbackKeyBytes)
				r := f.PrepareRollback()
				newKeys := f.PutKeys("new/", 20, harness.RollbackKeyBytes)
				expectedBytes := countSurvivingBytes(r)
				r.Execute(restartsSurvivors)

				require.Equal(t, expectedBytes, countSurvivingBytes(r))
				report := f.GetReport()
				require.Len(t, report.ListAheadVolumes(), harness.SurvivorCount)
				require.Contains(t, report.Problems[0], "the coordinators were rolled back")
				_, err := f.ReadKey(newKeys[0])
				require.ErrorIs(t, err, client.ErrUnavailable)
				require.ErrorContains(t, f.Store.Delete(t.Context(), harness.Bucket, oldKeys[0], nil), "were rolled back")

				require.NoError(t, f.Admin.DismissVolumes(t.Context(), report.ListAheadVolumes()))
				f.WaitUntilHealthy()
				time.Sleep(3 * time.Minute)
				require.Equal(t, expectedBytes, countSurvivingBytes(r))
				keys := append(f.PutKeys("later/", 20, harness.RollbackKeyBytes), oldKeys...)
				require.Zero(t, f.CountUnreadableKeys(keys))
				require.Greater(t, countSurvivingBytes(r), expectedBytes)
				for _, node := range r.Survivors {
					require.True(t, f.GetVolumeReport(node).IsRetaining, node.Name)
				}
			})
		})
	}
}

func TestRollbackToBeforeTheRaiseErasesNothing(t *testing.T) {
	config := clustertest.Config{VolumeCount: harness.RollbackVolumeCount, InitialVersion: new(protocol.ClusterVersion0)}
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		r := f.PrepareRollback()
		require.NoError(t, f.Admin.RaiseClusterVersion(t.Context(), protocol.SupportedClusterVersion))
		f.PutKeys("new/", 20, harness.RollbackKeyBytes)
		expectedBytes := countSurvivingBytes(r)
		r.Execute(true)

		require.Equal(t, expectedBytes, countSurvivingBytes(r))
		ahead := f.GetReport().ListAheadVolumes()
		require.Len(t, ahead, harness.SurvivorCount)
		require.Contains(t, f.GetReport().Problems[0], "the coordinators were rolled back")
		require.ErrorContains(t, f.Admin.DismissVolumes(t.Context(), ahead), "cluster-version raise")
		require.NoError(t, f.Admin.RaiseClusterVersion(t.Context(), protocol.SupportedClusterVersion))
		time.Sleep(5 * time.Second)
		require.NoError(t, f.Admin.DismissVolumes(t.Context(), ahead))
		f.WaitUntilHealthy()
		require.Equal(t, expectedBytes, countSurvivingBytes(r))
	})
}

func TestOneVolumeThatIsAheadStopsOnlyItself(t *testing.T) {
	var signer atomic.Pointer[metadata.Store]
	config := clustertest.Config{
		VolumeCount: 4, ConfigureCoordinator: func(config *coordinator.Config) { config.InspectStore = signer.Store },
	}
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		keys := f.PutKeys("photo/", 10, harness.RollbackKeyBytes)
		status, err := f.Admin.GetLeaderStatus(t.Context())
		require.NoError(t, err)
		ahead := status.Volumes[0].Volume
		leader := f.Admin.RPC.GetPeer(status.LeaderAddress)
		mark := &protocol.Mark{ClusterId: status.ClusterId, TermId: 2, Index: 1}
		_, err = protocol.MethodHeartbeat.Call(t.Context(), leader, &protocol.Heartbeat{
			ClusterId: status.ClusterId, VolumeId: ahead.VolumeId, SupportedVersion: protocol.SupportedClusterVersion,
			Mark: mark, MarkSignature: signer.Load().SignMark(ahead.VolumeId, mark),
		})
		require.NoError(t, err)
		time.Sleep(5 * time.Second)
		require.Contains(t, f.GetReport().Problems[0], ahead.Name+" frees nothing")
		expectedBytes := f.GetVolumeReport(f.FindVolumeNode(ahead.Name)).LiveBytes
		require.NotZero(t, expectedBytes)

		require.Zero(t, f.CountUnreadableKeys(keys))
		for _, key := range keys {
			_, err := f.Store.Put(t.Context(), harness.Bucket, key, bytes.NewReader(make([]byte, harness.RollbackKeyBytes)), nil)
			require.NoError(t, err)
		}
		time.Sleep(protocol.DefaultDeletionGrace + time.Minute)
		require.Equal(t, expectedBytes, f.GetVolumeReport(f.FindVolumeNode(ahead.Name)).LiveBytes)
		require.EqualValues(t, len(keys)*protocol.ReplicaCount*harness.RollbackKeyBytes,
			f.GetReport().Usage.LiveBytes-expectedBytes)
	})
}
