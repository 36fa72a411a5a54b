package state

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/slot"
)

// A reconciliation fences every cell, gives all the same settings, and resumes each with one owner per slot (R33). Each
// step names the token that the previous one has left, so a run that has been overtaken has no effect.

func newNoCellList() *protocol.Outcome {
	return newRefusal(protocol.Code_PRECONDITION_FAILED, "the cluster has no cell list")
}

func (m *Machine) newTokenReplaced() *protocol.Outcome {
	return newRefusal(protocol.Code_PRECONDITION_FAILED,
		"cell %d has been restored or reconciled since the command began: repeat the command", m.cells.Cell)
}

func (m *Machine) checkIsFencedWith(token uint64) *protocol.Outcome {
	if !m.cells.IsFenced || m.cells.ReconcileToken != token {
		return m.newTokenReplaced()
	}
	return nil
}

func validateNextToken(token uint64) error {
	if token == 0 {
		return errors.New("next reconcile token is 0")
	}
	return nil
}

func validateJoin(join *protocol.JoinCells) error {
	return cmp.Or(join.Record.Validate(), validateRange("cell number", join.Record.GetCell(), 1, protocol.MaxCellNumber))
}

// joinCells leaves the cell with a list of revision 0, which yields to that of any other cell.
func (m *Machine) joinCells(join *protocol.JoinCells) *protocol.Outcome {
	switch {
	case m.cells.HasCellList() && m.cells.List.Revision == 0 && m.cells.Cell == join.Record.Cell:
		return &protocol.Outcome{}
	case m.cells.HasCellList():
		return newRefusal(protocol.Code_PRECONDITION_FAILED, "the new cluster is already cell %d of a cluster", m.cells.Cell)
	case len(m.buckets.byName) > 0:
		return newRefusal(protocol.Code_PRECONDITION_FAILED, "the new cluster has %d buckets, expected none",
			len(m.buckets.byName))
	case m.state.RootKeyHash == 0 || m.state.RootKeyHash != join.RootKeyHash:
		return newRefusal(protocol.Code_PRECONDITION_FAILED, "the new cluster has root key %016x, expected %016x",
			m.state.RootKeyHash, join.RootKeyHash)
	}
	// A moved version of the first release has no date of its own, and a moved upload may be plaintext.
	if join.EarliestUnixMs != 0 {
		m.state.EarliestUnixMs = min(cmp.Or(m.state.EarliestUnixMs, join.EarliestUnixMs), join.EarliestUnixMs)
	}
	m.state.LastPlaintextId = join.LastPlaintextId
	// The revocations of the new cluster must not reach the keys that it had imported from the one that it joins.
	m.removeTombstones()
	m.changeCells(func(cells *protocol.CellState) {
		cells.Cell, cells.IsSuspended = join.Record.Cell, true
		cells.List = &protocol.CellList{Cells: []*protocol.CellRecord{join.Record}}
	})
	m.setSlots(slot.NewFullSet(), func(r *protocol.SlotRange) { r.Phase = protocol.SlotPhase_SLOT_ABSENT })
	return &protocol.Outcome{}
}

func validateSuspension(suspension *protocol.SuspendCell) error {
	return validateNextToken(suspension.NextToken)
}

func (m *Machine) suspendCell(suspension *protocol.SuspendCell) *protocol.Outcome {
	if m.cells.HasCellList() {
		m.changeCells(func(cells *protocol.CellState) {
			cells.IsSuspended, cells.IsFenced, cells.ReconcileToken = true, false, suspension.NextToken
		})
		m.RaiseDataKeyGeneration(suspension.DataKeyGeneration)
	}
	return &protocol.Outcome{}
}

func validateFence(fence *protocol.FenceMoves) error {
	return cmp.Or(fence.Record.Validate(), validateNextToken(fence.NextToken))
}

func (m *Machine) fenceMoves(fence *protocol.FenceMoves) *protocol.Outcome {
	if m.cells.IsFenced && m.cells.ReconcileToken == fence.NextToken {
		return &protocol.Outcome{}
	}
	if m.cells.ReconcileToken != fence.Token || m.cells.Cell != fence.Record.Cell {
		return m.newTokenReplaced()
	}
	m.changeCells(func(cells *protocol.CellState) {
		cells.IsFenced, cells.ReconcileToken = true, fence.NextToken
		if cells.List == nil {
			// Revision 1 takes precedence over the list of a cell that has only begun to join.
			cells.List = &protocol.CellList{Revision: 1, Cells: []*protocol.CellRecord{fence.Record}}
			cells.SettingsRevision, cells.ListIndex = 1, m.entryIndex
		}
	})
	return &protocol.Outcome{}
}

func validateReplacement(replacement *protocol.ReplaceSettings) error {
	return validateSettingsPage(replacement.Page)
}

