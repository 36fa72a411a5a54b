package reconcile_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/backup"
	"github.com/zalvora/zalstore/internal/admin/celldrop"
	"github.com/zalvora/zalstore/internal/admin/reconcile"
	"github.com/zalvora/zalstore/internal/admin/recovery"
	"github.com/zalvora/zalstore/internal/metadata"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
)

const (
	owned, exporting    = protocol.SlotPhase_SLOT_OWNED, protocol.SlotPhase_SLOT_EXPORTING
	sealed, released    = protocol.SlotPhase_SLOT_SEALED, protocol.SlotPhase_SLOT_RELEASED
	absent, importing   = protocol.SlotPhase_SLOT_ABSENT, protocol.SlotPhase_SLOT_IMPORTING
	accepted            = protocol.SlotPhase_SLOT_ACCEPTED
	notRestored, noStop = protocol.SlotPhase(-1), protocol.SlotPhase(-1)
)

// phaseDisks holds a copy of the coordinator's disk at each phase of movedSlots, by cell.
type phaseDisks [2]map[protocol.SlotPhase]*disktest.FS

// moveAndCloneDisks moves movedSlots to cell 1. Once either cell has reached stopPhase, it cuts the link between the
// cells and stops the command.
func (f *fixture) moveAndCloneDisks(stopPhase protocol.SlotPhase) phaseDisks {
	disks := phaseDisks{{owned: f.cloneDisk(0)}, {absent: f.cloneDisk(1)}}
	ctx, cancel := context.WithCancel(f.t.Context())
	defer cancel()
	f.setApplyHook(func(store *metadata.Store) {
		number, phase := int(store.GetCellState().Cell), getMovedPhase(store.GetSlotTable())
		if disks[number][phase] != nil {
			return
		}
		if disks[number][phase] = f.cloneDisk(number); phase == stopPhase {
			first, second := f.cluster.Cells[0].Coordinators[0].Name, f.cluster.Cells[1].Coordinators[0].Name
			f.cluster.Fabric.Block(first, second)
			f.cluster.Fabric.Block(second, first)
			cancel()
		}
	})
	if err := f.moveSlots(ctx, 0, 1); stopPhase == noStop {
		require.NoError(f.t, err)
	} else {
		require.Error(f.t, ctx.Err(), "the move ended before it reached the phase: %v", err)
	}
	return disks
}

// finishRestore takes the steps that follow a reconciliation, and requires that no key is missing afterwards.
func (f *fixture) finishRestore(restoredCells []int) {
	for _, number := range restoredCells {
		f.reinstateWrites(number)
	}
	require.Equal(f.t, f.expected, f.readKeys())
	for number := range f.cells {
		require.NoError(f.t, f.dropCopies(number))
	}
	for _, number := range restoredCells {
		require.NoError(f.t, f.releaseRetained(number))
	}
	f.putKeys("last")
	f.requireIntact()
}

func formatPhases(phases ...protocol.SlotPhase) string {
	return strings.NewReplacer("slot_", "", "-1", "none").Replace(strings.ToLower(fmt.Sprint(phases)))
}

