package reconcile

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/slot"
)

// ErrNothingToReconcile is returned if no cell is suspended, fenced or lost, and all have the same settings.
var ErrNothingToReconcile = errors.New("no cell is suspended, fenced or lost")

// Options are the operator's choices for Run.
type Options struct {
	// LostCells are gone for good.
	LostCells []uint32
	// IsForced accepts an owner that lacks rows of its slots.
	IsForced bool
	// ConfirmPlan is called before anything changes, and again if the plan differs once the cells are fenced. Its error
	// cancels the reconciliation. It may be nil.
	ConfirmPlan func(*Plan) error
}

// Plan describes a reconciliation. Its JSON form is the output of 'zalstore cell reconcile --json'.
type Plan struct {
	Cells []CellPlan `json:"cells"`
	// LostCells are left out from now on.
	LostCells []uint32 `json:"lost_cells,omitempty"`
	// SettingsCell has the newest settings.
	SettingsCell uint32 `json:"settings_cell"`
	// ForcedSlots may lack keys, or have outdated ones.
	ForcedSlots string `json:"forced_slots,omitempty"`

	owners      *assignment
	followsLoss bool
}

// CellPlan is the part of a Plan that concerns one cell.
type CellPlan struct {
	Cell           uint32 `json:"cell"`
	WasSuspended   bool   `json:"was_suspended"`
	OwnedSlotCount int    `json:"owned_slot_count"`
	// GainedSlots were not readable in the cell, and ReleasedSlots no longer are.
	GainedSlots   string `json:"gained_slots,omitempty"`
	ReleasedSlots string `json:"released_slots,omitempty"`
	// DeletedBuckets have been deleted since the cell's backup.
	DeletedBuckets []string `json:"deleted_buckets,omitempty"`
	// HasDiverged means that the cell has changes of settings that an earlier reconciliation has discarded.
	HasDiverged bool `json:"has_diverged,omitempty"`
}

// Run reconciles the cells. It can be repeated after any failure.
func Run(ctx context.Context, config Config, options Options) (*Plan, error) {
	config.reportProgress("contacting the cells")
	found, err := findCells(ctx, config, options.LostCells)
	defer found.close()
	if err != nil {
		return nil, err
	}
	if err := found.checkLostCellsAreSilent(ctx, previewSilenceDuration); err != nil {
		return nil, err
	}
	if !found.needsReconciliation() {
		return nil, ErrNothingToReconcile
	}
	preview, err := confirmPlan(ctx, found, options, nil)
	if err != nil {
		return nil, err
	}
	config.reportProgress("fencing the cells")
	if err := fenceCells(ctx, found.cells); err != nil {
		return nil, err
	}
	// A lost cell that starts from now on gets no cell lease, because the fenced cells confirm none.
	if err := found.checkLostCellsAreSilent(ctx, silenceDuration); err != nil {
		return nil, fmt.Errorf("%w; no setting can change until 'zalstore cell reconcile' succeeds", err)
	}
	plan, err := confirmPlan(ctx, found, options, preview)
	if err != nil {
		return nil, err
	}
	config.reportProgress("copying the settings of cell %d, and resuming the cells", plan.SettingsCell)
	return plan, resumeCells(ctx, found.cells, found.lostCells, plan.owners, plan.followsLoss)
}

func (c *cell) needsReconciliation() bool {
	return c.report.State.IsSuspended || c.report.State.IsFenced
}

// listNewlyLostCells returns the lost cells that some remaining cell still lists, or that none has recorded.
func (c *cluster) listNewlyLostCells() []uint32 {
	return slices.DeleteFunc(slices.Clone(c.lostCells), func(number uint32) bool {
		return !slices.ContainsFunc(c.cells, func(remaining *cell) bool {
			return !remaining.isJoining() && !slices.Contains(remaining.report.State.List.GetLostCells(), number)
		})
	})
}

func (c *cluster) needsReconciliation() bool {
	// The cells differ by one revision while a change is being delivered, and by more if one has lost changes.
	isOutOfStep := func(other *cell) bool {
		home, revision := c.cells[0].report.State, other.report.State.SettingsRevision
		return revision != home.SettingsRevision && (home.Undelivered == nil || revision+1 != home.SettingsRevision)
	}
	return len(c.listNewlyLostCells()) > 0 || slices.ContainsFunc(c.cells, (*cell).needsReconciliation) ||
		slices.ContainsFunc(c.cells, isOutOfStep)
}

