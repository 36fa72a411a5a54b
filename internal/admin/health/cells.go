package health

import (
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/slot"
)

// copyWarningAge is that of the alert ZalstoreSlotCopiesKept.
const copyWarningAge = 24 * time.Hour

// States of a cell, besides StateDown.
const (
	StateHealthy  State = "healthy"
	StateDegraded State = "degraded"
	// StateAnswering is that of a cell whose nodes have not been probed.
	StateAnswering State = "answering"
)

// CellReport summarizes one of several cells.
type CellReport struct {
	Number uint32 `json:"cell"`
	State  State  `json:"state"`
	// Error is the cause of StateDown. The other fields are then zero.
	Error     string `json:"error,omitempty"`
	ClusterID string `json:"cluster_id"`
	Leader    string `json:"leader"`
	// OwnedSlots has the syntax of 'zalstore cell move --slots'.
	OwnedSlots     string `json:"owned_slots"`
	OwnedSlotCount int    `json:"owned_slot_count"`
	// CopiedSlotCount counts the slots of which the cell has rows without being their owner.
	CopiedSlotCount int `json:"copied_slot_count"`
	// IsSuspended and IsFenced mean that the cell waits for 'zalstore cell reconcile'. The slots of a suspended one may be
	// outdated.
	IsSuspended bool `json:"suspended,omitempty"`
	IsFenced    bool `json:"fenced,omitempty"`
	// IsUnconfirmed means that the cell has restarted, and serves nothing until other cells confirm it (R36).
	IsUnconfirmed bool `json:"unconfirmed,omitempty"`
	// Export is nil unless the cell is the source of a move.
	Export *ExportReport `json:"export,omitempty"`
	// The remaining fields are zero in StateAnswering.
	VolumeCount      int   `json:"volume_count"`
	Usage            Usage `json:"usage"`
	BackupAgeSeconds int64 `json:"backup_age_seconds"`
	HasBackup        bool  `json:"has_backup"`

	slots *protocol.SlotTable
}

// NewCellReport interprets the view of a cell's leader, or the error with which none has answered.
func NewCellReport(number uint32, view *protocol.View, err error) CellReport {
	if err != nil {
		line, _, _ := strings.Cut(err.Error(), "\n")
		return CellReport{Number: number, State: StateDown, Error: line}
	}
	owned := view.SlotTable.SelectSlots(protocol.SlotPhase.IsReadable)
	return CellReport{
		Number: number, State: StateAnswering, ClusterID: protocol.FormatClusterID(view.ClusterId),
		Leader: view.LeaderAddress, OwnedSlots: owned.String(), OwnedSlotCount: owned.Len(),
		CopiedSlotCount: view.SlotTable.SelectSlots(protocol.SlotPhase.IsCopy).Len(), slots: view.SlotTable,
		IsSuspended: view.IsCellSuspended, IsFenced: view.IsCellFenced,
		Export:        newExportReport(view),
		IsUnconfirmed: len(view.CellList.GetCells()) > 1 && !view.HasCellLease && !view.IsCellSuspended,
	}
}

// FindMisownedSlots returns the slots that none of cells owns, and those that several own. While a cell is down,
// suspended or unconfirmed, the first result is empty.
func FindMisownedSlots(cells []CellReport) (unowned, shared slot.Set) {
	var owned slot.Set
	isComplete := len(cells) > 0
	for _, cell := range cells {
		if cell.State == StateDown || cell.IsSuspended || cell.IsUnconfirmed {
			isComplete = false
			continue
		}
		readable := cell.slots.SelectSlots(protocol.SlotPhase.IsReadable)
		owned, shared = owned.Union(readable), shared.Union(owned.Intersect(readable))
	}
	if isComplete {
		unowned = owned.Complement()
	}
	return unowned, shared
}

func describeDownCells(r *Report) string {
	var lines []string
	for _, cell := range r.Cells {
		if cell.State == StateDown {
			lines = append(lines, fmt.Sprintf("cell %d is down: %s", cell.Number, cell.Error))
		}
	}
	return strings.Join(lines, "; ")
}