func TestRestoreAtEveryPhaseLosesNoKey(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		stopPhase protocol.SlotPhase
		// restoredPhases holds the phase to which each cell returns.
		restoredPhases [2]protocol.SlotPhase
		expectedOwner  int
	}{
		{noStop, [2]protocol.SlotPhase{owned, notRestored}, 1},
		{noStop, [2]protocol.SlotPhase{exporting, notRestored}, 1},
		{noStop, [2]protocol.SlotPhase{sealed, notRestored}, 1},
		{noStop, [2]protocol.SlotPhase{released, notRestored}, 1},
		{noStop, [2]protocol.SlotPhase{notRestored, absent}, 0},
		{noStop, [2]protocol.SlotPhase{notRestored, importing}, 0},
		{noStop, [2]protocol.SlotPhase{notRestored, accepted}, 0},
		{noStop, [2]protocol.SlotPhase{notRestored, owned}, 1},
		{noStop, [2]protocol.SlotPhase{owned, absent}, 0},
		{noStop, [2]protocol.SlotPhase{exporting, accepted}, 0},
		{noStop, [2]protocol.SlotPhase{sealed, accepted}, 0},
		{noStop, [2]protocol.SlotPhase{sealed, owned}, 1},
		{noStop, [2]protocol.SlotPhase{released, importing}, 0},
		{noStop, [2]protocol.SlotPhase{released, owned}, 1},
		{exporting, [2]protocol.SlotPhase{exporting, notRestored}, 0},
		{exporting, [2]protocol.SlotPhase{notRestored, importing}, 0},
		{accepted, [2]protocol.SlotPhase{sealed, notRestored}, 0},
		{accepted, [2]protocol.SlotPhase{notRestored, accepted}, 0},
		{released, [2]protocol.SlotPhase{released, notRestored}, 0},
		{released, [2]protocol.SlotPhase{notRestored, accepted}, 0},
	} {
		t.Run(formatPhases(test.stopPhase, test.restoredPhases[0], test.restoredPhases[1]), func(t *testing.T) {
			runWithCells(t, 2, func(t *testing.T, f *fixture) {
				f.putKeys("before")
				disks := f.moveAndCloneDisks(test.stopPhase)
				time.Sleep(time.Second)
				f.setApplyHook(nil)
				if test.stopPhase == noStop {
					f.putKeys("after")
				}
				var restoredCells []int
				for number, phase := range test.restoredPhases {
					if phase != notRestored {
						f.recoverDisk(number, disks[number][phase])
						restoredCells = append(restoredCells, number)
						require.Equal(t, phase, getMovedPhase(f.getReport(number).SlotTable))
					}
				}
				f.cluster.Fabric.Heal()
				time.Sleep(3 * time.Second)
				f.reconcileCells()
				require.Equal(t, owned, getMovedPhase(f.getReport(test.expectedOwner).SlotTable))
				actual := f.readKeys()
				for key, content := range f.expected {
					if strings.HasPrefix(key, "before") {
						require.Equal(t, content, actual[key], key)
					}
				}
				f.finishRestore(restoredCells)
			})
		})
	}
}

func TestSuspendedCellServesNothing(t *testing.T) {
	runWithCells(t, 2, func(t *testing.T, f *fixture) {
		f.putKeys("before")
		path := f.createBackup(0)
		require.NoError(t, f.moveSlots(t.Context(), 0, 1))
		movedKey, keptKey := findKey("before1", true), findKey("before1", false)
		require.NoError(t, f.store.Delete(t.Context(), bucket, movedKey, nil))
		delete(f.expected, movedKey)
		f.restoreBackup(0, path)

		// The restored cell calls every slot its own, and still has the deleted key.
		for _, key := range []string{movedKey, keptKey} {
			_, err := routing.CallAny(t.Context(), f.cells[0].Router, protocol.MethodLookup,
				&protocol.LookupRequest{Bucket: bucket, Key: key, SupportedVersion: protocol.SupportedClusterVersion})
			require.ErrorContains(t, err, "suspended")
		}
		_, err := f.store.Put(t.Context(), bucket, keptKey, strings.NewReader("lost"), nil)
		require.ErrorIs(t, err, client.ErrUnavailable)
		require.ErrorIs(t, f.store.CreateBucket(t.Context(), "later"), client.ErrUnavailable)
		_, err = f.store.List(t.Context(), bucket, nil)
		require.ErrorIs(t, err, client.ErrUnavailable)
		_, err = f.connectStore(1).Head(t.Context(), bucket, findKey("before2", true))
		require.NoError(t, err)

		require.Equal(t, movedSlots.String(), f.reconcileCells().Cells[0].ReleasedSlots)
		f.requireIntact()
		_, err = f.runReconcile(reconcile.Options{})
		require.ErrorIs(t, err, reconcile.ErrNothingToReconcile)
	})
}

