package regressions

import (
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
)

func (f *restoreFixture) addVolumes(count int) []*clustertest.Node {
	for range count {
		f.cluster.AddVolume()
	}
	time.Sleep(10 * time.Second)
	return f.cluster.Volumes[len(f.cluster.Volumes)-count:]
}

func TestRecoveryFailsWithoutVolumesThatWereAddedAfterBackup(t *testing.T) {
	runWithRestorableCluster(t, clustertest.Config{}, func(t *testing.T, f *restoreFixture) {
		path, _ := f.createBackup()
		original := f.cluster.Volumes
		added := f.addVolumes(4)
		f.emptyVolumes(added[3:])
		require.NoError(t, f.admin.RemoveVolume(t.Context(), f.getVolumeReport(added[3]).ID))
		added[3].Kill()
		f.cluster.Volumes = f.cluster.Volumes[:len(original)+3]
		f.runWithoutVolumes(original, func() { f.putKeys("photo/", 1, 100) })
		f.restoreCoordinators(path)
		f.moveVolumes(original...)

		entries, summary := f.recoverWrites()
		require.Empty(t, entries)
		require.ErrorContains(t, summary.GetError(), added[0].Address)
		require.Len(t, summary.UnsearchedVolumes, 3)
		require.ErrorContains(t, f.releaseRetained(f.previewRelease(), false), added[0].Address)

		f.moveVolumes(f.cluster.Volumes[:len(original)+2]...)
		entries, _ = f.recoverWrites()
		require.Len(t, entries, 1)
		require.NoError(t, f.releaseRetained(f.previewRelease(), true))

		// The next recovery does not expect the volume that was given up.
		f.waitUntilHealthy()
		path, _ = f.createBackup()
		f.restoreCoordinators(path)
		f.moveVolumes(f.cluster.Volumes[:len(original)+2]...)
		_, summary = f.recoverWrites()
		require.NoError(t, summary.GetError())
	})
}

func TestReleaseNeedsRecoveryThatCoversEveryVolume(t *testing.T) {
	runWithRestorableCluster(t, clustertest.Config{}, func(t *testing.T, f *restoreFixture) {
		path, _ := f.createBackup()
		f.putKeys("photo/", 10, 100)
		f.restoreCoordinators(path)
		f.moveVolumes(f.cluster.Volumes[:3]...)
		f.recoverWrites()
		f.moveVolumes(f.cluster.Volumes...)
		require.ErrorContains(t, f.releaseRetained(f.previewRelease(), false), "has not succeeded")

		f.recoverWrites()
		require.NoError(t, f.releaseRetained(f.previewRelease(), false))
	})
}

func TestLeaderRemovesNoVolumeBeforeAnyHasMoved(t *testing.T) {
	runWithRestorableCluster(t, clustertest.Config{}, func(t *testing.T, f *restoreFixture) {
		request := &protocol.RemoveVolumeRequest{VolumeId: f.getVolumeReport(f.cluster.Volumes[0]).ID}
		removeVolume := func() error {
			_, err := routing.CallLeader(t.Context(), f.admin.Router, protocol.MethodRemoveVolume, request)
			return err
		}
		f.emptyVolumes(f.cluster.Volumes[:1])
		path, _ := f.createBackup()
		f.restoreCoordinators(path)
		f.admin = f.cluster.NewOperator()
		t.Cleanup(f.admin.Close)
		for _, emptyVolumeCount := range []int{0, 3} {
			f.addVolumes(emptyVolumeCount)
			var text strings.Builder
			f.getReport().WriteText(&text)
			require.NotContains(t, text.String(), "volume remove")
			require.ErrorContains(t, removeVolume(), "retained release")
		}

		require.NoError(t, f.releaseRetained(f.previewRelease(), true))
		require.NoError(t, removeVolume())
	})
}

func TestRetainedReplicaWithIDOfLiveWriteIsListed(t *testing.T) {
	runWithRestorableCluster(t, clustertest.Config{VolumeCount: 4}, func(t *testing.T, f *restoreFixture) {
		replicas := f.listReplicas(f.putKeys("photo/", 1, 100)[0])
		path, _ := f.createBackup()
		status, err := f.admin.GetLeaderStatus(t.Context())
		require.NoError(t, err)
		for _, replica := range replicas {
			status.Volumes = slices.DeleteFunc(status.Volumes, func(volume *protocol.VolumeStatus) bool {
				return volume.Volume.VolumeId == replica.VolumeId
			})
		}
		other, payload := status.Volumes[0].Volume, []byte("a write of another history")
		_, _, err = protocol.MethodStage.CallWithPayload(t.Context(), f.admin.RPC.GetPeer(other.Address),
			&protocol.StageRequest{
				ClusterId: status.ClusterId, VolumeId: other.VolumeId, TransactionId: replicas[0].TransactionId,
				Owner: &protocol.Owner{Bucket: bucket, Key: "lost"}, Checksum: protocol.ComputeChunkChecksum(payload),
			}, buffer.Wrap(payload))
		require.NoError(t, err)
		f.restoreCluster(path)
		require.Equal(t, 1, f.previewRelease().ReplicaCount)
	})
}

func TestDeletedRetentionFilesEraseNothing(t *testing.T) {
	retentionNamePattern := regexp.MustCompile("retention|retain")
	for name, isRunning := range map[string]bool{"running": true, "stopped": false} {
		t.Run(name, func(t *testing.T) {
			runWithRestorableCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *restoreFixture) {
				path, _ := f.createBackup()
				keys := f.putKeys("photo/", 5, 100)
				f.restoreCluster(path)
				for _, node := range f.cluster.Volumes {
					if !isRunning {
						node.Kill()
					}
					names, err := node.FS.List(node.DataDirectory)
					require.NoError(t, err)
					names = slices.DeleteFunc(names, func(name string) bool { return !retentionNamePattern.MatchString(name) })
					require.Contains(t, names, "retention"+disk.MirrorSuffix)
					for _, name := range names {
						require.NoError(t, node.FS.RemoveAll(filepath.Join(node.DataDirectory, name)))
					}
				}
				time.Sleep(5 * time.Second)
				f.moveVolumes(f.cluster.Volumes...)
				time.Sleep(time.Minute)
				entries, _ := f.recoverWrites()
				require.Len(t, entries, len(keys))
			})
		})
	}
}
