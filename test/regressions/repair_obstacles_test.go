package regressions

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/coordinator"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
)

func configureEarlyLoss(volumeCount int) clustertest.Config {
	return clustertest.Config{
		CoordinatorCount: 1, VolumeCount: volumeCount,
		ConfigureCoordinator: func(config *coordinator.Config) { config.VolumeLostTimeout = 5 * time.Second },
	}
}

func TestOutageMarksNoIntactReplicaAsDamaged(t *testing.T) {
	runWithCluster(t, configureEarlyLoss(9), func(t *testing.T, f *fixture) {
		var stopped []*clustertest.Node
		volumes := f.getReport().Volumes
		for _, replica := range f.listReplicas(f.putKeys("photo", 1, 100)[0]) {
			for _, volume := range volumes {
				if volume.ID == replica.VolumeId {
					stopped = append(stopped, f.findVolumeNode(volume.Name))
				}
			}
		}
		for _, node := range stopped {
			node.Kill()
		}
		time.Sleep(20 * time.Second)
		require.Zero(t, f.getReport().Repair.DamagedCount)
	})
}

func TestRepairAvoidsADestinationThatReachesNoSource(t *testing.T) {
	runWithCluster(t, configureEarlyLoss(5), func(t *testing.T, f *fixture) {
		isolated, lost := f.cluster.Volumes[0], f.cluster.Volumes[1]
		require.NoError(t, isolated.Stop())
		f.putKeys("photo", 40, 100)
		for _, other := range f.cluster.Volumes[1:] {
			f.cluster.Fabric.Block(isolated.Name, other.Name)
		}
		isolated.Start()
		time.Sleep(5 * time.Second)
		lost.Kill()
		time.Sleep(time.Minute)
		repair := f.getReport().Repair
		require.NotZero(t, repair.FailedCopyCount)
		require.Zero(t, repair.UnderReplicatedCount)
	})
}

func TestReplicasOfAnUnreachableVolumeAreCopied(t *testing.T) {
	runWithCluster(t, configureEarlyLoss(4), func(t *testing.T, f *fixture) {
		f.putKeys("photo", 20, 100)
		unreachable := f.cluster.Volumes[0]
		f.cluster.Fabric.Redirect(unreachable.Address, "127.0.0.1:1")
		f.cluster.Fabric.ResetConnections(unreachable.Name)
		time.Sleep(90 * time.Second)
		report := f.getVolumeReport(unreachable)
		require.True(t, report.IsLive)
		require.Zero(t, report.ReplicaCount)
	})
}

func TestChunksWithOneReplicaAreRepairedFirstAfterOldDisksReturn(t *testing.T) {
	runWithCluster(t, clustertest.Config{CoordinatorCount: 1, VolumeCount: 9}, func(t *testing.T, f *fixture) {
		// Placement depends on the volume IDs, which the nodes get in any order.
		var reverted []*clustertest.Node
		for _, node := range f.cluster.Volumes {
			if f.getVolumeReport(node).ID <= 2 {
				reverted = append(reverted, node)
			}
		}
		var oldDisks []*disktest.FS
		for _, node := range reverted {
			require.NoError(t, node.Stop())
			oldDisks = append(oldDisks, node.FS.(*disktest.FS).Clone())
			node.Start()
		}
		time.Sleep(5 * time.Second)
		f.putKeys("photo", 300, 100)
		require.NoError(t, f.admin.SetRepairRate(t.Context(), 64<<10))
		for index, node := range reverted {
			node.Kill()
			node.FS = oldDisks[index]
		}
		time.Sleep(5 * time.Second)
		urgentCount := f.getReport().Repair.Chunks.OneReadableCount
		require.Greater(t, urgentCount, uint64(10))
		for _, node := range reverted {
			node.Start()
		}
		for startTime := time.Now(); f.getReport().Repair.CopiedCount < 3*urgentCount; time.Sleep(time.Second) {
			require.Less(t, time.Since(startTime), 5*time.Minute)
		}
		time.Sleep(time.Second)
		require.Zero(t, f.getReport().Repair.Chunks.OneReadableCount)
	})
}

func TestRepairAvoidsTwoRacksThatReachNoSource(t *testing.T) {
	runWithCluster(t, configureRacks(2, 1, 1, 1, 1, 1), func(t *testing.T, f *fixture) {
		sources, isolated := f.cluster.Volumes[:6], f.cluster.Volumes[6:]
		for _, node := range isolated {
			require.NoError(t, node.Stop())
		}
		f.putKeys("photo", 10, 100)
		for _, node := range isolated {
			for _, source := range sources {
				f.cluster.Fabric.Block(node.Name, source.Name)
			}
			node.Start()
		}
		time.Sleep(5 * time.Second)
		sources[0].Kill()
		sources[1].Kill()
		time.Sleep(3 * time.Minute)
		require.Zero(t, f.getReport().Repair.UnderReplicatedCount)
	})
}

func TestLastReachableReplicasAreCopiedWhileManyVolumesAreUnreachable(t *testing.T) {
	runWithCluster(t, configureEarlyLoss(8), func(t *testing.T, f *fixture) {
		keys, isUnreachable := f.putKeys("photo", 40, 100), map[protocol.VolumeID]bool{}
		for _, node := range f.cluster.Volumes[:3] {
			isUnreachable[f.getVolumeReport(node).ID] = true
			f.cluster.Fabric.Redirect(node.Address, "127.0.0.1:1")
			f.cluster.Fabric.ResetConnections(node.Name)
		}
		time.Sleep(3 * time.Minute)
		for _, key := range keys {
			reachable := slices.DeleteFunc(f.listReplicas(key),
				func(replica *protocol.Replica) bool { return isUnreachable[replica.VolumeId] })
			require.NotEqual(t, 1, len(reachable), key)
		}
	})
}

func TestCompletionReportsAPartWhoseDisksWereReplaced(t *testing.T) {
	runWithCluster(t, configureEarlyLoss(3), func(t *testing.T, f *fixture) {
		upload, err := f.store.CreateUpload(t.Context(), bucket, "video", nil)
		require.NoError(t, err)
		part, err := f.store.PutPart(t.Context(), upload, 1, strings.NewReader("part"), nil)
		require.NoError(t, err)
		for _, node := range f.cluster.Volumes {
			node.Kill()
		}
		for _, node := range f.cluster.Volumes {
			node.FS = disktest.New()
			node.Start()
		}
		time.Sleep(20 * time.Second)
		_, err = f.store.CompleteUpload(t.Context(), upload, []client.Part{part}, nil)
		require.ErrorIs(t, err, client.ErrInvalidPart)
	})
}
