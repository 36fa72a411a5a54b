package regressions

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
	runWithRestorableCluster(t, config, func(t *testing.T, f *restoreFixture) {
		f.runWithoutVolumes(f.cluster.Volumes[3:], func() {
			f.putContent("video", generateContent(1, 9*protocol.MaxChunkBytes)) // It exceeds the read-ahead.
		})
		object, err := f.connectClient("reader", 0).Get(t.Context(), bucket, "video", nil)
		require.NoError(t, err)
		defer object.Close()
		_, err = f.store.Put(t.Context(), bucket, "video", strings.NewReader("overwrite"), nil)
		require.NoError(t, err)
		graceIsEnding := time.After(55 * time.Second)
		f.emptyVolumes(f.cluster.Volumes[:3])
		for _, node := range f.cluster.Volumes[:deadCount] {
			node.Kill()
			time.Sleep(5 * time.Second)
		}
		var removals sync.WaitGroup
		defer removals.Wait()
		for _, node := range f.cluster.Volumes[deadCount:3] {
			id := f.getVolumeReport(node).ID
			removals.Go(func() { assert.NoError(t, f.admin.RemoveVolume(t.Context(), id)) })
		}
		if restartsLastVolume {
			time.Sleep(2 * time.Second)
			f.cluster.Volumes[2].Kill()
			time.Sleep(3 * time.Second)
			f.cluster.Volumes[2].Start()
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
	runWithRestorableCluster(t, config, func(t *testing.T, f *restoreFixture) {
		f.runWithoutVolumes(f.cluster.Volumes[3:], func() { f.putContent("video", generateContent(1, 100)) })
		startTime := time.Now()
		f.putContent("video", generateContent(2, 100))
		f.emptyVolumes(f.cluster.Volumes[:3])
		f.cluster.Fabric.Redirect(f.cluster.Volumes[2].Address, "127.0.0.1:1")
		f.cluster.Fabric.ResetConnections(f.cluster.Volumes[2].Name)
		time.Sleep(time.Minute)
		for _, id := range f.listVolumeIDs(f.cluster.Volumes[:2]) {
			require.NoError(t, f.admin.RemoveVolume(t.Context(), id))
		}
		require.GreaterOrEqual(t, time.Since(startTime), 170*time.Second, "the removals did not wait")
	})
}
