package cell_test

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/admin/backup"
	"github.com/zalvora/zalstore/internal/admin/cell"
	"github.com/zalvora/zalstore/internal/admin/celldrop"
	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/coordinator"
	"github.com/zalvora/zalstore/internal/coordinator/handover"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/slot"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
)

const (
	photoCount, photoBytes = 40, 100_000
	// slowRate lets a move of the photos, beyond the limiter's burst, last for several seconds.
	slowRate = 1 << 20
)

// runWithLimits starts cells whose source has the photos and one object of a full chunk, which uses up the burst.
func runWithLimits(t *testing.T, limits handover.ExportLimits, test func(*testing.T, *fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		config := newClusterConfig()
		config.ConfigureCoordinator = func(config *coordinator.Config) {
			config.DeletionGrace, config.ExportLimits = deletionGrace, limits
		}
		f := newFixture(t, clustertest.StartJoinedCells(t, 2, config))
		require.NoError(t, f.CreateBucket(t.Context(), bucket))
		f.putContent("large", protocol.MaxChunkBytes)
		for index := range photoCount {
			f.putContent(fmt.Sprint("photo-", index), photoBytes)
		}
		test(t, f)
	})
}

// fillDisks makes another process take the free space of nodes.
func (f *fixture) fillDisks(nodes []*clustertest.Node) (restoreSpace func()) {
	for _, node := range nodes {
		fs := node.FS.(*disktest.FS)
		fs.SetCapacity(fs.GetAllocatedBytes() + 16<<20)
	}
	time.Sleep(2 * time.Second)
	for _, node := range nodes {
		file, err := node.FS.(*disktest.FS).OpenSparseFile("other")
		require.NoError(f.t, err)
		require.True(f.t, disk.IsFull(file.Allocate(0, 1<<30)))
		require.NoError(f.t, file.Close())
	}
	time.Sleep(2 * time.Second)
	return func() {
		for _, node := range nodes {
			require.NoError(f.t, node.FS.Remove("other"))
			node.FS.(*disktest.FS).SetCapacity(10 << 30)
		}
		time.Sleep(5 * time.Second)
	}
}

// startMove leaves a move unfinished, with a part of the content in the destination.
func (f *fixture) startMove() {
	ctx, cancel := context.WithTimeout(f.t.Context(), 3*time.Second)
	defer cancel()
	options := cell.MoveOptions{BytesPerSecond: slowRate}
	require.Error(f.t, cell.Move(ctx, f.source, f.destination, slot.NewFullSet(), options))
	require.Positive(f.t, f.countReplicas(1))
}

func (f *fixture) listCells() operator.CellList {
	return operator.CellList{{Number: 0, Client: f.source}, {Number: 1, Client: f.destination}}
}

// requireMoveIsUndone requires that both cells have ended the move, and that the destination has erased its copy.
func (f *fixture) requireMoveIsUndone() {
	time.Sleep(4 * deletionGrace)
	require.Nil(f.t, f.getState(f.source).Move)
	require.Equal(f.t, protocol.SlotPhase_SLOT_ABSENT, f.getState(f.destination).SlotTable.FindRange(0).GetPhase())
	require.Zero(f.t, f.countReplicas(1))
}

func (f *fixture) requireMoveKeeps(expected []storedVersion) {
	require.NoError(f.t, f.moveAllSlots(cell.MoveOptions{}))
	require.Equal(f.t, expected, f.readAllVersions())
	f.checkCell(f.destination)
}

var nodesByRole = map[string]func(*clustertest.Cluster) []*clustertest.Node{
	"coordinators": func(c *clustertest.Cluster) []*clustertest.Node { return c.Coordinators },
	"volumes":      func(c *clustertest.Cluster) []*clustertest.Node { return c.Volumes },
}

