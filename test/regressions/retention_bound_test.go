package regressions

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/internal/volume"
)

func TestReadErrorsDuringMoveDoNotShortenRetention(t *testing.T) {
	runWithRestorableCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *restoreFixture) {
		path, _ := f.createBackup()
		keys, survivor := f.putKeys("photo/", 10, 1000), f.cluster.Volumes[0]
		for _, node := range f.cluster.Volumes {
			if node.Kill(); node != survivor {
				node.FS = disktest.New()
			}
		}
		require.NoError(t, survivor.FS.RemoveAll(filepath.Join(survivor.DataDirectory, volume.StoreDirectoryName, "index")))
		survivor.FS.(*disktest.FS).SetInjector(failSegmentReads)
		for _, node := range f.cluster.Coordinators {
			node.Kill()
		}
		for _, node := range f.cluster.Volumes {
			node.Start()
		}
		f.isRestoreForced = true
		f.restoreCluster(path)
		require.Zero(t, f.getVolumeReport(survivor).LiveBytes, "the read errors hide the replicas")
		_, summary := f.recoverWrites()
		require.ErrorContains(t, summary.GetError(), "read errors at the start of volume "+survivor.Name)

		survivor.FS.(*disktest.FS).SetInjector(nil)
		f.moveVolumes(f.cluster.Volumes...)
		f.putContent("temporary", []byte("written after the retention has got its bound"))
		require.NoError(t, f.store.Delete(t.Context(), bucket, "temporary", nil))
		time.Sleep(time.Minute)
		entries, summary := f.recoverWrites()
		require.Len(t, entries, len(keys))
		for index, key := range keys {
			f.requireObject(summary.Bucket, entries[key][0].RecoveredKey, generateContent(index, 1000))
		}
	})
}

// An interrupted release has ended the retention, and has sent no deletion.
func TestEndOfRetentionErasesDeadReplicas(t *testing.T) {
	runWithRestorableCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *restoreFixture) {
		path, _ := f.createBackup()
		f.putKeys("photo/", 4, 4<<20) // The scrubber needs 32 s for them.
		f.restoreCluster(path)
		time.Sleep(20 * time.Second) // The sweep and the scrub of the start end.

		f.endRetention(f.cluster.Volumes)
		time.Sleep(10 * time.Second)
		require.Zero(t, f.getReport().Usage.LiveBytes)
	})
}
