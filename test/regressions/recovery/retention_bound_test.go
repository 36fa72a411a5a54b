package recovery

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/internal/volume"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

func TestReadErrorsDuringMoveDoNotShortenRetention(t *testing.T) {
	harness.RunWithRestorableCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *harness.RestoreFixture) {
		path, _ := f.CreateBackup()
		keys, survivor := f.PutKeys("photo/", 10, 1000), f.Cluster.Volumes[0]
		for _, node := range f.Cluster.Volumes {
			if node.Kill(); node != survivor {
				node.FS = disktest.New()
			}
		}
		require.NoError(t, survivor.FS.RemoveAll(filepath.Join(survivor.DataDirectory, volume.StoreDirectoryName, "index")))
		survivor.FS.(*disktest.FS).SetInjector(harness.FailSegmentReads)
		for _, node := range f.Cluster.Coordinators {
			node.Kill()
		}
		for _, node := range f.Cluster.Volumes {
			node.Start()
		}
		f.IsRestoreForced = true
		f.RestoreCluster(path)
		require.Zero(t, f.GetVolumeReport(survivor).LiveBytes, "the read errors hide the replicas")
		_, summary := f.RecoverWrites()
		require.ErrorContains(t, summary.GetError(), "read errors at the start of volume "+survivor.Name)

		survivor.FS.(*disktest.FS).SetInjector(nil)
		f.MoveVolumes(f.Cluster.Volumes...)
		f.PutContent("temporary", []byte("written after the retention has got its bound"))
		require.NoError(t, f.Store.Delete(t.Context(), harness.Bucket, "temporary", nil))
		time.Sleep(time.Minute)
		entries, summary := f.RecoverWrites()
		require.Len(t, entries, len(keys))
		for index, key := range keys {
			f.RequireObject(summary.Bucket, entries[key][0].RecoveredKey, harness.GenerateContent(index, 1000))
		}
	})
}

// An interrupted release has ended the retention, and has sent no deletion.
func TestEndOfRetentionErasesDeadReplicas(t *testing.T) {
	harness.RunWithRestorableCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *harness.RestoreFixture) {
		path, _ := f.CreateBackup()
		f.PutKeys("photo/", 4, 4<<20) // The scrubber needs 32 s for them.
		f.RestoreCluster(path)
		time.Sleep(20 * time.Second) // The sweep and the scrub of the start end.

		endRetention(f, f.Cluster.Volumes)
		time.Sleep(10 * time.Second)
		require.Zero(t, f.GetReport().Usage.LiveBytes)
	})
}
