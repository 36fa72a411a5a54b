package repair

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

func TestOutageMarksNoIntactReplicaAsDamaged(t *testing.T) {
	harness.RunWithCluster(t, harness.ConfigureEarlyLoss(9), func(t *testing.T, f *harness.Fixture) {
		var stopped []*clustertest.Node
		volumes := f.GetReport().Volumes
		for _, replica := range f.ListReplicas(f.PutKeys("photo", 1, 100)[0]) {
			for _, volume := range volumes {
				if volume.ID == replica.VolumeId {
					stopped = append(stopped, f.FindVolumeNode(volume.Name))
				}
			}
		}
		for _, node := range stopped {
			node.Kill()
		}
		time.Sleep(20 * time.Second)
		require.Zero(t, f.GetReport().Repair.DamagedCount)
	})
}

func TestRepairAvoidsADestinationThatReachesNoSource(t *testing.T) {
	harness.RunWithCluster(t, harness.ConfigureEarlyLoss(5), func(t *testing.T, f *harness.Fixture) {
		isolated, lost := f.Cluster.Volumes[0], f.Cluster.Volumes[1]
		require.NoError(t, isolated.Stop())
		f.PutKeys("photo", 40, 100)
		for _, other := range f.Cluster.Volumes[1:] {
			f.Cluster.Fabric.Block(isolated.Name, other.Name)
		}
		isolated.Start()
		time.Sleep(5 * time.Second)
		lost.Kill()
		time.Sleep(time.Minute)
		repair := f.GetReport().Repair
		require.NotZero(t, repair.FailedCopyCount)
		require.Zero(t, repair.UnderReplicatedCount)
	})
}

func TestReplicasOfAnUnreachableVolumeAreCopied(t *testing.T) {
	harness.RunWithCluster(t, harness.ConfigureEarlyLoss(4), func(t *testing.T, f *harness.Fixture) {
		f.PutKeys("photo", 20, 100)
		unreachable := f.Cluster.Volumes[0]
		f.Cluster.Fabric.Redirect(unreachable.Address, "127.0.0.1:1")
		f.Cluster.Fabric.ResetConnections(unreachable.Name)
		time.Sleep(90 * time.Second)
		report := f.GetVolumeReport(unreachable)
		require.True(t, report.IsLive)
		require.Zero(t, report.ReplicaCount)
	})
}

func TestChunksWithOneReplicaAreRepairedFirstAfterOldDisksReturn(t *testing.T) {
	config := clustertest.Config{CoordinatorCount: 1, VolumeCount: 9}
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		// Placement depends on the volume IDs, which the nodes get in any order.
		var reverted []*clustertest.Node
		for _, node := range f.Cluster.Volumes {
			if f.GetVolumeReport(node).ID <= 2 {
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
		f.PutKeys("photo", 300, 100)
		require.NoError(t, f.Admin.SetRepairRate(t.Context(), 64<<10))
		for index, node := range reverted {
			node.Kill()
			node.FS = oldDisks[index]
		}
		time.Sleep(5 * time.Second)
		urgentCount := f.GetReport().Repair.Chunks.OneReadableCount
		require.Greater(t, urgentCount, uint64(10))
		for _, node := range reverted {
			node.Start()
		}
		for startTime := time.Now(); f.GetReport().Repair.CopiedCount < 3*urgentCount; time.Sleep(time.Second) {
			require.Less(t, time.Since(startTime), 5*time.Minute)
		}
		time.Sleep(time.Second)
		require.Zero(t, f.GetReport().Repair.Chunks.OneReadableCount)
	})
}

func TestRepairAvoidsTwoRacksThatReachNoSource(t *testing.T) {
	harness.RunWithCluster(t, harness.ConfigureRacks(2, 1, 1, 1, 1, 1), func(t *testing.T, f *harness.Fixture) {
		sources, isolated := f.Cluster.Volumes[:6], f.Cluster.Volumes[6:]
		for _, node := range isolated {
			require.NoError(t, node.Stop())
		}
		f.PutKeys("photo", 10, 100)
		for _, node := range isolated {
			for _, source := range sources {
				f.Cluster.Fabric.Block(node.Name, source.Name)
			}
			node.Start()
		}
		time.Sleep(5 * time.Second)
		sources[0].Kill()
		sources[1].Kill()
		time.Sleep(3 * time.Minute)
		require.Zero(t, f.GetReport().Repair.UnderReplicatedCount)
	})
}

func TestLastReachableReplicasAreCopiedWhileManyVolumesAreUnreachable(t *testing.T) {
	harness.RunWithCluster(t, harness.ConfigureEarlyLoss(8), func(t *testing.T, f *harness.Fixture) {
		keys, isUnreachable := f.PutKeys("photo", 40, 100), map[protocol.VolumeID]bool{}
		for _, node := range f.Cluster.Volumes[:3] {
			isUnreachable[f.GetVolumeReport(node).ID] = true
			f.Cluster.Fabric.Redirect(node.Address, "127.0.0.1:1")
			f.Cluster.Fabric.ResetConnections(node.Name)
		}
		time.Sleep(3 * time.Minute)
		for _, key := range keys {
			reachable := slices.DeleteFunc(f.ListReplicas(key),
				func(replica *protocol.Replica) bool { return isUnreachable[replica.VolumeId] })
			require.NotEqual(t, 1, len(reachable), key)
		}
	})
}

func TestCompletionReportsAPartWhoseDisksWereReplaced(t *testing.T) {
	harness.RunWithCluster(t, harness.ConfigureEarlyLoss(3), func(t *testing.T, f *harness.Fixture) {
		upload, err := f.Store.CreateUpload(t.Context(), harness.Bucket, "video", nil)
		require.NoError(t, err)
		part, err := f.Store.PutPart(t.Context(), upload, 1, strings.NewReader("part"), nil)
		require.NoError(t, err)
		for _, node := range f.Cluster.Volumes {
			node.Kill()
		}
		for _, node := range f.Cluster.Volumes {
			node.FS = disktest.New()
			node.Start()
		}
		time.Sleep(20 * time.Second)
		_, err = f.Store.CompleteUpload(t.Context(), upload, []client.Part{part}, nil)
		require.ErrorIs(t, err, client.ErrInvalidPart)
	})
}
