package health

import (
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/zalvora/zalstore/internal/protocol"
)

// moveWarningIdleTime is that of the alert ZalstoreMoveAbandoned.
const moveWarningIdleTime = 10 * time.Minute

// ExportReport describes an unfinished move, as its source knows it.
type ExportReport struct {
	// Slots has the syntax of 'zalstore cell move --slots'.
	Slots string `json:"slots"`
	To    uint32 `json:"to"`
	// IdleSeconds is the time since the command's last call.
	IdleSeconds int64 `json:"idle_seconds"`
}

// newExportReport returns nil unless the sender of view exports slots.
func newExportReport(view *protocol.View) *ExportReport {
	isExported := func(phase protocol.SlotPhase) bool {
		return phase == protocol.SlotPhase_SLOT_EXPORTING || phase == protocol.SlotPhase_SLOT_SEALED
	}
	for _, r := range view.SlotTable.GetRanges() {
		if isExported(r.Phase) {
			return &ExportReport{
				Slots: view.SlotTable.SelectSlots(isExported).String(), To: r.PeerCell,
				IdleSeconds: view.ExportIdleMillis / 1000,
			}
		}
	}
	return nil
}

// DescribeMoves returns a line for each unfinished move.
func (r *Report) DescribeMoves() (lines []string) {
	for _, cell := range r.Cells {
		if move := cell.Export; move != nil {
			lines = append(lines, fmt.Sprintf("slots %.100s from cell %d to cell %d", move.Slots, cell.Number, move.To))
		}
	}
	return lines
}

func (r *Report) writeMoves(table io.Writer) {
	for _, line := range r.DescribeMoves() {
		fmt.Fprintf(table, "Moving\t%s\n", line)
	}
}

func describeAbandonedMoves(r *Report) string {
	var lines []string
	for _, cell := range r.Cells {
		if move := cell.Export; move != nil && move.IdleSeconds > int64(moveWarningIdleTime.Seconds()) {
			lines = append(lines, fmt.Sprintf("no command has continued the move from cell %d to cell %d for %v",
				cell.Number, move.To, time.Duration(move.IdleSeconds)*time.Second))
		}
	}
	if len(lines) == 0 {
		return ""
	}
	return strings.Join(lines, "; ") + ": repeat 'zalstore cell move', or run 'zalstore cell cancel'"
}
