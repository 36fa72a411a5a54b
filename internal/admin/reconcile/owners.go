package reconcile

import (
	"fmt"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/slot"
)

// assignment gives each slot one owner.
type assignment struct {
	slotsByCell map[uint32]slot.Set
	// epoch exceeds that of every slot in every cell.
	epoch uint64
	// unserved holds the slots that no cell serves, and incomplete those without any complete copy.
	unserved, incomplete slot.Set
	// hasNoRows means that no cell has a bucket, so none keeps a copy.
	hasNoRows bool
}

// claimRank orders the kinds of claims to a slot. The epoch orders those of one kind.
type claimRank int

const (
	claimAbsent claimRank = iota
	// claimDropping has lost rows, and may have lost replicas.
	claimDropping
	// claimImported is no complete copy even if it is accepted, because its import may have been cancelled and erased
	// since the backup.
	claimImported
	claimComplete
	claimServing
)

func rankClaim(r *protocol.SlotRange, isSuspended bool) claimRank {
	switch phase := r.GetPhase(); {
	case phase.IsReadable() && !isSuspended:
		return claimServing
	case phase.IsComplete():
		return claimComplete
	case phase == protocol.SlotPhase_SLOT_DROPPING:
		return claimDropping
	case phase == protocol.SlotPhase_SLOT_ABSENT:
		return claimAbsent
	default:
		return claimImported
	}
}

// assignSlots selects each slot's owner from reports, which are in ascending cell number.
func assignSlots(reports []*protocol.CellReport) (*assignment, error) {
	result := &assignment{slotsByCell: map[uint32]slot.Set{}}
	for number := range slot.NewFullSet().All() {
		var ownerCell uint32
		var ownerEpoch uint64
		ownerRank := claimRank(-1)
		for _, report := range reports {
			r := report.SlotTable.FindRange(number)
			rank, epoch := rankClaim(r, report.State.IsSuspended), r.GetEpoch()
			if rank == claimServing && ownerRank == claimServing {
				return nil, fmt.Errorf("the cells %d and %d both serve slot %d: restore or dismiss the one whose metadata "+
					"was rolled back", ownerCell, report.State.Cell, number)
			}
			if rank > ownerRank || rank == ownerRank && epoch > ownerEpoch {
				ownerCell, ownerRank, ownerEpoch = report.State.Cell, rank, epoch
			}
			result.epoch = max(result.epoch, epoch+1)
		}
		owned := result.slotsByCell[ownerCell]
		owned.Add(number)
		result.slotsByCell[ownerCell] = owned
		if ownerRank < claimServing {
			result.unserved.Add(number)
		}
		if ownerRank < claimComplete {
			result.incomplete.Add(number)
		}
	}
	return result, nil
}

func listReports(cells []*cell) []*protocol.CellReport {
	reports := make([]*protocol.CellReport, len(cells))
	for index, c := range cells {
		reports[index] = c.report
	}
	return reports
}
