package secrets

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

func TestForgedMarksStopNoRequest(t *testing.T) {
	for _, version := range harness.ServingVersions {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			harness.RunWithCluster(t, clustertest.Config{InitialVersion: &version}, func(t *testing.T, f *harness.Fixture) {
				keys := f.PutKeys("photo/", 3, 1000)
				status, err := f.Admin.GetLeaderStatus(t.Context())
				require.NoError(t, err)
				leader := connectAs(f, rpc.RoleVolume).GetPeer(status.LeaderAddress)
				for _, volume := range status.Volumes[:protocol.RollbackVolumeCount] {
					heartbeat := volume.Heartbeat
					heartbeat.Mark = &protocol.Mark{ClusterId: status.ClusterId, TermId: 1, Index: 1 << 30}
					require.NoError(t, getCallError(t, protocol.MethodHeartbeat, leader, heartbeat))
				}
				time.Sleep(5 * time.Second)
				require.Zero(t, f.CountUnreadableKeys(keys))
				require.Empty(t, f.GetReport().Problems)
			})
		})
	}
}

func TestVolumeReportsDamageOfAnotherOnlyIfThatConfirmsIt(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.Fixture) {
		key := f.PutKeys("photo/", 1, 1000)[0]
		replicas := f.ListReplicas(key)
		lost := replicas[0]
		require.NoError(t, f.Cluster.LoseReplicas(f.GetReport().Volumes[lost.VolumeId-1].Address, lost.TransactionId))
		leader, _ := f.SplitCoordinators()
		peer := connectAs(f, rpc.RoleVolume).GetPeer(leader.Address)
		for _, replica := range replicas {
			owned := &protocol.OwnedReplica{
				TransactionId: replica.TransactionId, Owner: &protocol.Owner{Bucket: harness.Bucket, Key: key},
			}
			report := &protocol.MarkDamaged{VolumeId: replica.VolumeId, Replicas: []*protocol.OwnedReplica{owned}}
			require.NoError(t, getCallError(t, protocol.MethodReportDamage, peer, report))
		}
		time.Sleep(10 * time.Second)

		var unchangedIDs []protocol.VolumeID
		for _, replica := range f.ListReplicas(key) {
			if replica.TransactionId == lost.TransactionId {
				unchangedIDs = append(unchangedIDs, replica.VolumeId)
			}
		}
		require.ElementsMatch(t, []protocol.VolumeID{replicas[1].VolumeId, replicas[2].VolumeId}, unchangedIDs)
	})
}
