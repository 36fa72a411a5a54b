package rollback

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

// A leader that is reverted with its memory continues its term. A volume that stays away while the leader uses the lost
// indexes again then returns with a signed mark of that term, which this history never gave it.
func TestMarkOfRevertedLeaderIsNotContainedAfterItsIndexIsUsedAgain(t *testing.T) {
	for name, electionCount := range map[string]int{"same term": 0, "after elections": 2} {
		t.Run(name, func(t *testing.T) {
			harness.RunWithStores(t, func(t *testing.T, f harness.StoreFixture) {
				time.Sleep(5 * time.Second)
				survivor := f.Cluster.Volumes[0]
				id := f.GetVolumeReport(survivor).ID
				survivor.Kill()
				time.Sleep(5 * time.Second)
				f.PutKeys("meanwhile/", 3, harness.RollbackKeyBytes)
				status, err := f.Admin.GetLeaderStatus(t.Context())
				require.NoError(t, err)
				leader, _ := f.SplitCoordinators()
				_, mark := f.GetStore(leader).CheckMark(nil)
				mark.ClusterId = status.ClusterId
				for range electionCount {
					require.NoError(t, f.Admin.TransferLeadership(t.Context(), ""))
					time.Sleep(5 * time.Second)
				}

				for _, address := range f.Cluster.CoordinatorAddresses {
					_, err := protocol.MethodConfirmErasure.Call(t.Context(), f.Admin.RPC.GetPeer(address),
						&protocol.ConfirmErasureRequest{ClusterId: status.ClusterId, VolumeId: id, Mark: mark})
					require.ErrorContains(t, err, "has seen changes that the metadata")
				}
				leader, _ = f.SplitCoordinators()
				_, err = protocol.MethodHeartbeat.Call(t.Context(), f.Admin.RPC.GetPeer(leader.Address), &protocol.Heartbeat{
					ClusterId: status.ClusterId, VolumeId: id, SupportedVersion: protocol.SupportedClusterVersion,
					Mark: mark, MarkSignature: f.GetStore(leader).SignMark(id, mark),
				})
				require.NoError(t, err)
				time.Sleep(time.Second)
				require.True(t, f.GetVolumeReport(survivor).IsAhead)
			})
		})
	}
}

func TestMarkAboveTheIssuedOneIsNotContainedBeforeALimitIsLogged(t *testing.T) {
	harness.RunWithStores(t, func(t *testing.T, f harness.StoreFixture) {
		time.Sleep(5 * time.Second)
		leader, _ := f.SplitCoordinators()
		survivor, store := f.Cluster.Volumes[0], f.GetStore(leader)
		id, clusterID := f.GetVolumeReport(survivor).ID, f.GetRaftReport(leader).Cluster.ClusterId
		survivor.Kill()
		time.Sleep(10 * time.Millisecond)
		require.NoError(t, f.Store.CreateBucket(t.Context(), "meanwhile"))
		time.Sleep(10 * time.Millisecond)
		_, mark := store.CheckMark(nil)
		mark.ClusterId = clusterID
		require.Zero(t, store.GetVolume(id).MarkLimit)

		_, err := protocol.MethodHeartbeat.Call(t.Context(), f.Admin.RPC.GetPeer(leader.Address), &protocol.Heartbeat{
			ClusterId: clusterID, VolumeId: id, SupportedVersion: protocol.SupportedClusterVersion,
			Mark: mark, MarkSignature: store.SignMark(id, mark),
		})
		require.NoError(t, err)
		time.Sleep(time.Second)
		require.True(t, f.GetVolumeReport(survivor).IsAhead)
	})
}

