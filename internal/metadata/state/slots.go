package state

import (
	"maps"
	"slices"

	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/slot"
)

// slotTable holds the row of schema.TableSlots.
type slotTable struct {
	// row is shared with readers, so it is replaced and never modified. While it is nil, no key is hashed.
	row *protocol.SlotTable
	// unwritable is derived from row.
	unwritable slot.Set
	// maxOfferedUnixMillis is the highest SlotRange.OfferedUnixMs.
	maxOfferedUnixMillis int64
}

func newSlotTable(row *protocol.SlotTable) slotTable {
	table := slotTable{row: row, unwritable: row.SelectSlots(protocol.SlotPhase.IsWritable).Complement()}
	for _, r := range row.GetRanges() {
		table.maxOfferedUnixMillis = max(table.maxOfferedUnixMillis, r.OfferedUnixMs)
	}
	return table
}

// orderAfterMove dates object as if its key had had a version at the hand-over, since removed dates do not move.
func (t *slotTable) orderAfterMove(name ObjectName, object *schema.ObjectRow) {
	if t.maxOfferedUnixMillis == 0 || object.GetModifiedUnixMillis()/1000 > t.maxOfferedUnixMillis/1000 {
		return
	}
	if unixMillis := t.row.FindRange(slot.Compute(name.Bucket, name.Key)).GetOfferedUnixMs(); unixMillis != 0 {
		object.RaiseDate(unixMillis)
		object.SharesSecond = object.SharesSecond || object.HasSecondOf(unixMillis)
	}
}

// setSlots applies change to the description of each of slots. Every change of the table passes through it, and the
// command must have the read scope consensus.WholeState. It records when a slot became owned, and aborts the clients'
// transactions in slots that are not writable, so that none can commit if its slot becomes writable again.
func (m *Machine) setSlots(slots slot.Set, change func(*protocol.SlotRange)) {
	m.slots = newSlotTable(m.slots.row.Update(slots, func(r *protocol.SlotRange) {
		wasReadable := r.Phase.IsReadable()
		if change(r); r.Phase.IsReadable() && !wasReadable {
			r.OwnedIndex = m.entryIndex
		}
	}))
	m.batch.setRecord(schema.NewKey(schema.TableSlots), m.slots.row)
	for _, id := range slices.Sorted(maps.Keys(m.transactions.inDoubt)) {
		prepare := m.transactions.inDoubt[id]
		if prepare.IsClientWrite() && m.checkWritable(getOwnerName(prepare.Write.Owner)) != nil {
			m.recordDecision(prepare, false, newAborted(id, "its slot is not writable"))
		}
	}
}

func getOwnerName(owner *protocol.Owner) ObjectName {
	return ObjectName{owner.GetBucket(), owner.GetKey()}
}

// checkWritable returns a refusal unless Apply may change the versions and uploads of name (R30). That refusal is never
// stored as an outcome. A name without a key stands for a request about its bucket, which has no slot.
func (m *Machine) checkWritable(name ObjectName) *protocol.Outcome {
	if name.Bucket != "" && name.Key == "" {
		return nil
	}
	if refusal := m.checkCellTakesWrites(name.Bucket); refusal != nil || m.slots.row == nil {
		return refusal
	}
	if name.Bucket == "" && !m.slots.unwritable.IsEmpty() {
		return newRefusal(protocol.Code_WRONG_CELL, "request names no key, and this cell does not own every slot")
	}
	number := slot.Compute(name.Bucket, name.Key)
	if !m.slots.unwritable.Contains(number) {
		return nil
	}
	return toCodedRefusal(protocol.NewSlotError(number, m.slots.row.FindRange(number)))
}

// findFinalOutcome is outcomeTable.findFinalSince for a request about name. If its slot is not writable, the result is
// a refusal, unless the stored outcome needs no later expiry, which the slot's next owner would lack.
func (m *Machine) findFinalOutcome(request *protocol.Request, name ObjectName, startLogTime int64) *protocol.Outcome {
	refusal := m.checkWritable(name)
	if refusal == nil {
		return m.outcomes.findFinalSince(request, startLogTime, m.logTime)
	}
	outcome, expiry := m.outcomes.findStored(request.Id, startLogTime)
	if outcome != nil && max(startLogTime, request.DeadlineLogTime) <= expiry {
		return outcome
	}
	return refusal
}

// getStoredSlot returns the protocol.Outcome.SlotPlusOne of a request about name.
func (m *Machine) getStoredSlot(name ObjectName) uint32 {
	if m.slots.row == nil || name.Key == "" {
		return 0
	}
	return uint32(slot.Compute(name.Bucket, name.Key)) + 1
}
