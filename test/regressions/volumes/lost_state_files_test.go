package volumes

import (
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/internal/volume"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

func corruptBothCopies(t *testing.T, node *clustertest.Node, name string) {
	filePath := path.Join(node.DataDirectory, name)
	require.NoError(t, disk.WriteMirroredFile(node.FS, filePath, 1, nil))
	for _, suffix := range []string{"", disk.MirrorSuffix} {
		require.NoError(t, node.FS.(*disktest.FS).FlipBit(filePath+suffix, 0))
	}
}

func TestLastVolumeServesWithoutEitherCopyOfAMirroredFile(t *testing.T) {
	for name, isRetaining := range map[string]bool{
		"identity": true, "retention": true, "root-key-hash": false, "chunks/marker": false,
	} {
		t.Run(name, func(t *testing.T) {
			harness.RunWithCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *harness.Fixture) {
				keys, survivor := f.PutKeys("photo/", 10, 10_000), f.Cluster.Volumes[0]
				for _, node := range f.Cluster.Volumes {
					node.Kill()
				}
				expected, err := volume.ReadState(survivor.FS, survivor.DataDirectory)
				require.NoError(t, err)
				corruptBothCopies(t, survivor, name)
				survivor.Start()
				time.Sleep(30 * time.Second)
				require.Zero(t, f.CountUnreadableKeys(keys))
				actual, err := volume.ReadState(survivor.FS, survivor.DataDirectory)
				require.NoError(t, err)
				require.Equal(t, expected.VolumeID, actual.VolumeID)
				require.Equal(t, isRetaining, actual.LastRetainedTransaction != "0.0")
				warnings := strings.Join(f.GetReport().Warnings, "\n")
				require.Equal(t, isRetaining, strings.Contains(warnings, "the loss of a state file"), warnings)
				require.NotContains(t, warnings, "the restore")
			})
		})
	}
}

func TestDiskOfARunningVolumeIsNotIdentified(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *harness.Fixture) {
		key := f.PutKeys("photo/", 1, 10_000)[0]
		_, err := routing.CallLeader(t.Context(), f.Admin.Router, protocol.MethodIdentifyDisk, &protocol.IdentifyDiskRequest{
			Address: f.Cluster.Volumes[0].Address, Replicas: []*protocol.OwnedReplica{
				{TransactionId: f.ListReplicas(key)[0].TransactionId, Owner: &protocol.Owner{Bucket: harness.Bucket, Key: key}},
			},
		})
		require.ErrorContains(t, err, "is running")
	})
}

func TestVolumeWithoutIdentityAndListedReplicaIsRefused(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *harness.Fixture) {
		node := f.Cluster.Volumes[0]
		require.NoError(t, f.Store.Delete(t.Context(), harness.Bucket, f.PutKeys("photo/", 1, 10_000)[0], nil))
		node.Kill()
		corruptBothCopies(t, node, "identity")
		node.Start()
		time.Sleep(10 * time.Second)
		require.ErrorContains(t, node.Stop(), "the metadata lists none of its replicas")
	})
}

func TestColdStartEndsAlthoughEveryWitnessHasLostItsIdentity(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *harness.Fixture) {
		keys, nodes := f.PutKeys("photo/", 10, 10_000), slices.Concat(f.Cluster.Coordinators, f.Cluster.Volumes)
		time.Sleep(5 * time.Second)
		for _, node := range nodes {
			node.Kill()
		}
		for _, node := range f.Cluster.Volumes {
			corruptBothCopies(t, node, "identity")
		}
		for _, node := range nodes {
			node.Start()
		}
		time.Sleep(30 * time.Second)
		require.Zero(t, f.CountUnreadableKeys(keys))
	})
}
