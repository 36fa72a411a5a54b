package reconcile_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/internal/testutil/knownbug"
)

// emptyFirstCell writes a key to cell 1, and then stops cell 0 and replaces its disks. It returns the key and its ETag.
func (f *fixture) emptyFirstCell() (key, etag string) {
	require.NoError(f.t, f.moveSlots(f.t.Context(), 0, 1))
	key = findKey("photo", true)
	etag = f.overwriteKey(key)
	emptied := f.cluster.Cells[0]
	emptied.KillNodes()
	for _, node := range slices.Concat(emptied.Coordinators, emptied.Volumes) {
		node.FS = disktest.New()
	}
	return key, etag
}

// requireNoFormation starts the emptied cell 0, and requires that it forms no cluster and serves no lookup of key.
func (f *fixture) requireNoFormation(key string) {
	require.Error(f.t, f.cluster.Cells[0].RestartNodes())
	_, err := f.connectStore(0).Head(f.t.Context(), bucket, key)
	require.ErrorIs(f.t, err, client.ErrUnavailable)
}

func TestEmptiedFirstCellFormsNoClusterBesideAnotherCell(t *testing.T) {
	runWithCells(t, 2, func(t *testing.T, f *fixture) {
		key, _ := f.emptyFirstCell()
		f.requireNoFormation(key)
	})
}

func TestEmptiedFirstCellFormsNoClusterWithAConfiguredClusterID(t *testing.T) {
	runWithCells(t, 2, func(t *testing.T, f *fixture) {
		f.configuredClusterID = f.getReport(0).Record.ClusterId
		key, _ := f.emptyFirstCell()
		f.cluster.Cells[1].KillNodes()
		f.requireNoFormation(key)
	})
}

func TestClusterInPlaceOfTheFirstCellStopsServingOnceAnotherCellReturns(t *testing.T) {
	runWithCells(t, 2, func(t *testing.T, f *fixture) {
		key, _ := f.emptyFirstCell()
		f.cluster.Cells[1].KillNodes()
		require.NoError(t, f.cluster.Cells[0].RestartNodes())
		require.NoError(t, f.cluster.Cells[1].RestartNodes())
		time.Sleep(time.Second)
		f.cluster.Cells[1].KillNodes()

		store := f.connectStore(0)
		_, err := store.Head(t.Context(), bucket, key)
		require.ErrorIs(t, err, client.ErrUnavailable)
		require.ErrorContains(t, err, "expects cell 0")
		require.ErrorIs(t, store.CreateBucket(t.Context(), bucket), client.ErrUnavailable)
	})
}

func TestNewClientRefusesAnEmptiedFirstCellThatNoOtherCellReaches(t *testing.T) {
	knownbug.ExpectFailure(t, knownbug.Bug{
		Title:   "With outdated files, an emptied first cell passes for the cluster until another cell reaches it",
		Failure: "Head reported an acknowledged key as absent",
	})
	runWithCells(t, 2, func(t *testing.T, f *fixture) {
		key, expectedETag := f.emptyFirstCell()
		f.cluster.Cells[1].KillNodes()
		require.NoError(t, f.cluster.Cells[0].RestartNodes())
		f.requireCurrentOrUnavailable(f.connectStore(0), key, expectedETag)
	})
}

func TestClusterInPlaceOfTheFirstCellServesNothingAfterARestart(t *testing.T) {
	knownbug.ExpectFailure(t, knownbug.Bug{
		Title:   "A cluster in place of the first cell serves again after a restart",
		Failure: "Head reported an acknowledged key as absent",
	})
	runWithCells(t, 2, func(t *testing.T, f *fixture) {
		key, expectedETag := f.emptyFirstCell()
		emptied, other := f.cluster.Cells[0], f.cluster.Cells[1]
		other.KillNodes()
		require.NoError(t, emptied.RestartNodes())
		require.NoError(t, other.RestartNodes())
		time.Sleep(time.Second)
		other.KillNodes()

		emptied.Coordinators[0].Kill()
		emptied.Coordinators[0].Start()
		f.requireCurrentOrUnavailable(f.connectStore(0), key, expectedETag)
	})
}
