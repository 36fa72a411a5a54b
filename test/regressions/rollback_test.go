package regressions

import (
	"bytes"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/coordinator"
	"github.com/zalvora/zalstore/internal/metadata"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
)

const (
	rollbackKeyBytes = 1000
	// Of rollbackVolumeCount volumes, survivorCount are no witnesses.
	rollbackVolumeCount, survivorCount = 10, 4
)

// rollback returns the coordinators to earlier disks, together with the witnesses, which would keep them from starting
// (R17). The other volumes survive.
type rollback struct {
	*fixture
	disks     map[*clustertest.Node]*disktest.FS
	survivors []*clustertest.Node
}

func (f *fixture) prepareRollback() *rollback {
	time.Sleep(time.Minute)
	r := &rollback{fixture: f, disks: map[*clustertest.Node]*disktest.FS{}}
	nodes := slices.Clone(f.cluster.Coordinators)
	for _, volume := range f.getReport().Volumes {
		if node := f.findVolumeNode(volume.Name); volume.IsWitness {
			nodes = append(nodes, node)
		} else {
			r.survivors = append(r.survivors, node)
		}
	}
	require.Len(f.t, r.survivors, survivorCount)
	for _, node := range nodes {
		node.Kill()
		r.disks[node] = node.FS.(*disktest.FS).Crash(nil)
	}
	r.startOnCopies()
	f.waitUntilHealthy()
	return r
}

func (r *rollback) startOnCopies() {
	for node, disk := range r.disks {
		node.FS = disk.Crash(nil)
		node.Start()
	}
}

// execute keeps the survivors away until the cluster has used the lost terms, indexes and transaction IDs again.
func (r *rollback) execute(restartsSurvivors bool) {
	time.Sleep(2 * protocol.HeartbeatInterval)
	for _, node := range r.survivors {
		if r.cluster.Fabric.Isolate(node.Name); restartsSurvivors {
			node.Kill()
			node.FS = node.FS.(*disktest.FS).Crash(nil)
		}
	}
	for node := range r.disks {
		node.Kill()
	}
	r.startOnCopies()
	time.Sleep(20 * time.Second)
	r.putKeys("meanwhile/", 100, rollbackKeyBytes)
	r.cluster.Fabric.Heal()
	for _, node := range r.survivors {
		if restartsSurvivors {
			node.Start()
		}
	}
	time.Sleep(3 * time.Minute)
}

func (r *rollback) countSurvivingBytes() (byteCount uint64) {
	time.Sleep(2 * protocol.HeartbeatInterval)
	for _, node := range r.survivors {
		volume := r.getVolumeReport(node)
		byteCount += volume.LiveBytes + volume.StagedBytes
	}
	return byteCount
}

func (f *fixture) waitUntilHealthy() {
	for deadline := time.Now().Add(5 * time.Minute); ; time.Sleep(time.Second) {
		report, err := f.admin.ProbeCluster(f.t.Context())
		if err == nil && report.IsHealthy {
			return
		}
		require.True(f.t, time.Now().Before(deadline), "error %v, report %+v", err, report)
	}
}

func TestRollbackOfAllCoordinatorsErasesNothing(t *testing.T) {
	for name, restartsSurvivors := range map[string]bool{"volumes restart": true, "volumes keep running": false} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, clustertest.Config{VolumeCount: rollbackVolumeCount}, func(t *testing.T, f *fixture) {
				oldKeys := f.putKeys("old/", 10, rollbackKeyBytes)
				r := f.prepareRollback()
				newKeys := f.putKeys("new/", 20, rollbackKeyBytes)
				expectedBytes := r.countSurvivingBytes()
				r.execute(restartsSurvivors)

				require.Equal(t, expectedBytes, r.countSurvivingBytes())
				report := f.getReport()
				require.Len(t, report.ListAheadVolumes(), survivorCount)
				require.Contains(t, report.Problems[0], "the coordinators were rolled back")
				_, err := f.readKey(newKeys[0])
				require.ErrorIs(t, err, client.ErrUnavailable)
				require.ErrorContains(t, f.store.Delete(t.Context(), bucket, oldKeys[0], nil), "were rolled back")

				require.NoError(t, f.admin.DismissVolumes(t.Context(), report.ListAheadVolumes()))
				f.waitUntilHealthy()
				time.Sleep(3 * time.Minute)
				require.Equal(t, expectedBytes, r.countSurvivingBytes())
				keys := append(f.putKeys("later/", 20, rollbackKeyBytes), oldKeys...)
				require.Zero(t, f.countUnreadableKeys(keys))
				require.Greater(t, r.countSurvivingBytes(), expectedBytes)
				for _, node := range r.survivors {
					require.True(t, f.getVolumeReport(node).IsRetaining, node.Name)
				}
			})
		})
	}
}

