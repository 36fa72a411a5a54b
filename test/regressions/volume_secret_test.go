package regressions

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
)

func TestForgedMarksStopNoRequest(t *testing.T) {
	for _, version := range []protocol.ClusterVersion{protocol.ClusterVersion1, protocol.ClusterVersion2} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			runWithCluster(t, clustertest.Config{InitialVersion: &version}, func(t *testing.T, f *fixture) {
				keys := f.putKeys("photo/", 3, 1000)
				status, err := f.admin.GetLeaderStatus(t.Context())
				require.NoError(t, err)
				leader := f.connectAs(rpc.RoleVolume).GetPeer(status.LeaderAddress)
				for _, volume := range status.Volumes[:protocol.RollbackVolumeCount] {
					heartbeat := volume.Heartbeat
					heartbeat.Mark = &protocol.Mark{ClusterId: status.ClusterId, TermId: 1, Index: 1 << 30}
					// Only a signature also stops the volume's own process.
					if version == protocol.ClusterVersion1 {
						heartbeat.ProcessId++
					}
					require.NoError(t, getCallError(t, protocol.MethodHeartbeat, leader, heartbeat))
				}
				time.Sleep(5 * time.Second)
				require.Zero(t, f.countUnreadableKeys(keys))
				require.Empty(t, f.getReport().Problems)
			})
		})
	}
}

func TestVolumeReportsDamageOfAnotherOnlyIfThatConfirmsIt(t *testing.T) {
	runWithCluster(t, clustertest.Config{}, func(t *testing.T, f *fixture) {
		key := f.putKeys("photo/", 1, 1000)[0]
		replicas := f.listReplicas(key)
		lost := replicas[0]
		require.NoError(t, f.cluster.LoseReplicas(f.getReport().Volumes[lost.VolumeId-1].Address, lost.TransactionId))
		leader, _ := f.splitCoordinators()
		peer := f.connectAs(rpc.RoleVolume).GetPeer(leader.Address)
		for _, replica := range replicas {
			owned := &protocol.OwnedReplica{
				TransactionId: replica.TransactionId, Owner: &protocol.Owner{Bucket: bucket, Key: key},
			}
			report := &protocol.MarkDamaged{VolumeId: replica.VolumeId, Replicas: []*protocol.OwnedReplica{owned}}
			require.NoError(t, getCallError(t, protocol.MethodReportDamage, peer, report))
		}
		time.Sleep(10 * time.Second)

		var unchangedIDs []protocol.VolumeID
		for _, replica := range f.listReplicas(key) {
			if replica.TransactionId == lost.TransactionId {
				unchangedIDs = append(unchangedIDs, replica.VolumeId)
			}
		}
		require.ElementsMatch(t, []protocol.VolumeID{replicas[1].VolumeId, replicas[2].VolumeId}, unchangedIDs)
	})
}
