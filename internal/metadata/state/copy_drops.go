package state

import (
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/slot"
)

func validateCopyDrop(drop *protocol.BeginDrop) error {
	_, err := slot.DecodeSet(drop.Slots)
	return err
}

// beginDrop is the only way in which a complete copy loses its rows. Its sender has found the owner backed up at a
// higher epoch (R33), which says nothing about a copy with another epoch.
func (m *Machine) beginDrop(drop *protocol.BeginDrop) *protocol.Outcome {
	if err := m.cells.CheckNotReconciling(); err != nil {
		return toCodedRefusal(err)
	}
	slots, _ := slot.DecodeSet(drop.Slots) // It has been validated.
	var released slot.Set
	for number := range slots.All() {
		switch r := m.slots.row.FindRange(number); {
		case r.GetEpoch() == drop.Epoch && r.GetPhase() == protocol.SlotPhase_SLOT_RELEASED:
			released.Add(number)
		case r.GetPhase() != protocol.SlotPhase_SLOT_DROPPING && r.GetPhase() != protocol.SlotPhase_SLOT_ABSENT:
			return newRefusal(protocol.Code_PRECONDITION_FAILED, "slot %d is %s at epoch %d, expected released at epoch %d",
				number, r.GetPhase().FormatName(), r.GetEpoch(), drop.Epoch)
		}
	}
	m.setSlots(released, func(r *protocol.SlotRange) { r.Phase = protocol.SlotPhase_SLOT_DROPPING })
	return &protocol.Outcome{}
}
