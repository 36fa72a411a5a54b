package protocol_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/slot"
)

func TestSlotTableUpdateSplitsAndMergesRanges(t *testing.T) {
	var initial *protocol.SlotTable
	require.Equal(t, slot.NewFullSet(), initial.SelectSlots(protocol.SlotPhase.IsWritable))

	sealed := initial.Update(slot.NewRange(10, 19), func(r *protocol.SlotRange) {
		r.Phase = protocol.SlotPhase_SLOT_SEALED
	})
	require.Len(t, sealed.Ranges, 3)
	require.Equal(t, "0-9,20-4095", sealed.SelectSlots(protocol.SlotPhase.IsWritable).String())
	require.Equal(t, slot.NewFullSet(), sealed.SelectSlots(protocol.SlotPhase.IsReadable))

	owned := sealed.Update(slot.NewRange(10, 19), func(r *protocol.SlotRange) { r.Phase = protocol.SlotPhase_SLOT_OWNED })
	require.Len(t, owned.Ranges, 1)
	require.Equal(t, protocol.SlotPhase_SLOT_SEALED, sealed.FindRange(19).GetPhase(), "Update changed its receiver")
}

func TestSlotErrorNamesThePeerCell(t *testing.T) {
	released := &protocol.SlotRange{Phase: protocol.SlotPhase_SLOT_RELEASED, HasPeer: true, PeerCell: 12}
	cell, isFound := protocol.FindPeerCell(fmt.Errorf("lookup: %w", protocol.NewSlotError(7, released)))
	require.True(t, isFound)
	require.EqualValues(t, 12, cell)

	err := protocol.NewSlotError(7, &protocol.SlotRange{Phase: protocol.SlotPhase_SLOT_ABSENT})
	require.Equal(t, protocol.Code_WRONG_CELL, protocol.GetCode(err))
	_, isFound = protocol.FindPeerCell(err)
	require.False(t, isFound)

	err = protocol.NewSlotError(7, &protocol.SlotRange{Phase: protocol.SlotPhase_SLOT_SEALED, HasPeer: true})
	require.Equal(t, protocol.Code_SLOT_MOVING, protocol.GetCode(err))
}