func TestRestoredSourceKeepsNoClaimToWhatItHasDropped(t *testing.T) {
	runWithCells(t, 2, func(t *testing.T, f *fixture) {
		f.putKeys("before")
		path := f.createBackup(0)
		require.NoError(t, f.moveSlots(t.Context(), 0, 1))
		require.NoError(t, f.dropCopies(0))
		f.restoreBackup(0, path)
		f.reconcileCells()
		f.requireIntact()
		require.Empty(t, f.reinstateWrites(0))
		require.ErrorContains(t, f.releaseRetained(0), "zalstore cell drop")
		f.finishRestore([]int{0})
	})
}

func TestDropLeavesABackupFromWhichTheOwnerCanBeRestored(t *testing.T) {
	runWithCells(t, 2, func(t *testing.T, f *fixture) {
		f.putKeys("before")
		require.NoError(t, f.moveSlots(t.Context(), 0, 1))
		require.NoError(t, f.dropCopies(0))
		require.Equal(t, absent, getMovedPhase(f.getReport(0).SlotTable))
		f.putKeys("after")
		paths, err := filepath.Glob(filepath.Join(f.backups.Path, "cell-1-*"))
		require.NoError(t, err)
		require.Len(t, paths, 1)
		f.restoreBackup(1, paths[0])
		f.reconcileCells()
		require.Len(t, f.reinstateWrites(1), 3)
		f.finishRestore([]int{1})
	})
}

func TestOlderBackupNeedsForceAndTheRetainedReplicas(t *testing.T) {
	runWithCells(t, 2, func(t *testing.T, f *fixture) {
		f.putKeys("before")
		path := f.createBackup(1)
		require.NoError(t, f.moveSlots(t.Context(), 0, 1))
		require.NoError(t, f.dropCopies(0))
		f.restoreBackup(1, path)
		_, err := f.runReconcile(reconcile.Options{})
		require.ErrorContains(t, err, "--force")
		require.False(t, f.getReport(0).State.IsFenced)
		plan, err := f.runReconcile(reconcile.Options{IsForced: true})
		require.NoError(t, err)
		require.Equal(t, movedSlots.String(), plan.ForcedSlots)
		f.finishRestore([]int{1})
	})
}

func TestCopyStaysWhileTheOwnerCannotReadItsContent(t *testing.T) {
	runWithCells(t, 2, func(t *testing.T, f *fixture) {
		f.putKeys("before")
		require.NoError(t, f.moveSlots(t.Context(), 0, 1))
		blockedPath := filepath.Join(f.backups.Path, "file")
		require.NoError(t, os.WriteFile(blockedPath, nil, 0o600))
		_, err := celldrop.DropCopies(t.Context(), f.cells, f.cells[0],
			celldrop.Options{Backups: backup.Directory{Path: blockedPath}, OnProgress: ignoreProgress})
		require.ErrorContains(t, err, "back up cell 1")

		for _, node := range f.cluster.Cells[1].Volumes {
			f.cluster.Fabric.Block("operator", node.Name)
		}
		require.ErrorContains(t, f.dropCopies(0), "cannot read")
		require.Equal(t, released, getMovedPhase(f.getReport(0).SlotTable))
	})
}

func TestRestoreRefusesMetadataThatWouldNotBeSuspendedOrIsAnotherCells(t *testing.T) {
	runWithSeparateCells(t, 2, func(t *testing.T, f *fixture) {
		earlyPath := f.createBackup(0)
		require.NoError(t, f.cluster.AddCell(t, 1))
		otherPath := f.createBackup(1)
		config := f.newRecoveryConfig(0, disktest.New())
		_, err := recovery.RestoreBackup(t.Context(), config, earlyPath)
		require.ErrorContains(t, err, "belongs to a cluster of several cells")
		_, err = recovery.RestoreBackup(t.Context(), config, otherPath)
		require.ErrorContains(t, err, "is a coordinator of cell 0")

		f.cluster.Cells[0].KillNodes()
		config.Cell, config.SkipsFence = new(uint32(0)), true
		_, err = recovery.RestoreBackup(t.Context(), config, earlyPath)
		require.ErrorContains(t, err, "the configuration names cells")
		_, err = recovery.RestoreBackup(t.Context(), config, otherPath)
		require.ErrorContains(t, err, "belongs to cell 1, expected cell 0")
	})
}

