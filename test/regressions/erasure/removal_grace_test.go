package erasure

import (
	"io"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/coordinator"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

func TestRemovalOfVolumesKeepsDeletionGrace(t *testing.T) {
	checkDownloadSurvivesRemovals(t, 0, false)
}

func TestRemovalBesideDeadVolumesKeepsDeletionGrace(t *testing.T) {
	t.Run("1 dead", func(t *testing.T) { checkDownloadSurvivesRemovals(t, 1, false) })
	t.Run("2 dead", func(t *testing.T) { checkDownloadSurvivesRemovals(t, 2, false) })
}

func TestWaitingRemovalKeepsDeletionGraceAcrossRestart(t *testing.T) {
	checkDownloadSurvivesRemovals(t, 2, true)
}

// checkDownloadSurvivesRemovals kills deadCount of an overwritten object's 3 volumes, and removes the others.
func checkDownloadSurvivesRemovals(t *testing.T, deadCount int, restartsLastVolume bool) {
	config := clustertest.Config{
		ConfigureCoordinator: func(config *coordinator.Config) { config.DeletionGrace = time.Minute },
	}
	harness.RunWithRestorableCluster(t, config, func(t *testing.T, f *harness.RestoreFixture) {
		f.RunWithoutVolumes(f.Cluster.Volumes[3:], func() {
			f.PutContent("video", harness.GenerateContent(1, 9*protocol.MaxChunkBytes)) // It exceeds the read-ahead.
		})
		object, err := f.ConnectClient("reader", 0).Get(t.Context(), harness.Bucket, "video", nil)
		require.NoError(t, err)
		defer object.Close()
		_, err = f.Store.Put(t.Context(), harness.Bucket, "video", strings.NewReader("overwrite"), nil)
		require.NoError(t, err)
		graceIsEnding := time.After(55 * time.Second)
		f.EmptyVolumes(f.Cluster.Volumes[:3])
		for _, node := range f.Cluster.Volumes[:deadCount] {
			node.Kill()
			time.Sleep(5 * time.Second)
		}
		var removals sync.WaitGroup
		defer removals.Wait()
		for _, node := range f.Cluster.Volumes[deadCount:3] {
			id := f.GetVolumeReport(node).ID
			removals.Go(func() { assert.NoError(t, f.Admin.RemoveVolume(t.Context(), id)) })
		}
		if restartsLastVolume {
			time.Sleep(2 * time.Second)
			f.Cluster.Volumes[2].Kill()
			time.Sleep(3 * time.Second)
			f.Cluster.Volumes[2].Start()
		}
		<-graceIsEnding

		_, err = io.ReadAll(object)
		require.NoError(t, err, "the replaced version is unreadable within the grace")
	})
}

func TestRemovalBesideUnreachableVolumeWaitsForDeletionGrace(t *testing.T) {
	config := clustertest.Config{
		ConfigureCoordinator: func(config *coordinator.Config) { config.DeletionGrace = 3 * time.Minute },
	}
	harness.RunWithRestorableCluster(t, config, func(t *testing.T, f *harness.RestoreFixture) {
		f.RunWithoutVolumes(f.Cluster.Volumes[3:], func() { f.PutContent("video", harness.GenerateContent(1, 100)) })
		startTime := time.Now()
		f.PutContent("video", harness.GenerateContent(2, 100))
		f.EmptyVolumes(f.Cluster.Volumes[:3])
		f.Cluster.Fabric.Redirect(f.Cluster.Volumes[2].Address, "127.0.0.1:1")
		f.Cluster.Fabric.ResetConnections(f.Cluster.Volumes[2].Name)
		time.Sleep(time.Minute)
		for _, id := range f.ListVolumeIDs(f.Cluster.Volumes[:2]) {
			require.NoError(t, f.Admin.RemoveVolume(t.Context(), id))
		}
		require.GreaterOrEqual(t, time.Since(startTime), 170*time.Second, "the removals did not wait")
	})
}