// confirmPlan returns the plan for the cells' latest reports. It asks the operator unless that equals confirmed.
func confirmPlan(ctx context.Context, found *cluster, options Options, confirmed *Plan) (*Plan, error) {
	plan, err := newPlan(ctx, found)
	switch {
	case err != nil:
		return nil, err
	case plan.ForcedSlots != "" && !options.IsForced:
		return nil, fmt.Errorf("no cell has a current and complete copy of the slots %s: restore the latest backup of "+
			"their owner, or pass --force to give up the keys that are missing", plan.ForcedSlots)
	case options.ConfirmPlan == nil || confirmed != nil && confirmed.FormatPreview() == plan.FormatPreview():
		return plan, nil
	default:
		return plan, options.ConfirmPlan(plan)
	}
}

func newPlan(ctx context.Context, found *cluster) (*Plan, error) {
	owners, err := assignSlots(listReports(found.cells))
	if err != nil {
		return nil, err
	}
	merged, err := mergeSettings(ctx, found.cells)
	if err != nil {
		return nil, err
	}
	plan := &Plan{LostCells: found.listNewlyLostCells(), SettingsCell: merged.source.number, owners: owners}
	forced := owners.incomplete
	if plan.followsLoss = len(plan.LostCells) > 0; plan.followsLoss {
		// The lost cell may have been their owner, even if a restored cell calls them its own.
		forced = forced.Union(owners.unserved)
	}
	plan.ForcedSlots = formatSlots(forced)
	for _, c := range found.cells {
		owned, readable := owners.slotsByCell[c.number], c.report.SlotTable.SelectSlots(protocol.SlotPhase.IsReadable)
		plan.Cells = append(plan.Cells, CellPlan{
			Cell: c.number, WasSuspended: c.report.State.IsSuspended, OwnedSlotCount: owned.Len(),
			GainedSlots: formatSlots(owned.Subtract(readable)), ReleasedSlots: formatSlots(readable.Subtract(owned)),
			DeletedBuckets: merged.deletedBuckets[c.number], HasDiverged: slices.Contains(merged.divergedCells, c.number),
		})
		plan.followsLoss = plan.followsLoss || c.report.State.IsSuspended && !c.isJoining()
	}
	return plan, nil
}

// formatSlots returns the empty string for no slots.
func formatSlots(slots slot.Set) string {
	if slots.IsEmpty() {
		return ""
	}
	return slots.String()
}

// FormatPreview explains the plan to the operator who must confirm it.
func (p *Plan) FormatPreview() string {
	lines := []string{
		fmt.Sprintf("This cancels every move, and gives all cells the settings of cell %d.", p.SettingsCell),
	}
	addLine := func(isNeeded bool, format string, arguments ...any) {
		if isNeeded {
			lines = append(lines, fmt.Sprintf(format, arguments...))
		}
	}
	for _, c := range p.Cells {
		addLine(true, "Cell %d will own %d slots.", c.Cell, c.OwnedSlotCount)
		addLine(c.GainedSlots != "", "  It gains the slots %s.", c.GainedSlots)
		addLine(c.ReleasedSlots != "", "  It keeps only a copy of the slots %s.", c.ReleasedSlots)
		addLine(len(c.DeletedBuckets) > 0, "  It drops the buckets that were deleted after its backup: %s.",
			strings.Join(c.DeletedBuckets, ", "))
		addLine(c.HasDiverged,
			"  It has settings that an earlier restore has undone. Only its buckets and their versioning return.")
	}
	addLine(len(p.LostCells) > 0, "The cells %v are left out for good. Never start their nodes again.", p.LostCells)
	addLine(p.ForcedSlots != "", "Keys in the slots %s MAY BE MISSING OR OUTDATED.", p.ForcedSlots)
	addLine(p.followsLoss, "The lifecycle rules of every bucket are suspended.")
	return strings.Join(lines, "\n")
}
