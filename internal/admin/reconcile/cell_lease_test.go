package reconcile_test

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/reconcile"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
)

// requireRefusal requires that a new client of one cell can neither read nor write key.
func (f *fixture) requireRefusal(number int, key, expectedMessage string) {
	f.t.Helper()
	store := f.connectStore(number)
	_, err := store.Head(f.t.Context(), bucket, key)
	require.ErrorIs(f.t, err, client.ErrUnavailable)
	require.ErrorContains(f.t, err, expectedMessage)
	_, err = store.Put(f.t.Context(), bucket, key, strings.NewReader("refused"), nil)
	require.ErrorIs(f.t, err, client.ErrUnavailable)
	err = store.Delete(f.t.Context(), bucket, key, nil)
	require.ErrorIs(f.t, err, client.ErrUnavailable)
}

// requireService requires that a new client of one cell can write and read key.
func (f *fixture) requireService(number int, key string) {
	f.t.Helper()
	f.store = f.connectStore(number)
	expectedETag := f.overwriteKey(key)
	info, err := f.store.Head(f.t.Context(), bucket, key)
	require.NoError(f.t, err)
	require.Equal(f.t, expectedETag, info.ETag)
}

func (f *fixture) restartCells(numbers ...int) {
	for _, number := range numbers {
		f.cluster.Cells[number].KillNodes()
	}
	for _, number := range numbers {
		require.NoError(f.t, f.cluster.Cells[number].RestartNodes())
	}
}

func TestRestartedLostCellsServeNothing(t *testing.T) {
	runWithCells(t, 3, func(t *testing.T, f *fixture) {
		f.putKeys("before")
		f.cluster.Cells[0].KillNodes()
		f.cluster.Cells[1].KillNodes()
		_, err := f.runReconcile(reconcile.Options{LostCells: []uint32{0, 1}, IsForced: true})
		require.NoError(t, err)
		key := findKey("before1", false)
		f.requireService(2, key)

		// Cell 2's cell list would suspend the lost cells, and redirect the client. They still list each other.
		f.cluster.Fabric.Isolate(f.cluster.Cells[2].Coordinators[0].Name)
		f.restartCells(0, 1)
		f.requireRefusal(0, key, "have not yet confirmed")
	})
}

func TestCellThatStartsDuringThePreviewIsNotLeftOut(t *testing.T) {
	runWithCells(t, 2, func(t *testing.T, f *fixture) {
		f.cluster.Cells[0].KillNodes()
		_, err := f.runReconcile(reconcile.Options{
			LostCells: []uint32{0}, IsForced: true,
			ConfirmPlan: func(*reconcile.Plan) error { return f.cluster.Cells[0].RestartNodes() },
		})
		require.ErrorContains(t, err, "cell 0 is not lost")
		f.reconcileCells()
		f.requireService(0, "photo")
	})
}

func TestRestartedCellNeedsOneRunningCellOrAllOrTheOperator(t *testing.T) {
	runWithCells(t, 3, func(t *testing.T, f *fixture) {
		f.restartCells(0, 1, 2)
		f.requireService(0, "photo")

		f.cluster.Cells[2].KillNodes()
		f.restartCells(0)
		f.requireService(0, "photo")

		f.restartCells(0, 1)
		f.requireRefusal(0, "photo", "have not yet confirmed")
		require.NoError(t, f.cells[1].GrantCellLease(t.Context()))
		f.requireService(0, "photo")
	})
}

func TestRollingRestartNeedsNoOtherCell(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := clustertest.StartJoinedCells(t, 2, clustertest.Config{CoordinatorCount: 3, VolumeCount: 3})
		f := &fixture{t: t, cluster: cluster}
		require.NoError(t, f.connectStore(0).CreateBucket(t.Context(), bucket))
		cluster.Cells[1].KillNodes()
		for _, node := range cluster.Cells[0].Coordinators {
			node.Kill()
			time.Sleep(10 * time.Second)
			node.Start()
			time.Sleep(2 * time.Second)
		}
		f.requireService(0, "photo")
	})
}
