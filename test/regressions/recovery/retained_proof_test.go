package recovery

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
	"github.com/zalvora/zalstore/test/regressions/harness"
)

func addVolumes(f *harness.RestoreFixture, count int) []*clustertest.Node {
	for range count {
		f.Cluster.AddVolume()
	}
	time.Sleep(10 * time.Second)
	return f.Cluster.Volumes[len(f.Cluster.Volumes)-count:]
}

func TestRecoveryFailsWithoutVolumesThatWereAddedAfterBackup(t *testing.T) {
	harness.RunWithRestorableCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.RestoreFixture) {
		path, _ := f.CreateBackup()
		original := f.Cluster.Volumes
		added := addVolumes(f, 4)
		f.EmptyVolumes(added[3:])
		require.NoError(t, f.Admin.RemoveVolume(t.Context(), f.GetVolumeReport(added[3]).ID))
		added[3].Kill()
		f.Cluster.Volumes = f.Cluster.Volumes[:len(original)+3]
		f.RunWithoutVolumes(original, func() { f.PutKeys("photo/", 1, 100) })
		f.RestoreCoordinators(path)
		f.MoveVolumes(original...)

		entries, summary := f.RecoverWrites()
		require.Empty(t, entries)
		require.ErrorContains(t, summary.GetError(), added[0].Address)
		require.Len(t, summary.UnsearchedVolumes, 3)
		require.ErrorContains(t, releaseRetained(f, previewRelease(f), false), added[0].Address)

		f.MoveVolumes(f.Cluster.Volumes[:len(original)+2]...)
		entries, _ = f.RecoverWrites()
		require.Len(t, entries, 1)
		require.NoError(t, releaseRetained(f, previewRelease(f), true))

		// The next recovery does not expect the volume that was given up.
		f.WaitUntilHealthy()
		path, _ = f.CreateBackup()
		f.RestoreCoordinators(path)
		f.MoveVolumes(f.Cluster.Volumes[:len(original)+2]...)
		_, summary = f.RecoverWrites()
		require.NoError(t, summary.GetError())
	})
}

func TestReleaseNeedsRecoveryThatCoversEveryVolume(t *testing.T) {
	harness.RunWithRestorableCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.RestoreFixture) {
		path, _ := f.CreateBackup()
		f.PutKeys("photo/", 10, 100)
		f.RestoreCoordinators(path)
		f.MoveVolumes(f.Cluster.Volumes[:3]...)
		f.RecoverWrites()
		f.MoveVolumes(f.Cluster.Volumes...)
		require.ErrorContains(t, releaseRetained(f, previewRelease(f), false), "has not succeeded")

		f.RecoverWrites()
		require.NoError(t, releaseRetained(f, previewRelease(f), false))
	})
}

func TestLeaderRemovesNoVolumeBeforeAnyHasMoved(t *testing.T) {
	harness.RunWithRestorableCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.RestoreFixture) {
		request := &protocol.RemoveVolumeRequest{VolumeId: f.GetVolumeReport(f.Cluster.Volumes[0]).ID}
		removeVolume := func() error {
			_, err := routing.CallLeader(t.Context(), f.Admin.Router, protocol.MethodRemoveVolume, request)
			return err
		}
		f.EmptyVolumes(f.Cluster.Volumes[:1])
		path, _ := f.CreateBackup()
		f.RestoreCoordinators(path)
		f.Admin = f.Cluster.NewOperator()
		t.Cleanup(f.Admin.Close)
		for _, emptyVolumeCount := range []int{0, 3} {
			addVolumes(f, emptyVolumeCount)
			var text strings.Builder
			f.GetReport().WriteText(&text)
			require.NotContains(t, text.String(), "volume remove")
			require.ErrorContains(t, removeVolume(), "retained release")
		}

		require.NoError(t, releaseRetained(f, previewRelease(f), true))
		require.NoError(t, removeVolume())
	})
}

func TestRetainedReplicaWithIDOfLiveWriteIsListed(t *testing.T) {
	harness.RunWithRestorableCluster(t, clustertest.Config{VolumeCount: 4}, func(t *testing.T, f *harness.RestoreFixture) {
		replicas := f.ListReplicas(f.PutKeys("photo/", 1, 100)[0])
		path, _ := f.CreateBackup()
		status, err := f.Admin.GetLeaderStatus(t.Context())
		require.NoError(t, err)
		for _, replica := range replicas {
			status.Volumes = slices.DeleteFunc(status.Volumes, func(volume *protocol.VolumeStatus) bool {
				return volume.Volume.VolumeId == replica.VolumeId
			})
		}
		other, payload := status.Volumes[0].Volume, []byte("a write of another history")
		_, _, err = protocol.MethodStage.CallWithPayload(t.Context(), f.Admin.RPC.GetPeer(other.Address),
			&protocol.StageRequest{
				ClusterId: status.ClusterId, VolumeId: other.VolumeId, TransactionId: replicas[0].TransactionId,
				Owner: &protocol.Owner{Bucket: harness.Bucket, Key: "lost"}, Checksum: protocol.ComputeChunkChecksum(payload),
			}, buffer.Wrap(payload))
		require.NoError(t, err)
		f.RestoreCluster(path)
		require.Equal(t, 1, previewRelease(f).ReplicaCount)
	})
}

func TestDeletedRetentionFilesEraseNothing(t *testing.T) {
	retentionNamePattern := regexp.MustCompile("retention|retain")
	for name, isRunning := range map[string]bool{"running": true, "stopped": false} {
		t.Run(name, func(t *testing.T) {
			config := clustertest.Config{VolumeCount: 3}
			harness.RunWithRestorableCluster(t, config, func(t *testing.T, f *harness.RestoreFixture) {
				path, _ := f.CreateBackup()
				keys := f.PutKeys("photo/", 5, 100)
				f.RestoreCluster(path)
				for _, node := range f.Cluster.Volumes {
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
				f.MoveVolumes(f.Cluster.Volumes...)
				time.Sleep(time.Minute)
				entries, _ := f.RecoverWrites()
				require.Len(t, entries, len(keys))
			})
		})
	}
}
