package regressions

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
)

// A leader that is reverted with its memory continues its term. A volume that stays away while the leader uses the lost
// indexes again then returns with a signed mark of that term, which this history never gave it.
func TestMarkOfRevertedLeaderIsNotContainedAfterItsIndexIsUsedAgain(t *testing.T) {
	for name, electionCount := range map[string]int{"same term": 0, "after elections": 2} {
		t.Run(name, func(t *testing.T) {
			runWithStores(t, func(t *testing.T, f storeFixture) {
				time.Sleep(5 * time.Second)
				survivor := f.cluster.Volumes[0]
				id := f.getVolumeReport(survivor).ID
				survivor.Kill()
				time.Sleep(5 * time.Second)
				f.putKeys("meanwhile/", 3, rollbackKeyBytes)
				status, err := f.admin.GetLeaderStatus(t.Context())
				require.NoError(t, err)
				leader, _ := f.splitCoordinators()
				_, mark := f.getStore(leader).CheckMark(nil)
				mark.ClusterId = status.ClusterId
				for range electionCount {
					require.NoError(t, f.admin.TransferLeadership(t.Context(), ""))
					time.Sleep(5 * time.Second)
				}

				for _, address := range f.cluster.CoordinatorAddresses {
					_, err := protocol.MethodConfirmErasure.Call(t.Context(), f.admin.RPC.GetPeer(address),
						&protocol.ConfirmErasureRequest{ClusterId: status.ClusterId, VolumeId: id, Mark: mark})
					require.ErrorContains(t, err, "has seen changes that the metadata")
				}
				leader, _ = f.splitCoordinators()
				_, err = protocol.MethodHeartbeat.Call(t.Context(), f.admin.RPC.GetPeer(leader.Address), &protocol.Heartbeat{
					ClusterId: status.ClusterId, VolumeId: id, SupportedVersion: protocol.SupportedClusterVersion,
					Mark: mark, MarkSignature: f.getStore(leader).SignMark(id, mark),
				})
				require.NoError(t, err)
				time.Sleep(time.Second)
				require.True(t, f.getVolumeReport(survivor).IsAhead)
			})
		})
	}
}

func TestMarkAboveTheIssuedOneIsNotContainedBeforeALimitIsLogged(t *testing.T) {
	runWithStores(t, func(t *testing.T, f storeFixture) {
		time.Sleep(5 * time.Second)
		leader, _ := f.splitCoordinators()
		survivor, store := f.cluster.Volumes[0], f.getStore(leader)
		id, clusterID := f.getVolumeReport(survivor).ID, f.getRaftReport(leader).Cluster.ClusterId
		survivor.Kill()
		time.Sleep(10 * time.Millisecond)
		require.NoError(t, f.store.CreateBucket(t.Context(), "meanwhile"))
		time.Sleep(10 * time.Millisecond)
		_, mark := store.CheckMark(nil)
		mark.ClusterId = clusterID
		require.Zero(t, store.GetVolume(id).MarkLimit)

		_, err := protocol.MethodHeartbeat.Call(t.Context(), f.admin.RPC.GetPeer(leader.Address), &protocol.Heartbeat{
			ClusterId: clusterID, VolumeId: id, SupportedVersion: protocol.SupportedClusterVersion,
			Mark: mark, MarkSignature: store.SignMark(id, mark),
		})
		require.NoError(t, err)
		time.Sleep(time.Second)
		require.True(t, f.getVolumeReport(survivor).IsAhead)
	})
}

func TestMarkLimitRejectsNeitherReturningVolumeNorMarkOfAnother(t *testing.T) {
	runWithStores(t, func(t *testing.T, f storeFixture) {
		time.Sleep(5 * time.Second)
		silent := f.cluster.Volumes[0]
		id, otherID := f.getVolumeReport(silent).ID, f.getVolumeReport(f.cluster.Volumes[1]).ID
		silent.Kill()
		time.Sleep(5 * time.Second)
		require.NoError(t, f.admin.TransferLeadership(t.Context(), ""))
		time.Sleep(5 * time.Second)
		leader, _ := f.splitCoordinators()
		limit := f.getStore(leader).GetVolume(id).MarkLimit
		require.NotZero(t, limit)

		status, err := f.admin.GetLeaderStatus(t.Context())
		require.NoError(t, err)
		forged := status.Volumes[otherID-1].Heartbeat
		require.Greater(t, forged.Mark.Index, limit)
		forged.VolumeId, forged.Epoch = id, 0
		_, err = protocol.MethodHeartbeat.Call(t.Context(), f.admin.RPC.GetPeer(leader.Address), forged)
		require.NoError(t, err)
		time.Sleep(5 * time.Second)

		silent.Start()
		time.Sleep(5 * time.Second)
		f.putKeys("photo/", 10, rollbackKeyBytes)
		f.waitUntilHealthy()
		require.Zero(t, f.getStore(leader).GetVolume(id).MarkLimit)
	})
}

func TestCoordinatorThatRanThroughRollbackOfTheOthersStops(t *testing.T) {
	for name, laterKeyCount := range map[string]int{"longer log": 1, "shorter log": 60} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, clustertest.Config{VolumeCount: rollbackVolumeCount}, func(t *testing.T, f *fixture) {
				r := f.prepareRollback()
				for range 30 {
					f.putKeys("lost/", 1, rollbackKeyBytes)
					time.Sleep(time.Second)
				}
				_, followers := f.splitCoordinators()
				running := followers[0]
				delete(r.disks, running)
				f.cluster.Fabric.Isolate(running.Name)
				r.revertNodes()
				time.Sleep(10 * time.Second)
				r.dismissAheadVolumes()
				time.Sleep(10 * time.Second)
				for range laterKeyCount {
					f.putKeys("later/", 1, rollbackKeyBytes)
					time.Sleep(time.Second)
				}
				f.cluster.Fabric.Heal()
				time.Sleep(20 * time.Second)
				require.ErrorContains(t, running.Stop(), rollbackExitMessage)
				require.Zero(t, f.countUnreadableKeys(f.putKeys("last/", 3, rollbackKeyBytes)))
			})
		})
	}
}

func TestRollbackToBeforeTheVolumesMovedIsDetected(t *testing.T) {
	runWithRestorableCluster(t, clustertest.Config{}, func(t *testing.T, f *restoreFixture) {
		f.putKeys("old/", 1, rollbackKeyBytes)
		path, _ := f.createBackup()
		f.restoreCoordinators(path)
		r := &rollback{fixture: f.fixture, disks: map[*clustertest.Node]*disktest.FS{}}
		for _, node := range f.cluster.Coordinators {
			r.disks[node] = node.FS.(*disktest.FS).Crash(nil)
		}
		f.moveVolumes(f.cluster.Volumes...)
		key := f.putKeys("new/", 1, rollbackKeyBytes)[0]
		time.Sleep(5 * time.Second)
		r.revertNodes()
		time.Sleep(20 * time.Second)
		_, err := f.readKey(key)
		require.ErrorIs(t, err, client.ErrUnavailable)

		r.dismissAheadVolumes()
		time.Sleep(20 * time.Second)
		require.Zero(t, f.countUnreadableKeys(f.putKeys("later/", 3, rollbackKeyBytes)))
	})
}