func (m *Machine) replaceSettings(replacement *protocol.ReplaceSettings) *protocol.Outcome {
	if refusal := m.checkIsFencedWith(replacement.Token); refusal != nil {
		return refusal
	}
	isChanged, refusal := m.installSettings(replacement.Page, false)
	if isChanged {
		m.changeCells(func(cells *protocol.CellState) { cells.Undelivered = &protocol.UndeliveredSettings{} })
	}
	return cmp.Or(refusal, &protocol.Outcome{})
}

func validateResumption(resumption *protocol.ResumeSlots) error {
	list := resumption.List
	err := cmp.Or(validateNextToken(resumption.NextToken),
		validateRange("number of skipped ranges", len(resumption.SkippedRevisions), 0, protocol.MaxSkippedRangeCount),
		validateRange("number of lost cells", len(list.GetLostCells()), 0, protocol.MaxCellNumber))
	for index, record := range list.GetCells() {
		if err = cmp.Or(err, record.Validate()); index > 0 && record.Cell <= list.Cells[index-1].Cell {
			err = cmp.Or(err, fmt.Errorf("cell %d is out of order in the cell list", record.Cell))
		}
	}
	var assigned slot.Set
	for _, owner := range resumption.Owners {
		slots, decodeErr := slot.DecodeSet(owner.Slots)
		if err = cmp.Or(err, decodeErr); list.FindCell(owner.Cell) == nil || slots.Subtract(assigned) != slots {
			err = cmp.Or(err, fmt.Errorf("cell %d is not listed, or shares slots with another owner", owner.Cell))
		}
		assigned = assigned.Union(slots)
	}
	if !assigned.Complement().IsEmpty() {
		err = cmp.Or(err, fmt.Errorf("the slots %v have no owner", assigned.Complement()))
	}
	return err
}

func (m *Machine) resumeSlots(resumption *protocol.ResumeSlots) *protocol.Outcome {
	if !m.cells.IsFenced && m.cells.ReconcileToken == resumption.NextToken {
		return &protocol.Outcome{}
	}
	if refusal := m.checkIsFencedWith(resumption.Token); refusal != nil {
		return refusal
	}
	if resumption.List.FindCell(m.cells.Cell) == nil || resumption.SettingsRevision <= m.cells.SettingsRevision {
		return newRefusal(protocol.Code_INVALID_ARGUMENT,
			"the cell list lacks cell %d, or settings revision %d does not exceed %d",
			m.cells.Cell, resumption.SettingsRevision, m.cells.SettingsRevision)
	}
	if resumption.ResumeRevision != m.cells.ResumeRevision {
		m.restartFeeds()
	}
	m.changeCells(func(cells *protocol.CellState) {
		if !slices.Equal(cells.List.ListCellNumbers(), resumption.List.ListCellNumbers()) {
			cells.ListIndex = m.entryIndex
		}
		cells.List, cells.Undelivered, cells.ClosedBucket = resumption.List, nil, ""
		cells.SettingsRevision, cells.ResumeRevision = resumption.SettingsRevision, resumption.ResumeRevision
		cells.SkippedRevisions = resumption.SkippedRevisions
		cells.IsSuspended, cells.IsFenced, cells.ReconcileToken = false, false, resumption.NextToken
	})
	if m.endMove(); resumption.SuspendsLifecycles {
		m.suspendLifecycles(nil)
	}
	for _, owner := range resumption.Owners {
		slots, _ := slot.DecodeSet(owner.Slots) // It has been validated.
		if owner.Cell == m.cells.Cell {
			m.resumeOwnedSlots(slots, resumption.Epoch)
		} else {
			m.resumeCopies(slots, owner.Cell, resumption.HasNoRows && len(m.buckets.byName) == 0)
		}
	}
	return &protocol.Outcome{}
}

func (m *Machine) resumeOwnedSlots(slots slot.Set, epoch uint64) {
	if !slots.Subtract(m.slots.row.SelectSlots(protocol.SlotPhase.IsReadable)).IsEmpty() {
		// The previous owner may have removed a tag or added a version, which these rows lack.
		m.suspendLifecycles(nil)
		m.beginKeyRemovalDates()
	}
	m.setSlots(slots, func(r *protocol.SlotRange) {
		// No backup has the new epoch yet.
		r.Phase, r.Epoch, r.OwnedIndex = protocol.SlotPhase_SLOT_OWNED, epoch, m.entryIndex
		r.PeerCell, r.HasPeer, r.MoveId = 0, false, 0
	})
}

// resumeCopies keeps a complete copy with its epoch, and begins to drop an incomplete one.
func (m *Machine) resumeCopies(slots slot.Set, ownerCell uint32, hasNoRows bool) {
	m.setSlots(slots, func(r *protocol.SlotRange) {
		switch {
		case hasNoRows || r.Phase == protocol.SlotPhase_SLOT_ABSENT:
			r.Phase = protocol.SlotPhase_SLOT_ABSENT
		case r.Phase.IsComplete():
			r.Phase = protocol.SlotPhase_SLOT_RELEASED
		default:
			r.Phase = protocol.SlotPhase_SLOT_DROPPING
		}
		r.PeerCell, r.HasPeer, r.MoveId = ownerCell, true, 0
	})
}
