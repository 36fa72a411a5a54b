package cell

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/dustin/go-humanize"

	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
	"github.com/zalvora/zalstore/internal/slot"
)

// PlannedMove is one call of Move. Its JSON form is part of the output of 'zalstore cell move --json'.
type PlannedMove struct {
	Source      operator.Cell `json:"-"`
	Destination operator.Cell `json:"-"`
	Slots       slot.Set      `json:"slots"`
	From        uint32        `json:"from"`
	To          uint32        `json:"to"`
	// IsResumed means that an earlier run has begun the move.
	IsResumed bool `json:"is_resumed"`
	// These estimates assume that all slots of the source are equally large, and omit what has been copied.
	VersionCount uint64 `json:"estimated_version_count"`
	ContentBytes uint64 `json:"estimated_bytes"`
}

// PlanMoves returns the moves, one for each owner, that give destination those of slots that it lacks. It changes
// nothing, and fails if a move would be refused.
func PlanMoves(
	ctx context.Context, cells operator.CellList, destination operator.Cell, slots slot.Set,
) ([]PlannedMove, error) {
	states, errs := surveyCells(ctx, cells)
	findIndex := func(number uint32) int {
		return slices.IndexFunc(cells, func(cell operator.Cell) bool { return cell.Number == number })
	}
	target := states[findIndex(destination.Number)]
	if target == nil {
		return nil, errs[findIndex(destination.Number)]
	}
	remaining := slots.Subtract(target.SlotTable.SelectSlots(protocol.SlotPhase.IsReadable))
	if remaining.IsEmpty() {
		return nil, nil
	}
	var plan []PlannedMove
	if move := target.Move; move != nil {
		index := findIndex(move.PeerCell)
		if move.IsSource() || index < 0 || !move.DecodeSlots().Subtract(remaining).IsEmpty() {
			return nil, newBusyError(target)
		}
		if errs[index] != nil {
			return nil, errs[index]
		}
		plan = append(plan, PlannedMove{Source: cells[index], Slots: move.DecodeSlots(), IsResumed: true})
		remaining = remaining.Subtract(move.DecodeSlots())
	}
	if copied := remaining.Subtract(selectPhase(target, protocol.SlotPhase_SLOT_ABSENT)); !copied.IsEmpty() {
		return nil, fmt.Errorf(
			"cell %d still has a copy of the slots %v: run 'zalstore cell drop' first", target.Cell, copied,
		)
	}
	for index, state := range states {
		owned := remaining.Intersect(state.GetSlotTable().SelectSlots(protocol.SlotPhase.IsReadable))
		if state == nil || owned.IsEmpty() {
			continue
		}
		if state.Move != nil && state.Move.MoveId != target.Move.GetMoveId() {
			return nil, newBusyError(state)
		}
		plan, remaining = append(plan, PlannedMove{Source: cells[index], Slots: owned}), remaining.Subtract(owned)
	}
	if !remaining.IsEmpty() {
		return nil, cmp.Or(cmp.Or(errs...), fmt.Errorf("no cell owns the slots %v at the moment", remaining))
	}
	var totalBytes uint64
	for index := range plan {
		move := &plan[index]
		move.Destination, move.From, move.To = destination, move.Source.Number, destination.Number
		if err := move.estimateSize(ctx, states[findIndex(move.From)], target); err != nil {
			return nil, err
		}
		totalBytes += move.ContentBytes
	}
	return plan, checkCanMove(ctx, destination, totalBytes)
}

func newBusyError(state *protocol.MoveState) error {
	return fmt.Errorf("cell %d is moving the slots %v with cell %d: finish that move, or run 'zalstore cell cancel'",
		state.Cell, state.Move.DecodeSlots(), state.Move.PeerCell)
}

// estimateSize also checks the source.
func (p *PlannedMove) estimateSize(ctx context.Context, source, destination *protocol.MoveState) error {
	var total protocol.RowTotals
	for query := (&protocol.ListBuckets{Page: &protocol.Page{}, OmitCors: true, IncludeUsage: true}); ; {
		result, err := routing.CallAny(ctx, p.Source.Router, protocol.MethodQuery, &protocol.Query{
			Operation: &protocol.Query_ListBuckets{ListBuckets: query}, SupportedVersion: protocol.SupportedClusterVersion,
		})
		if err != nil {
			return fmt.Errorf("read the usage of cell %d: %w", p.From, err)
		}
		for _, bucket := range result.Buckets {
			usage := bucket.Usage
			total.VersionCount += usage.GetObjectCount() + usage.GetNoncurrentCount() + usage.GetDeleteMarkerCount()
			total.ContentBytes += usage.GetBytes() + usage.GetNoncurrentBytes()
			query.Page.StartAfter = bucket.Name
		}
		if !result.IsTruncated {
			break
		}
	}
	share := float64(p.Slots.Len()) / float64(max(source.SlotTable.SelectSlots(protocol.SlotPhase.IsComplete).Len(), 1))
	p.VersionCount, p.ContentBytes = uint64(share*float64(total.VersionCount)), uint64(share*float64(total.ContentBytes))
	if copied := destination.Move.GetProgress().GetScanned(); p.IsResumed {
		p.VersionCount -= min(p.VersionCount, copied.GetVersionCount())
		p.ContentBytes -= min(p.ContentBytes, copied.GetContentBytes())
	}
	return checkCanMove(ctx, p.Source, 0)
}

// checkCanMove returns an error unless cell is in a state to move slots, and has room for addedBytes of content.
func checkCanMove(ctx context.Context, cell operator.Cell, addedBytes uint64) error {
	status, err := cell.GetLeaderStatus(ctx)
	if err != nil {
		return fmt.Errorf("cell %d: %w", cell.Number, err)
	}
	if slices.ContainsFunc(status.Volumes, (*protocol.VolumeStatus).GetIsRetaining) {
		return fmt.Errorf("cell %d retains replicas since a restore: run 'zalstore retained release' first", cell.Number)
	}
	if addedBytes > 0 && status.PutRefusal != "" {
		return fmt.Errorf("cell %d refuses puts: %s", cell.Number, status.PutRefusal)
	}
	// The rest covers the error of the estimate, and the cell's own puts during the move.
	if usableBytes := status.Space.GetUsableBytes() / 10 * 9; addedBytes > usableBytes {
		return fmt.Errorf("cell %d can take %s of content, which is 90%% of its space, but the slots have about %s",
			cell.Number, humanize.IBytes(usableBytes), humanize.IBytes(addedBytes))
	}
	return nil
}
