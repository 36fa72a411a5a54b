package reconcile_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/metadata"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
)

const (
	owned, exporting    = protocol.SlotPhase_SLOT_OWNED, protocol.SlotPhase_SLOT_EXPORTING
	sealed, released    = protocol.SlotPhase_SLOT_SEALED, protocol.SlotPhase_SLOT_RELEASED
	absent, importing   = protocol.SlotPhase_SLOT_ABSENT, protocol.SlotPhase_SLOT_IMPORTING
	accepted, dropping  = protocol.SlotPhase_SLOT_ACCEPTED, protocol.SlotPhase_SLOT_DROPPING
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
	return strings.ReplaceAll(strings.ToLower(fmt.Sprint(phases)), "slot_", "")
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
