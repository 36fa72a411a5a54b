package state

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/slot"
)

// This file holds the steps of a move that change the phase of its slots (R31). spec/handover is their model.

func newMoveRefusal(format string, arguments ...any) *protocol.Outcome {
	return newRefusal(protocol.Code_PRECONDITION_FAILED, format, arguments...)
}

func validateMoveCommand(command *protocol.MoveCommand) error {
	if begin := cmp.Or(command.GetBeginImport(), command.GetBeginExport()); begin != nil {
		if slots, err := slot.DecodeSet(begin.Slots); err != nil || slots.IsEmpty() {
			return cmp.Or(err, errors.New("move has no slot"))
		}
	}
	if command.MoveId == 0 && command.GetFinishDrop() == nil {
		return errors.New("move ID is 0")
	}
	return nil
}

func (m *Machine) applyMoveCommand(command *protocol.MoveCommand) *protocol.Outcome {
	// A restored seal may have been released. Unseal would give these rows the epoch of the destination's later ones.
	if err := m.cells.CheckNotReconciling(); err != nil && (!command.GetUnseal() || m.cells.IsSuspended) {
		return toCodedRefusal(err)
	}
	return cmp.Or(m.runMoveStep(command), &protocol.Outcome{})
}

// runMoveStep returns a refusal or nil.
func (m *Machine) runMoveStep(command *protocol.MoveCommand) *protocol.Outcome {
	const (
		exporting, sealed   = protocol.SlotPhase_SLOT_EXPORTING, protocol.SlotPhase_SLOT_SEALED
		importing, accepted = protocol.SlotPhase_SLOT_IMPORTING, protocol.SlotPhase_SLOT_ACCEPTED
	)
	id := command.MoveId
	switch step := command.Step.(type) {
	case *protocol.MoveCommand_BeginImport:
		return m.beginMove(id, step.BeginImport, protocol.SlotPhase_SLOT_ABSENT, importing)
	case *protocol.MoveCommand_BeginExport:
		return m.beginMove(id, step.BeginExport, protocol.SlotPhase_SLOT_OWNED, exporting)
	case *protocol.MoveCommand_AddInitialRows:
		return m.addInitialRows(id, step.AddInitialRows)
	case *protocol.MoveCommand_AdvanceExport:
		return m.advanceExport(id, step.AdvanceExport)
	case *protocol.MoveCommand_Seal:
		return m.runAtEpoch(command, exporting, m.sealSlots)
	case *protocol.MoveCommand_Unseal:
		return m.runAtEpoch(command, sealed, m.unsealSlots)
	case *protocol.MoveCommand_Accept:
		return m.acceptSlots(id, command.Epoch, step.Accept)
	case *protocol.MoveCommand_Release:
		return m.runAtEpoch(command, sealed, m.releaseSlots)
	case *protocol.MoveCommand_Activate:
		return m.runAtEpoch(command, accepted, m.activateSlots)
	case *protocol.MoveCommand_RevertAccept:
		return m.runAtEpoch(command, accepted, m.revertAccept)
	case *protocol.MoveCommand_Cancel:
		return m.cancelMove(id)
	case *protocol.MoveCommand_FinishDrop:
		return m.finishDrop(step.FinishDrop)
	default:
		return newRefusal(protocol.Code_INVALID_ARGUMENT, "move command has no step")
	}
}

// checkMove returns a refusal unless the cell's move has moveID and one of phases.
func (m *Machine) checkMove(moveID uint64, phases ...protocol.SlotPhase) *protocol.Outcome {
	switch move := m.state.Move; {
	case move == nil || move.MoveId != moveID:
		return newMoveRefusal("cell %d takes no part in move %016x", m.cells.Cell, moveID)
	case !slices.Contains(phases, move.Phase):
		return newMoveRefusal("the slots of move %016x are %s in cell %d, expected %s",
			moveID, move.Phase.FormatName(), m.cells.Cell, phases[0].FormatName())
	default:
		return nil
	}
}

// runAtEpoch keeps a late or repeated command from acting on another attempt of the hand-over.
func (m *Machine) runAtEpoch(
	command *protocol.MoveCommand, phase protocol.SlotPhase, step func() *protocol.Outcome,
) *protocol.Outcome {
	if refusal := m.checkMove(command.MoveId, phase); refusal != nil {
		return refusal
	}
	if epoch := m.state.Move.Epoch; epoch != command.Epoch {
		return newMoveRefusal("move %016x has epoch %d, expected %d", command.MoveId, epoch, command.Epoch)
	}
	return step()
}

// setMovePhase changes the move and all of its slots together.
func (m *Machine) setMovePhase(phase protocol.SlotPhase, epoch uint64) {
	move := m.state.Move
	move.Phase, move.Epoch = phase, epoch
	m.setSlots(m.movingSlots, func(r *protocol.SlotRange) {
		r.Phase, r.Epoch, r.MoveId, r.PeerCell, r.HasPeer = phase, epoch, move.MoveId, move.PeerCell, true
	})
}

