// Package celldrop removes the copies that moves and reconciliations leave in the former owners of slots (R33).
package celldrop

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/zalvora/zalstore/internal/admin/backup"
	"github.com/zalvora/zalstore/internal/admin/fsck"
	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
	"github.com/zalvora/zalstore/internal/slot"
)

// Options configures DropCopies.
type Options struct {
	// Slots limits the drop, unless it is nil.
	Slots *slot.Set
	// Backups receives a backup of each owner whose recorded one precedes its ownership.
	Backups backup.Directory
	// IsDeep verifies the checksums of the owners' content, instead of only its presence.
	IsDeep     bool
	OnProgress operator.ProgressFunc
}

// DropCopies begins to drop the released copies of holder, and returns their slots. The holder's leader then removes
// the rows. A copy stays unless its owner has a recorded backup as the owner, and content that can be read.
func DropCopies(ctx context.Context, cells operator.CellList, holder operator.Cell, options Options) (slot.Set, error) {
	held, err := readReport(ctx, holder)
	if err != nil {
		return slot.Set{}, err
	}
	remaining := held.SlotTable.SelectSlots(isReleased).Intersect(*cmp.Or(options.Slots, new(slot.NewFullSet())))
	var dropped slot.Set
	var outageErr error
	for _, owner := range cells {
		if owner.Number == holder.Number || remaining.IsEmpty() {
			continue
		}
		report, err := readReport(ctx, owner)
		if outageErr = cmp.Or(outageErr, err); err != nil {
			continue
		}
		slots := remaining.Intersect(report.SlotTable.SelectSlots(protocol.SlotPhase.IsReadable))
		if slots.IsEmpty() {
			continue
		}
		if err := secureOwner(ctx, owner, report, slots, held.SlotTable, options); err != nil {
			return dropped, fmt.Errorf("cell %d keeps its copy of the slots %v: %w", holder.Number, slots, err)
		}
		if err := beginDrops(ctx, holder, slots, held.SlotTable); err != nil {
			return dropped, err
		}
		dropped, remaining = dropped.Union(slots), remaining.Subtract(slots)
	}
	if !remaining.IsEmpty() {
		return dropped, fmt.Errorf("cell %d keeps its copy of the slots %v: %w", holder.Number, remaining,
			cmp.Or(outageErr, errors.New("no cell owns them yet")))
	}
	return dropped, nil
}

func isReleased(phase protocol.SlotPhase) bool {
	return phase == protocol.SlotPhase_SLOT_RELEASED
}

func readReport(ctx context.Context, cell operator.Cell) (*protocol.CellReport, error) {
	report, err := cell.GetCellReport(ctx)
	if err != nil {
		return nil, fmt.Errorf("cell %d: %w", cell.Number, err)
	}
	return report, report.State.CheckNotReconciling()
}

// secureOwner returns nil once a restore of owner would need nothing of the copies that copyTable describes.
func secureOwner(
	ctx context.Context, owner operator.Cell, report *protocol.CellReport, slots slot.Set, copyTable *protocol.SlotTable,
	options Options,
) error {
	if checkIsBackedUp(report, slots, copyTable) != nil {
		_, err := backup.CreateInDirectory(ctx, owner.Client, owner.Number, options.Backups, options.OnProgress)
		if err != nil {
			return fmt.Errorf("back up cell %d: %w", owner.Number, err)
		}
	}
	result, err := fsck.CheckCluster(ctx, owner.Client,
		fsck.Options{Scope: fsck.Scope{Slots: &slots}, IsDeep: options.IsDeep, OnProgress: options.OnProgress})
	switch {
	case err != nil:
		return fmt.Errorf("check the content of cell %d: %w", owner.Number, err)
	case result.UnreadableChunkCount > 0:
		return fmt.Errorf("cell %d cannot read %d of their chunks; see 'zalstore fsck --cell %[1]d'",
			owner.Number, result.UnreadableChunkCount)
	case !slots.Intersect(result.SkippedSlots).IsEmpty():
		return fmt.Errorf("cell %d has ceased to own them during the check", owner.Number)
	}
	later, err := readReport(ctx, owner)
	if err == nil && later.State.ReconcileToken != report.State.ReconcileToken {
		err = fmt.Errorf("cell %d has been reconciled during the check", owner.Number)
	}
	if err != nil {
		return err
	}
	return checkIsBackedUp(later, slots, copyTable)
}

// checkIsBackedUp returns nil if the cell of report owns each of slots in its last recorded backup and ever since, at a
// higher epoch than copyTable has.
func checkIsBackedUp(report *protocol.CellReport, slots slot.Set, copyTable *protocol.SlotTable) error {
	for number := range slots.All() {
		r := report.SlotTable.FindRange(number)
		if !r.GetPhase().IsReadable() || r.GetEpoch() <= copyTable.FindRange(number).GetEpoch() ||
			r.GetOwnedIndex() > report.LastBackupIndex {
			return fmt.Errorf("cell %d has no recorded backup in which it owns slot %d; repeat the command",
				report.State.Cell, number)
		}
	}
	return nil
}

// beginDrops logs one BeginDrop for each epoch that slots have in copyTable.
func beginDrops(ctx context.Context, holder operator.Cell, slots slot.Set, copyTable *protocol.SlotTable) error {
	slotsByEpoch := map[uint64]slot.Set{}
	for _, r := range copyTable.GetRanges() {
		if selected := r.GetSlots().Intersect(slots); !selected.IsEmpty() {
			slotsByEpoch[r.Epoch] = slotsByEpoch[r.Epoch].Union(selected)
		}
	}
	for _, epoch := range slices.Sorted(maps.Keys(slotsByEpoch)) {
		drop := &protocol.BeginDrop{Slots: slotsByEpoch[epoch].Encode(), Epoch: epoch}
		command := &protocol.Command{Operation: &protocol.Command_BeginDrop{BeginDrop: drop}}
		if _, err := routing.CallLeader(ctx, holder.Router, protocol.MethodApplyCellCommand, command); err != nil {
			return fmt.Errorf("cell %d: %w", holder.Number, err)
		}
	}
	return nil
}

// WaitUntilDropped returns once holder is dropping no slot.
func WaitUntilDropped(ctx context.Context, holder operator.Cell, onProgress operator.ProgressFunc) error {
	return operator.WaitUntil(ctx, func() error {
		report, err := readReport(ctx, holder)
		if err == nil {
			isDropping := func(phase protocol.SlotPhase) bool { return phase == protocol.SlotPhase_SLOT_DROPPING }
			if count := report.SlotTable.SelectSlots(isDropping).Len(); count > 0 {
				err = fmt.Errorf("cell %d is dropping %d slots, and continues without this command", holder.Number, count)
			}
		}
		if err != nil {
			onProgress(err.Error())
		}
		return err
	})
}
