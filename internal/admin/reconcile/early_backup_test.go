package reconcile_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/admin/fsck"
	"github.com/zalvora/zalstore/internal/admin/recovery"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
)

// restoreOnEmptyDisks restores cell 0 from path, and gives all of its volumes an empty disk, which makes the
// coordinator declare the former ones lost.
func (f *fixture) restoreOnEmptyDisks(path string) {
	config := f.newRecoveryConfig(0, disktest.New())
	config.SkipsFence = true
	f.cluster.Cells[0].KillNodes()
	_, err := recovery.RestoreBackup(f.t.Context(), config, path)
	require.NoError(f.t, err)
	f.cluster.Cells[0].Coordinators[0].Start()
	for _, node := range f.cluster.Cells[0].Volumes {
		node.FS = disktest.New()
		node.Start()
	}
	time.Sleep(10 * time.Second)
}

func TestMetadataWithoutACellListServesNothingAfterItsVolumesAreLost(t *testing.T) {
	runWithSeparateCells(t, 2, func(t *testing.T, f *fixture) {
		f.putKeys("before")
		earlyPath := f.createBackup(0)
		require.NoError(t, f.cluster.AddCell(t, 1))
		require.NoError(t, f.moveSlots(t.Context(), 0, 1))
		key := findKey("before1", true)
		f.overwriteKey(key)

		f.cluster.Cells[1].KillNodes()
		f.restoreOnEmptyDisks(earlyPath)
		f.requireRefusal(0, key, "zalstore cell add")
	})
}

func TestForcedReleaseConfirmsARestoreWhoseVolumesAreLost(t *testing.T) {
	runWithSeparateCells(t, 1, func(t *testing.T, f *fixture) {
		f.putKeys("before")
		f.restoreOnEmptyDisks(f.createBackup(0))
		f.requireRefusal(0, "photo", "retained release --force")

		f.connectClients()
		preview, err := f.getRestoredCell(0).PreviewRelease(t.Context())
		require.NoError(t, err)
		require.NoError(t, fsck.ReleaseRetained(t.Context(), preview, true, ignoreProgress))
		f.requireService(0, "photo")
		f.restartCells(0)
		f.requireService(0, "photo")
	})
}

func TestVolumeThatMissedTheAdditionDoesNotOutweighTheOthers(t *testing.T) {
	runWithVolumes(t, 2, 4, func(t *testing.T, f *fixture) {
		f.putKeys("before")
		earlyPath := f.createBackup(0)
		f.cluster.Cells[0].Volumes[0].Kill()
		time.Sleep(10 * time.Second)
		require.NoError(t, f.cluster.AddCell(t, 1))

		config := f.newRecoveryConfig(0, disktest.New())
		f.cluster.Cells[0].KillNodes()
		f.cluster.Cells[1].KillNodes()
		config.SkipsFence = true
		plan, err := recovery.RestoreBackup(t.Context(), config, earlyPath)
		require.NoError(t, err)
		f.selectSuccessor(0, plan)
		for _, node := range slices.Concat(f.cluster.Cells[0].Coordinators, f.cluster.Cells[0].Volumes) {
			node.Start()
		}
		time.Sleep(10 * time.Second)
		f.requireRefusal(0, findKey("before1", true), "has no cell list")
		for _, node := range f.cluster.Cells[0].Volumes[1:] {
			require.ErrorContains(t, node.Stop(), "the volume belongs to a cluster of several cells")
		}
	})
}