func TestVolumesRefuseMetadataWithoutACellList(t *testing.T) {
	runWithSeparateCells(t, 2, func(t *testing.T, f *fixture) {
		f.putKeys("before")
		earlyPath := f.createBackup(0)
		require.NoError(t, f.cluster.AddCell(t, 1))
		laterPath := f.createBackup(0)
		config := f.newRecoveryConfig(0, disktest.New())
		config.SkipsFence = true
		cluster := f.cluster.Cells[0]
		cluster.KillNodes()
		plan, err := recovery.RestoreBackup(t.Context(), config, earlyPath)
		require.NoError(t, err)
		f.selectSuccessor(0, plan)
		cluster.Coordinators[0].Start()
		for _, node := range cluster.Volumes {
			node.Start()
		}
		time.Sleep(10 * time.Second)
		for _, node := range cluster.Volumes {
			require.ErrorContains(t, node.Stop(), "belongs to a cluster of several cells")
		}
		_, err = f.connectStore(0).Head(t.Context(), bucket, findKey("before1", true))
		require.ErrorIs(t, err, client.ErrUnavailable)

		config = f.newRecoveryConfig(0, disktest.New())
		config.SkipsFence = true
		plan, err = recovery.RestoreBackup(t.Context(), config, laterPath)
		require.NoError(t, err)
		f.startSuccessor(0, plan)
		f.reconcileCells()
		f.requireIntact()
	})
}

// cloneVolumeDisks returns a copy of the disk of each volume of a cell.
func (f *fixture) cloneVolumeDisks(number int) (disks []*disktest.FS) {
	for _, node := range f.cluster.Cells[number].Volumes {
		disks = append(disks, node.FS.(*disktest.FS).Clone())
	}
	return disks
}

// rollBackCell restarts a cell on an earlier result of cloneDisk. Its volumes keep their marks,
// but get the witness registers of volumeDisks, because a coordinator does not start below the present ones.
func (f *fixture) rollBackCell(number int, fs *disktest.FS, volumeDisks []*disktest.FS) {
	cluster := f.cluster.Cells[number]
	cluster.KillNodes()
	cluster.Coordinators[0].FS = fs
	cluster.Coordinators[0].Start()
	for index, node := range cluster.Volumes {
		path := node.FS.PathJoin(node.DataDirectory, "witness")
		require.NoError(f.t, vfs.CopyAcrossFS(volumeDisks[index], path, node.FS, path))
		node.Start()
	}
	time.Sleep(10 * time.Second)
	f.connectClients()
}

func (f *fixture) dismissVolumes(number int) error {
	report, err := f.cells[number].GetReport(f.t.Context())
	require.NoError(f.t, err)
	require.NotEmpty(f.t, report.ListAheadVolumes())
	return f.cells[number].DismissVolumes(f.t.Context(), report.ListAheadVolumes())
}

func TestDismissalSuspendsTheCellAtTheEpochOfItsSeal(t *testing.T) {
	runWithCells(t, 2, func(t *testing.T, f *fixture) {
		f.putKeys("before")
		volumeDisks := f.cloneVolumeDisks(0)
		disks := f.moveAndCloneDisks(noStop)
		f.putKeys("after")
		f.rollBackCell(0, disks[0][sealed], volumeDisks)
		require.NoError(t, f.dismissVolumes(0))
		require.NoError(t, f.cluster.Cells[0].WaitUntilWritable(3))
		require.True(t, f.getReport(0).State.IsSuspended)
		require.Equal(t, sealed, getMovedPhase(f.getReport(0).SlotTable))
		f.reconcileCells()
		f.finishRestore([]int{0})
	})
}

func TestDismissalRefusesMetadataWithoutACellList(t *testing.T) {
	runWithSeparateCells(t, 2, func(t *testing.T, f *fixture) {
		volumeDisks, fs := f.cloneVolumeDisks(0), f.cloneDisk(0)
		require.NoError(t, f.cluster.AddCell(t, 1))
		f.putKeys("after")
		f.rollBackCell(0, fs, volumeDisks)
		require.ErrorContains(t, f.dismissVolumes(0), "belongs to a cluster of several cells")
	})
}