func TestMarkLimitRejectsNeitherReturningVolumeNorMarkOfAnother(t *testing.T) {
	harness.RunWithStores(t, func(t *testing.T, f harness.StoreFixture) {
		time.Sleep(5 * time.Second)
		silent := f.Cluster.Volumes[0]
		id, otherID := f.GetVolumeReport(silent).ID, f.GetVolumeReport(f.Cluster.Volumes[1]).ID
		silent.Kill()
		time.Sleep(5 * time.Second)
		require.NoError(t, f.Admin.TransferLeadership(t.Context(), ""))
		time.Sleep(5 * time.Second)
		leader, _ := f.SplitCoordinators()
		limit := f.GetStore(leader).GetVolume(id).MarkLimit
		require.NotZero(t, limit)

		status, err := f.Admin.GetLeaderStatus(t.Context())
		require.NoError(t, err)
		forged := status.Volumes[otherID-1].Heartbeat
		require.Greater(t, forged.Mark.Index, limit)
		forged.VolumeId, forged.Epoch = id, 0
		_, err = protocol.MethodHeartbeat.Call(t.Context(), f.Admin.RPC.GetPeer(leader.Address), forged)
		require.NoError(t, err)
		time.Sleep(5 * time.Second)

		silent.Start()
		time.Sleep(5 * time.Second)
		f.PutKeys("photo/", 10, harness.RollbackKeyBytes)
		f.WaitUntilHealthy()
		require.Zero(t, f.GetStore(leader).GetVolume(id).MarkLimit)
	})
}

func TestCoordinatorThatRanThroughRollbackOfTheOthersStops(t *testing.T) {
	for name, laterKeyCount := range map[string]int{"longer log": 1, "shorter log": 60} {
		t.Run(name, func(t *testing.T) {
			config := clustertest.Config{VolumeCount: harness.RollbackVolumeCount}
			harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
				r := f.PrepareRollback()
				for range 30 {
					f.PutKeys("lost/", 1, harness.RollbackKeyBytes)
					time.Sleep(time.Second)
				}
				_, followers := f.SplitCoordinators()
				running := followers[0]
				delete(r.Disks, running)
				f.Cluster.Fabric.Isolate(running.Name)
				revertNodes(r)
				time.Sleep(10 * time.Second)
				dismissAheadVolumes(r)
				time.Sleep(10 * time.Second)
				for range laterKeyCount {
					f.PutKeys("later/", 1, harness.RollbackKeyBytes)
					time.Sleep(time.Second)
				}
				f.Cluster.Fabric.Heal()
				time.Sleep(20 * time.Second)
				require.ErrorContains(t, running.Stop(), rollbackExitMessage)
				require.Zero(t, f.CountUnreadableKeys(f.PutKeys("last/", 3, harness.RollbackKeyBytes)))
			})
		})
	}
}

func TestRollbackToBeforeTheVolumesMovedIsDetected(t *testing.T) {
	harness.RunWithRestorableCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.RestoreFixture) {
		r, key := prepareRollbackIntoRestore(f)
		revertNodes(r)
		time.Sleep(20 * time.Second)
		_, err := f.ReadKey(key)
		require.ErrorIs(t, err, client.ErrUnavailable)

		dismissAheadVolumes(r)
		time.Sleep(20 * time.Second)
		require.Zero(t, f.CountUnreadableKeys(f.PutKeys("later/", 3, harness.RollbackKeyBytes)))
	})
}

// prepareRollbackIntoRestore restores the cluster, and returns the disks from before the move, and a later key.
func prepareRollbackIntoRestore(f *harness.RestoreFixture) (*harness.Rollback, string) {
	f.PutKeys("old/", 1, harness.RollbackKeyBytes)
	path, _ := f.CreateBackup()
	f.RestoreCoordinators(path)
	r := &harness.Rollback{Fixture: f.Fixture, Disks: map[*clustertest.Node]*disktest.FS{}}
	for _, node := range f.Cluster.Coordinators {
		r.Disks[node] = node.FS.(*disktest.FS).Crash(nil)
	}
	f.MoveVolumes(f.Cluster.Volumes...)
	key := f.PutKeys("new/", 1, harness.RollbackKeyBytes)[0]
	time.Sleep(5 * time.Second)
	return r, key
}
