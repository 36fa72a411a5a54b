package stripes

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

// loseFragments removes the first count fragments of key, unnoticed by the leader. Its former replicas remain.
func (f *fixture) loseFragments(key string, count int) {
	nodes := f.listFragmentNodes(key)
	for index, fragment := range f.ListReplicas(key)[:count] {
		require.NoError(f.T, f.Cluster.LoseReplicas(nodes[index].Address, fragment.TransactionId))
	}
}

func TestChunkWithIntactFormerReplicasIsNotLost(t *testing.T) {
	runWithVolumes(t, 6, 6, func(t *testing.T, f *fixture) {
		f.putPhotos(1)
		f.convert(1)
		f.loseFragments("photo-0", 3) // A 3+2 stripe needs 3 fragments.
		require.EqualValues(t, 1, f.getStatus().Stripes.Counts.FormerChunkCount)
		result := f.runFsck()
		require.Zero(t, result.UnreadableChunkCount)
		require.Len(t, result.Problems, 3)
		require.Equal(t, "chunk 0 has 2 of 5 fragments, and is read from a former replica", result.Problems[0].Detail)
		f.requireRange("photo-0", 70_000, 1000)
		f.requireContents()

		f.waitForRepair()
		f.freeReplicas()
		f.requireIntact()
	})
}

func TestBackupKeepsFormerReplicasOfAStripeWithUnreportedDamage(t *testing.T) {
	runWithVolumes(t, 6, 6, func(t *testing.T, f *fixture) {
		f.putPhotos(1)
		f.convert(1)
		f.loseFragments("photo-0", 5)
		require.Zero(t, f.getStatus().Repair.BacklogCount)
		f.CreateBackup()
		time.Sleep(deletionGrace + 10*time.Second)
		require.EqualValues(t, 1, f.getStatus().Stripes.Counts.FormerChunkCount)

		// The check has queued the fragments for repair, and the next scan needs no further backup.
		time.Sleep(time.Minute)
		require.Zero(t, f.getStatus().Stripes.Counts.GetFormerChunkCount())
		f.requireIntact()
	})
}

func TestStripeOnLostVolumesIsRebuiltFromAFormerReplica(t *testing.T) {
	runWithVolumes(t, 6, 6, func(t *testing.T, f *fixture) {
		f.putPhotos(1)
		survivor := f.listFragmentNodes("photo-0")[0]
		f.convert(1)
		nodes := slices.DeleteFunc(f.listFragmentNodes("photo-0"),
			func(node *clustertest.Node) bool { return node == survivor })[:3]
		harness.KillNodes(nodes)
		f.requireContents()
		for _, node := range nodes {
			node.FS = disktest.New()
			node.Start()
		}
		f.waitForRepair()
		f.freeReplicas()
		f.requireIntact()
	})
}

func TestRemovalKeepsTheFormerReplicaOfAnUnreadableStripe(t *testing.T) {
	runWithVolumes(t, 7, 7, func(t *testing.T, f *fixture) {
		f.putPhotos(1)
		drained := f.listFragmentNodes("photo-0")[0]
		f.convert(1)
		f.drainVolume(drained)
		id, nodes := f.GetVolumeReport(drained).ID, f.listFragmentNodes("photo-0")[:4]
		harness.KillNodes(nodes)
		time.Sleep(5 * time.Second)
		require.ErrorContains(t, f.Admin.RemoveVolume(t.Context(), id), "may hold the last copy")
		f.requireContents()

		for _, node := range nodes {
			node.Start()
		}
		time.Sleep(5 * time.Second)
		require.NoError(t, f.Admin.RemoveVolume(t.Context(), id))
		f.requireContents()
	}, disableRepair)
}