func describeUnreconciledCells(r *Report) string {
	var lines []string
	for _, cell := range r.Cells {
		if cell.IsSuspended {
			lines = append(lines, fmt.Sprintf("cell %d is suspended, and serves nothing", cell.Number))
		} else if cell.IsFenced {
			lines = append(lines, fmt.Sprintf("cell %d is fenced, so no setting can change", cell.Number))
		}
	}
	if len(lines) == 0 {
		return ""
	}
	return strings.Join(lines, "; ") + ": run 'zalstore cell reconcile', or repeat an interrupted 'zalstore cell add'"
}

func describeUnconfirmedCells(r *Report) string {
	var lines []string
	for _, cell := range r.Cells {
		if cell.IsUnconfirmed {
			lines = append(lines, fmt.Sprintf("cell %d has restarted, and serves nothing until other cells confirm it",
				cell.Number))
		}
	}
	if len(lines) == 0 {
		return ""
	}
	return strings.Join(lines, "; ") + ": start every cell, or run 'zalstore cell resume'"
}

func describeMisownedSlots(r *Report) string {
	switch unowned, shared := FindMisownedSlots(r.Cells); {
	case !shared.IsEmpty():
		return fmt.Sprintf("several cells own the slots %.100s: stop all writes, and see the procedure", shared)
	case !unowned.IsEmpty():
		return fmt.Sprintf("no cell owns the slots %.100s, so their keys and all listings are unavailable", unowned)
	default:
		return ""
	}
}

// describeOldCopies takes the age of a released copy from the move that its owner has recorded.
func describeOldCopies(r *Report) string {
	var recent slot.Set
	for _, cell := range r.Cells {
		for _, slots := range cell.slots.GetRanges() {
			if slots.Phase.IsReadable() && time.Since(time.UnixMilli(slots.OfferedUnixMs)) < copyWarningAge {
				recent = recent.Union(slots.GetSlots())
			}
		}
	}
	var lines []string
	for _, cell := range r.Cells {
		released := cell.slots.SelectSlots(func(phase protocol.SlotPhase) bool {
			return phase == protocol.SlotPhase_SLOT_RELEASED
		})
		if count := released.Subtract(recent).Len(); count > 0 {
			lines = append(lines, fmt.Sprintf("cell %d keeps a copy of %s", cell.Number, english.Plural(count, "slot", "")))
		}
	}
	if len(lines) == 0 {
		return ""
	}
	return strings.Join(lines, ", and ") + ", with content that may have been deleted since: run 'zalstore cell drop'"
}

// DescribeCopies returns the clause that qualifies the usage, or "" if no cell has a copy.
func (r *Report) DescribeCopies() string {
	count := 0
	for _, cell := range r.Cells {
		count += cell.CopiedSlotCount
	}
	if count == 0 {
		return ""
	}
	return ", with copies of " + english.Plural(count, "slot", "")
}

func (r *Report) writeCells(table io.Writer) {
	fmt.Fprintln(table, "\nCELL\tSTATE\tSLOTS\tCOPIES\tLEADER\tVOLUMES\tSTORED\tFREE\tBACKUP")
	for _, cell := range r.Cells {
		if cell.State == StateDown {
			fmt.Fprintf(table, "%d\t%s%s\n", cell.Number, cell.State, strings.Repeat("\t"+unknownFigure, 7))
			continue
		}
		backup := "none"
		if cell.HasBackup {
			backup = fmt.Sprintf("%v ago", time.Duration(cell.BackupAgeSeconds)*time.Second)
		}
		fmt.Fprintf(table, "%d\t%s\t%d\t%d\t%s\t%d\t%s\t%s\t%s\n", cell.Number, cell.State, cell.OwnedSlotCount,
			cell.CopiedSlotCount, cell.Leader, cell.VolumeCount, humanize.IBytes(cell.Usage.LiveBytes),
			humanize.IBytes(cell.Usage.FreeBytes), backup)
	}
}
