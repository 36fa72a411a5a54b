package schema

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

const (
	IndexSlotBytes = 4
	// indexPositionBits limits a generation to 2^21 - 1 outcomes.
	indexPositionBits = 21
	indexPositionMask = 1<<indexPositionBits - 1
)

// OutcomeIndex maps the request IDs of a generation to the positions of their outcomes, in the layout in which it is
// stored: a hash table with linear probing. A slot is 0 or a little-endian uint32 that holds a tag of the ID above its
// position plus 1. The high half of the ID's XXH3-128 gives the first slot and the tag.
type OutcomeIndex []byte

// CountIndexSlots leaves a third of the slots empty, and at least one, which ends every search.
func CountIndexSlots(idCount uint32) int {
	return int(idCount)*3/2 + 1
}

func NewOutcomeIndex(idCount uint32) OutcomeIndex {
	return make(OutcomeIndex, CountIndexSlots(idCount)*IndexSlotBytes)
}

func (x OutcomeIndex) GetSlot(slotIndex int) uint32 {
	return binary.LittleEndian.Uint32(x[slotIndex*IndexSlotBytes:])
}

func (x OutcomeIndex) Add(probe *FilterProbe, position uint32) {
	_, slotIndex := SearchOutcomeIndex(probe, len(x)/IndexSlotBytes, x.GetSlot)
	binary.LittleEndian.PutUint32(x[slotIndex*IndexSlotBytes:], getIndexTag(probe)|(position+1))
}

func getIndexTag(probe *FilterProbe) uint32 {
	return uint32(probe.blockHash) &^ indexPositionMask
}

// SearchOutcomeIndex returns the positions that may belong to the probed ID, newest first, and the first empty slot.
func SearchOutcomeIndex(
	probe *FilterProbe, slotCount int, getSlot func(int) uint32,
) (positions []uint32, emptySlotIndex int) {
	firstSlotIndex, _ := bits.Mul64(probe.blockHash, uint64(slotCount))
	for slotIndex := int(firstSlotIndex); ; slotIndex = (slotIndex + 1) % slotCount {
		switch slot := getSlot(slotIndex); {
		case slot == 0:
			slices.Reverse(positions)
			return positions, slotIndex
		case slot&^indexPositionMask == getIndexTag(probe):
			positions = append(positions, slot&indexPositionMask-1)
		}
	}
}
