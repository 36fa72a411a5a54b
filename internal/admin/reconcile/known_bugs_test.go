package reconcile_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/reconcile"
	"github.com/zalvora/zalstore/internal/admin/recovery"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/internal/testutil/knownbug"
)

// requireCurrentOrUnavailable requires that Head of key through store returns expectedETag or ErrUnavailable.
func (f *fixture) requireCurrentOrUnavailable(store *client.Client, key, expectedETag string) {
	f.t.Helper()
	info, err := store.Head(f.t.Context(), bucket, key)
	if err != nil {
		require.NotErrorIs(f.t, err, client.ErrNotFound, "Head reported an acknowledged key as absent")
		require.ErrorIs(f.t, err, client.ErrUnavailable)
		return
	}
	require.Equal(f.t, expectedETag, info.ETag, "Head returned the ETag of an overwritten version")
}

// overwriteKey writes new content to key, and returns its ETag.
func (f *fixture) overwriteKey(key string) string {
	info, err := f.store.Put(f.t.Context(), bucket, key, strings.NewReader("new content"), nil)
	require.NoError(f.t, err)
	return info.ETag
}

func TestRestartedLostCellServesNoStaleVersion(t *testing.T) {
	knownbug.ExpectFailure(t, knownbug.Bug{
		Title:   "A cell that was declared lost serves its old slots after a restart",
		Failure: "Head returned the ETag of an overwritten version",
	})
	runWithCells(t, 2, func(t *testing.T, f *fixture) {
		f.putKeys("before")
		lost, remaining := f.cluster.Cells[0], f.cluster.Cells[1]
		lost.KillNodes()
		_, err := f.runReconcile(reconcile.Options{LostCells: []uint32{0}, IsForced: true})
		require.NoError(t, err)
		f.store = f.connectStore(1)
		key := findKey("before1", false)
		expectedETag := f.overwriteKey(key)

		// Cell 1's cell list would suspend cell 0, and redirect the client.
		f.cluster.Fabric.Isolate(remaining.Coordinators[0].Name)
		require.NoError(t, lost.RestartNodes())
		f.requireCurrentOrUnavailable(f.connectStore(0), key, expectedETag)
	})
}

func TestMetadataWithoutACellListServesNoLookupAfterItsVolumesAreLost(t *testing.T) {
	knownbug.ExpectFailure(t, knownbug.Bug{
		Title:   "A backup from before `cell add` answers for all slots once its volumes are lost",
		Failure: "Head returned the ETag of an overwritten version",
	})
	runWithSeparateCells(t, 2, func(t *testing.T, f *fixture) {
		f.putKeys("before")
		earlyPath := f.createBackup(0)
		require.NoError(t, f.cluster.AddCell(t, 1))
		require.NoError(t, f.moveSlots(t.Context(), 0, 1))
		key := findKey("before1", true)
		expectedETag := f.overwriteKey(key)

		config := f.newRecoveryConfig(0, disktest.New())
		config.SkipsFence = true
		f.cluster.Cells[1].KillNodes() // Its announcements would stop the restored cluster.
		f.cluster.Cells[0].KillNodes()
		_, err := recovery.RestoreBackup(t.Context(), config, earlyPath)
		require.NoError(t, err)
		f.cluster.Cells[0].Coordinators[0].Start()
		_, err = f.connectStore(0).Head(t.Context(), bucket, key)
		require.ErrorIs(t, err, client.ErrUnavailable)

		// An empty disk at a volume's address makes the coordinator declare that volume lost.
		for _, node := range f.cluster.Cells[0].Volumes {
			node.FS = disktest.New()
			node.Start()
		}
		time.Sleep(10 * time.Second)
		f.requireCurrentOrUnavailable(f.connectStore(0), key, expectedETag)
	})
}