func TestRollbackToBeforeTheRaiseErasesNothing(t *testing.T) {
	config := clustertest.Config{VolumeCount: rollbackVolumeCount, InitialVersion: new(protocol.ClusterVersion0)}
	runWithCluster(t, config, func(t *testing.T, f *fixture) {
		r := f.prepareRollback()
		require.NoError(t, f.admin.RaiseClusterVersion(t.Context(), protocol.ClusterVersion1))
		f.putKeys("new/", 20, rollbackKeyBytes)
		expectedBytes := r.countSurvivingBytes()
		r.execute(true)

		require.Equal(t, expectedBytes, r.countSurvivingBytes())
		ahead := f.getReport().ListAheadVolumes()
		require.Len(t, ahead, survivorCount)
		require.Contains(t, f.getReport().Problems[0], "answer from the old metadata")
		require.ErrorContains(t, f.admin.DismissVolumes(t.Context(), ahead), "cluster-version raise")
		require.NoError(t, f.admin.RaiseClusterVersion(t.Context(), protocol.ClusterVersion1))
		time.Sleep(5 * time.Second)
		require.NoError(t, f.admin.DismissVolumes(t.Context(), ahead))
		f.waitUntilHealthy()
		require.Equal(t, expectedBytes, r.countSurvivingBytes())
	})
}

func TestOneVolumeThatIsAheadStopsOnlyItself(t *testing.T) {
	var signer atomic.Pointer[metadata.Store]
	config := clustertest.Config{
		VolumeCount: 4, ConfigureCoordinator: func(config *coordinator.Config) { config.InspectStore = signer.Store },
	}
	runWithCluster(t, config, func(t *testing.T, f *fixture) {
		keys := f.putKeys("photo/", 10, rollbackKeyBytes)
		status, err := f.admin.GetLeaderStatus(t.Context())
		require.NoError(t, err)
		ahead := status.Volumes[0].Volume
		leader := f.admin.RPC.GetPeer(status.LeaderAddress)
		mark := &protocol.Mark{ClusterId: status.ClusterId, TermId: 2, Index: 1}
		_, err = protocol.MethodHeartbeat.Call(t.Context(), leader, &protocol.Heartbeat{
			ClusterId: status.ClusterId, VolumeId: ahead.VolumeId, SupportedVersion: protocol.SupportedClusterVersion,
			Mark: mark, MarkSignature: signer.Load().SignMark(ahead.VolumeId, mark),
		})
		require.NoError(t, err)
		time.Sleep(5 * time.Second)
		require.Contains(t, f.getReport().Problems[0], ahead.Name+" frees nothing")
		expectedBytes := f.getVolumeReport(f.findVolumeNode(ahead.Name)).LiveBytes
		require.NotZero(t, expectedBytes)

		require.Zero(t, f.countUnreadableKeys(keys))
		for _, key := range keys {
			_, err := f.store.Put(t.Context(), bucket, key, bytes.NewReader(make([]byte, rollbackKeyBytes)), nil)
			require.NoError(t, err)
		}
		time.Sleep(protocol.DefaultDeletionGrace + time.Minute)
		require.Equal(t, expectedBytes, f.getVolumeReport(f.findVolumeNode(ahead.Name)).LiveBytes)
		require.EqualValues(t, len(keys)*protocol.ReplicaCount*rollbackKeyBytes,
			f.getReport().Usage.LiveBytes-expectedBytes)
	})
}