func TestMoveToAFullCellFailsQuicklyAndCanBeCancelled(t *testing.T) {
	for role, selectNodes := range nodesByRole {
		t.Run(role, func(t *testing.T) {
			runWithLimits(t, handover.ExportLimits{}, func(t *testing.T, f *fixture) {
				expected := f.readAllVersions()
				f.startMove()
				restoreSpace := f.fillDisks(selectNodes(f.cells.Cells[1]))
				startTime := time.Now()
				require.ErrorContains(t, f.moveAllSlots(cell.MoveOptions{}), "the destination is full")
				require.Less(t, time.Since(startTime), 10*time.Second)
				_, err := cell.PlanMoves(t.Context(), f.listCells(), f.listCells()[1], slot.NewFullSet())
				require.ErrorContains(t, err, "cell 1 refuses puts")
				require.Equal(t, expected, f.readAllVersions())

				_, err = cell.CancelMoves(t.Context(), f.listCells(), f.listCells())
				require.NoError(t, err)
				f.requireMoveIsUndone()
				restoreSpace()
				f.requireMoveKeeps(expected)
			})
		})
	}
}

func TestMoveAndDropFreeAFullSource(t *testing.T) {
	for role, selectNodes := range nodesByRole {
		t.Run(role, func(t *testing.T) {
			runWithLimits(t, handover.ExportLimits{}, func(t *testing.T, f *fixture) {
				expected := f.readAllVersions()
				f.fillDisks(selectNodes(f.cells.Cells[0]))
				cells := f.listCells()
				_, err := cell.PlanMoves(t.Context(), cells, cells[1], slot.NewFullSet())
				require.NoError(t, err)
				backups, ignoreProgress := backup.Directory{Path: t.TempDir()}, func(string) {}
				_, err = backup.CreateInDirectory(t.Context(), f.source, 0, backups, ignoreProgress)
				require.NoError(t, err)
				f.requireMoveKeeps(expected)

				_, err = celldrop.DropCopies(t.Context(), cells, cells[0],
					celldrop.Options{Backups: backups, OnProgress: ignoreProgress})
				require.NoError(t, err)
				require.NoError(t, celldrop.WaitUntilDropped(t.Context(), cells[0], ignoreProgress))
				time.Sleep(4 * deletionGrace)
				require.Zero(t, f.countReplicas(0))
			})
		})
	}
}

func TestExportWithALongJournalIsCancelled(t *testing.T) {
	runWithLimits(t, handover.ExportLimits{MaxJournalLength: 20}, func(t *testing.T, f *fixture) {
		f.startMove()
		for index := range 21 {
			time.Sleep(time.Second)
			require.NotNil(t, f.getState(f.source).Move)
			f.putContent(fmt.Sprint("later-", index), 10)
		}
		f.requireMoveIsUndone()
		f.requireMoveKeeps(f.readAllVersions())
	})
}

func TestExportIsCancelledOnlyWithoutACommand(t *testing.T) {
	const idleTimeout = 20 * time.Second
	runWithLimits(t, handover.ExportLimits{IdleTimeout: idleTimeout}, func(t *testing.T, f *fixture) {
		expected := f.readAllVersions()
		f.startMove()
		time.Sleep(idleTimeout / 2)
		view, err := f.source.Router.FetchLeaderView(t.Context())
		require.NoError(t, err)
		require.GreaterOrEqual(t, view.ExportIdleMillis, idleTimeout.Milliseconds()/2)
		time.Sleep(idleTimeout / 2)
		f.requireMoveIsUndone()

		// The only page of the scan takes twice the timeout.
		var progress []cell.Progress
		require.NoError(t, f.moveAllSlots(cell.MoveOptions{
			BytesPerSecond: photoCount * photoBytes / 40, OnProgress: func(p cell.Progress) { progress = append(progress, p) },
		}))
		middle := progress[len(progress)/2]
		require.False(t, middle.IsScanComplete)
		require.Positive(t, middle.VersionCount, "the progress stands still during a page")
		require.Less(t, middle.ContentBytes, middle.TotalContentBytes)
		require.Equal(t, expected, f.readAllVersions())
	})
}