// endMove forgets the cell's move, if any, and its journal. The caller gives the slots their phase.
func (m *Machine) endMove() {
	if move := m.state.Move; move.GetJournalEnd() > 0 {
		m.discardJournal(move.JournalEnd + 1<<journalSegmentBits)
	}
	m.state.Move, m.movingSlots = nil, slot.Set{}
}

func (m *Machine) beginMove(
	moveID uint64, begin *protocol.BeginMove, requiredPhase, phase protocol.SlotPhase,
) *protocol.Outcome {
	slots, _ := slot.DecodeSet(begin.Slots) // It has been validated.
	eligible := m.slots.row.SelectSlots(func(actual protocol.SlotPhase) bool { return actual == requiredPhase })
	switch move, cell := m.state.Move, m.cells.Cell; {
	case move.GetMoveId() == moveID && m.movingSlots == slots && move.IsSource() == phase.IsReadable():
		return nil
	case move != nil:
		return newMoveRefusal("cell %d is already moving slots %v with cell %d", cell, m.movingSlots, move.PeerCell)
	case begin.PeerCell == cell || m.cells.List.FindCell(begin.PeerCell) == nil:
		return newMoveRefusal("cell %d does not list another cell %d", cell, begin.PeerCell)
	case !slots.Subtract(eligible).IsEmpty():
		return newMoveRefusal("slots %v are not %s in cell %d", slots.Subtract(eligible), requiredPhase.FormatName(), cell)
	case m.state.SuspendedLifecycleCount > 0:
		return newMoveRefusal("cell %d has suspended lifecycle rules", cell)
	}
	if refusal := m.checkNoSuspendedRemovals(); refusal != nil {
		return refusal
	}
	var epoch uint64
	for number := range slots.All() {
		r := m.slots.row.FindRange(number)
		if epoch = max(epoch, r.GetEpoch()); r.GetMoveId() == moveID {
			// A second journal with this ID would repeat positions that the destination has passed.
			return newMoveRefusal("move %016x has ended in cell %d", moveID, m.cells.Cell)
		}
	}
	m.movingSlots = slots
	m.state.Move = &protocol.Move{
		MoveId: moveID, Slots: slots.Encode(), PeerCell: begin.PeerCell, ActivityLogTime: m.logTime,
	}
	if phase == protocol.SlotPhase_SLOT_IMPORTING {
		m.state.Move.Progress = &protocol.ImportProgress{}
	}
	m.setMovePhase(phase, epoch)
	return nil
}

func (m *Machine) addInitialRows(moveID uint64, totals *protocol.RowTotals) *protocol.Outcome {
	refusal := m.checkMove(moveID, protocol.SlotPhase_SLOT_EXPORTING)
	if move := m.state.Move; refusal == nil && move.InitialRows == nil {
		move.InitialRows, move.Digest = totals, move.Digest+totals.Digest
	}
	return refusal
}

func (m *Machine) advanceExport(moveID, journalPosition uint64) *protocol.Outcome {
	refusal := m.checkMove(moveID, protocol.SlotPhase_SLOT_EXPORTING, protocol.SlotPhase_SLOT_SEALED)
	if move := m.state.Move; refusal == nil {
		move.ActivityLogTime = m.logTime
		m.discardJournal(min(max(journalPosition, move.JournalStart), move.JournalEnd))
	}
	return refusal
}

func (m *Machine) sealSlots() *protocol.Outcome {
	move, row := m.state.Move, m.state
	if move.InitialRows == nil {
		return newMoveRefusal("cell %d has not yet added up the rows of move %016x", m.cells.Cell, move.MoveId)
	}
	if refusal := m.checkNoSuspendedRemovals(); refusal != nil {
		return refusal
	}
	m.setMovePhase(protocol.SlotPhase_SLOT_SEALED, move.Epoch+1)
	move.Offer = &protocol.SlotOffer{
		Digest: move.Digest, JournalEnd: move.JournalEnd, Term: m.getTerm(),
		OutcomeEnd: schema.MakeOutcomePosition(row.OpenGeneration.Id, row.OpenGeneration.OutcomeCount),
		LastId:     row.LastId, EmptyVersionCount: row.EmptyVersionCount, LastVersionCounter: row.LastVersionCounter,
		DataKeyGeneration: row.DataKeyGeneration, SettingsRevision: m.cells.SettingsRevision,
		UnixMs: max(m.unixMillis, m.slots.maxOfferedUnixMillis), FeedEnds: m.listFeedEnds(),
	}
	for _, unixMillis := range m.removedDates.byNameHash {
		move.Offer.UnixMs = max(move.Offer.UnixMs, unixMillis)
	}
	return nil
}

func (m *Machine) getTerm() uint64 {
	term, _ := protocol.SplitTransactionID(m.state.Watermark)
	return term
}

