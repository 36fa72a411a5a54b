package protocol

import (
	"errors"
	"sort"
	"strconv"
	"strings"

	"github.com/zalvora/zalstore/internal/rpc"
	"github.com/zalvora/zalstore/internal/slot"
)

// IsWritable reports whether Apply may change the keys and uploads of a slot in phase p.
func (p SlotPhase) IsWritable() bool {
	return p == SlotPhase_SLOT_OWNED || p == SlotPhase_SLOT_EXPORTING
}

// IsReadable reports whether a cell with a slot in phase p is its owner.
func (p SlotPhase) IsReadable() bool {
	return p.IsWritable() || p == SlotPhase_SLOT_SEALED
}

// IsComplete reports whether a cell with a slot in phase p has all rows that the slot had at its epoch.
func (p SlotPhase) IsComplete() bool {
	return p.IsReadable() || p == SlotPhase_SLOT_RELEASED
}

// IsCopy reports whether a cell with a slot in phase p may have rows of it without being its owner.
func (p SlotPhase) IsCopy() bool {
	return !p.IsReadable() && p != SlotPhase_SLOT_ABSENT
}

// FormatName returns the lower-case name of p, such as "owned".
func (p SlotPhase) FormatName() string {
	return strings.ToLower(strings.TrimPrefix(p.String(), "SLOT_"))
}

// GetSlots returns the slots of r.
func (r *SlotRange) GetSlots() slot.Set {
	return slot.NewRange(slot.Number(min(r.First, slot.Count)), slot.Number(min(r.Last, slot.Count-1)))
}

// FindRange returns the range that contains number, or nil, whose getters describe a slot that is owned at epoch 0.
// t may be nil, as in all methods of SlotTable.
func (t *SlotTable) FindRange(number slot.Number) *SlotRange {
	ranges := t.GetRanges()
	index := sort.Search(len(ranges), func(index int) bool { return ranges[index].Last >= uint32(number) })
	if index == len(ranges) || ranges[index].First > uint32(number) {
		return nil
	}
	return ranges[index]
}

// SelectSlots returns the slots whose phase satisfies isSelected, such as SlotPhase.IsReadable.
func (t *SlotTable) SelectSlots(isSelected func(SlotPhase) bool) slot.Set {
	var selected, unlisted slot.Set
	if isSelected(SlotPhase_SLOT_OWNED) {
		unlisted = slot.NewFullSet()
	}
	for _, r := range t.GetRanges() {
		slots := r.GetSlots()
		if unlisted = unlisted.Subtract(slots); isSelected(r.Phase) {
			selected = selected.Union(slots)
		}
	}
	return selected.Union(unlisted)
}

// Update returns a new table in which change has been applied to the description of each of slots. change must not
// depend on First and Last. t is not modified, so readers can share a table without a lock.
func (t *SlotTable) Update(slots slot.Set, change func(*SlotRange)) *SlotTable {
	updated := &SlotTable{}
	var previous *SlotRange
	for number := range slot.Number(slot.Count) {
		current := t.FindRange(number).CloneVT()
		if current == nil {
			current = &SlotRange{}
		}
		if slots.Contains(number) {
			change(current)
		}
		if current.First, current.Last = previous.GetFirst(), previous.GetLast(); previous.EqualVT(current) {
			previous.Last++
			continue
		}
		current.First, current.Last = uint32(number), uint32(number)
		previous, updated.Ranges = current, append(updated.Ranges, current)
	}
	return updated
}

// peerCellPrefix precedes the cell number with which the message of a WRONG_CELL error can end.
const peerCellPrefix = "; ask cell "

// NewSlotError returns the error for a request that the phase of its slot forbids. r contains number.
func NewSlotError(number slot.Number, r *SlotRange) error {
	switch phase := r.GetPhase(); {
	case phase == SlotPhase_SLOT_SEALED || phase == SlotPhase_SLOT_ACCEPTED:
		return Errorf(Code_SLOT_MOVING, "slot %d is %s for a hand-over between cells", number, phase.FormatName())
	case r.GetHasPeer():
		return Errorf(Code_WRONG_CELL, "slot %d is %s in this cell%s%d", number, phase.FormatName(), peerCellPrefix,
			r.PeerCell)
	default:
		return Errorf(Code_WRONG_CELL, "slot %d is %s in this cell", number, phase.FormatName())
	}
}

// FindPeerCell returns the cell that a WRONG_CELL error names. It is only a hint, and a cell that has never taken part
// in a move of the slot names none.
func FindPeerCell(err error) (cell uint32, isFound bool) {
	coded, isCoded := errors.AsType[*rpc.Error](err)
	if !isCoded || Code(coded.Code) != Code_WRONG_CELL {
		return 0, false
	}
	_, text, _ := strings.Cut(coded.Message, peerCellPrefix)
	number, err := strconv.ParseUint(text, 10, 32)
	return uint32(number), err == nil
}

// DecodeReadableSlots returns the slots that a listing covers, given the unreadable_slots field of its result.
func DecodeReadableSlots(unreadableSlots []byte) (slot.Set, error) {
	unreadable, err := slot.DecodeSet(unreadableSlots)
	return unreadable.Complement(), err
}
