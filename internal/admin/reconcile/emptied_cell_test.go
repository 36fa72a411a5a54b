package reconcile_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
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

		require.NoError(t, f.cells[0].ClearAnnouncements(t.Context()))
		for range 2 {
			time.Sleep(5 * time.Second)
			_, err := f.connectStore(0).ListBuckets(t.Context())
			require.NoError(t, err)
			f.restartCells(0)
		}
	})
}

func TestEmptiedFirstCellFormsNoClusterAfterARestart(t *testing.T) {
	runWithCells(t, 2, func(t *testing.T, f *fixture) {
		require.ErrorContains(t, f.cells[1].ClearAnnouncements(t.Context()), "belongs to cell 1")
		key, _ := f.emptyFirstCell()
		f.requireNoFormation(key)
		f.cluster.Cells[1].KillNodes()
		f.cluster.Cells[0].KillNodes()
		f.requireNoFormation(key)

		require.NoError(t, f.cells[0].ClearAnnouncements(t.Context()))
		require.NoError(t, f.cluster.Cells[0].RestartNodes())
	})
}

func TestCoordinatorThatMissedTheAnnouncementServesNothing(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := clustertest.StartSeparateCells(t, 1, clustertest.Config{CoordinatorCount: 3, VolumeCount: 3})
		cell := cluster.Cells[0]
		admin := cell.NewOperator()
		defer admin.Close()
		_, err := protocol.MethodAnnounceCell.Call(t.Context(), admin.RPC.GetPeer(cell.CoordinatorAddresses[0]),
			&protocol.CellRecord{ClusterId: 1})
		require.NoError(t, err)
		time.Sleep(time.Second)
		cell.KillNodes()
		for _, node := range slices.Concat(cell.Coordinators[1:], cell.Volumes) {
			node.Start()
		}
		time.Sleep(10 * time.Second)
		f := &fixture{t: t, cluster: cluster}
		require.ErrorContains(t, f.connectStore(0).CreateBucket(t.Context(), bucket), "expects cell 0")

		require.ErrorContains(t, admin.ClearAnnouncements(t.Context()), "only 2 of")
		cell.Coordinators[0].Start()
		time.Sleep(10 * time.Second)
		require.NoError(t, admin.ClearAnnouncements(t.Context()))
		time.Sleep(10 * time.Second)
		require.NoError(t, f.connectStore(0).CreateBucket(t.Context(), bucket))
	})
}