func (m *Machine) unsealSlots() *protocol.Outcome {
	m.setMovePhase(protocol.SlotPhase_SLOT_EXPORTING, m.state.Move.Epoch+1)
	return nil
}

// acceptSlots succeeds again for the epoch that is accepted, and never for one that was reverted.
func (m *Machine) acceptSlots(moveID, epoch uint64, offer *protocol.SlotOffer) *protocol.Outcome {
	move := m.state.Move
	if m.checkMove(moveID, protocol.SlotPhase_SLOT_ACCEPTED) == nil && move.Epoch == epoch {
		return nil
	}
	switch refusal := m.checkMove(moveID, protocol.SlotPhase_SLOT_IMPORTING); {
	case refusal != nil:
		return refusal
	case epoch <= move.Epoch:
		return newMoveRefusal("offer has epoch %d, expected one above %d", epoch, move.Epoch)
	case !move.Progress.Covers(offer):
		return newMoveRefusal("the copy lacks changes that precede the offer")
	case m.getTerm() <= offer.Term:
		// A version ID begins with a term, and a key's next version must have a higher one.
		return newMoveRefusal("cell %d has term %d, expected one above %d", m.cells.Cell, m.getTerm(), offer.Term)
	case m.cells.SettingsRevision < offer.SettingsRevision:
		return newMoveRefusal("cell %d has settings revision %d, expected at least %d",
			m.cells.Cell, m.cells.SettingsRevision, offer.SettingsRevision)
	case move.Digest != offer.Digest:
		return newRefusal(protocol.Code_DIGEST_MISMATCH, "the copy has digest %016x, but the source offers %016x",
			move.Digest, offer.Digest)
	}
	row := m.state
	row.LastId, row.EmptyVersionCount = max(row.LastId, offer.LastId), max(row.EmptyVersionCount, offer.EmptyVersionCount)
	row.LastVersionCounter = max(row.LastVersionCounter, offer.LastVersionCounter)
	m.RaiseDataKeyGeneration(offer.DataKeyGeneration)
	move.Offer = offer
	m.setMovePhase(protocol.SlotPhase_SLOT_ACCEPTED, epoch)
	return nil
}

func (m *Machine) releaseSlots() *protocol.Outcome {
	m.setMovePhase(protocol.SlotPhase_SLOT_RELEASED, m.state.Move.Epoch)
	m.endMove()
	return nil
}

func (m *Machine) revertAccept() *protocol.Outcome {
	m.setMovePhase(protocol.SlotPhase_SLOT_IMPORTING, m.state.Move.Epoch)
	return nil
}

func (m *Machine) activateSlots() *protocol.Outcome {
	unixMillis := m.state.Move.Offer.UnixMs
	m.recordBarriers(m.state.Move.Offer.FeedEnds)
	m.setMovePhase(protocol.SlotPhase_SLOT_OWNED, m.state.Move.Epoch+1)
	m.setSlots(m.movingSlots, func(r *protocol.SlotRange) { r.OfferedUnixMs = unixMillis })
	m.endMove()
	for _, name := range slices.Sorted(maps.Keys(m.buckets.byName)) {
		b := m.buckets.byName[name]
		m.buckets.changeUsage(b).KeyRemovalUnixMs = max(b.usage.KeyRemovalUnixMs, unixMillis)
		if b.lifecycle != nil { // A new revision starts a scan, which has so far skipped these slots.
			m.replaceLifecycle(b, b.lifecycle.Rules, b.lifecycle.IsSuspended)
		}
	}
	return nil
}

// cancelMove refuses sealed and accepted slots, whose hand-over only the source's log decides.
func (m *Machine) cancelMove(moveID uint64) *protocol.Outcome {
	if refusal := m.checkMove(
		moveID, protocol.SlotPhase_SLOT_EXPORTING, protocol.SlotPhase_SLOT_IMPORTING,
	); refusal != nil {
		return refusal
	}
	phase := protocol.SlotPhase_SLOT_DROPPING
	if m.state.Move.IsSource() {
		phase = protocol.SlotPhase_SLOT_OWNED
	}
	m.setMovePhase(phase, m.state.Move.Epoch)
	m.endMove()
	return nil
}

// finishDrop takes the description that the slots had before the leader's scan found no more rows of them.
func (m *Machine) finishDrop(dropped *protocol.SlotRange) *protocol.Outcome {
	if dropped.Phase != protocol.SlotPhase_SLOT_DROPPING ||
		!dropped.EqualVT(m.slots.row.FindRange(slot.Number(dropped.First))) {
		return newMoveRefusal("slots %d-%d have changed since their drop began", dropped.First, dropped.Last)
	}
	m.setSlots(dropped.GetSlots(), func(r *protocol.SlotRange) { r.Phase = protocol.SlotPhase_SLOT_ABSENT })
	return nil
}
