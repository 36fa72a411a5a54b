package metadata

import (
	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/slot"
)

// slotView is the slot table for reads that bypass the snapshot of a reader. It is nil while there is no table.
type slotView struct {
	// current differs from next during the commit of a batch that changes the table. Rows then belong to either.
	current, next *protocol.SlotTable
}

// publishSlotTables must precede the commit of next, and be called again with next alone once all of its rows are
// visible.
func (d *database) publishSlotTables(current, next *protocol.SlotTable) {
	if next != nil {
		d.slots.Store(&slotView{current: current, next: next})
	}
}

func (v *slotView) getTables() (current, next *protocol.SlotTable) {
	if v == nil {
		return nil, nil
	}
	return v.current, v.next
}

// GetSlotTable returns the table of the last Apply, which may be nil and must not be modified. The pointer changes
// with each change of the table.
func (s *Store) GetSlotTable() *protocol.SlotTable {
	current, _ := s.current.Load().slots.Load().getTables()
	return current
}

// CheckWritable returns the refusal that a write of a key would get from the applied state, or nil.
func (s *Store) CheckWritable(bucket, key string) error {
	table := s.GetSlotTable()
	if table == nil {
		return nil
	}
	number := slot.Compute(bucket, key)
	if r := table.FindRange(number); !r.GetPhase().IsWritable() {
		return protocol.NewSlotError(number, r)
	}
	return nil
}

// checkReadableSince returns an error unless the slot of a key has been readable, at one epoch, since initial was
// loaded. Only then are the rows that were read in between the owner's (R30).
func (s *Store) checkReadableSince(initial *slotView, bucket, key string) error {
	final := s.current.Load().slots.Load()
	if initial == nil && final == nil {
		return nil
	}
	number := slot.Compute(bucket, key)
	oldestTable, _ := initial.getTables()
	_, newestTable := final.getTables()
	switch oldest, newest := oldestTable.FindRange(number), newestTable.FindRange(number); {
	case !newest.GetPhase().IsReadable():
		return protocol.NewSlotError(number, newest)
	case !oldest.GetPhase().IsReadable() || oldest.GetEpoch() != newest.GetEpoch():
		return protocol.Errorf(protocol.Code_SLOT_MOVING, "slot %d changed its epoch during the lookup", number)
	default:
		return nil
	}
}

// slotFilter selects the keys of which the snapshot of a reader is the owner's. The zero value selects all.
type slotFilter struct {
	table *protocol.SlotTable
	// unreadable is nil if it would be empty.
	unreadable *slot.Set
}

// readSlotFilter must not be called during a scan of r.
func (r *reader) readSlotFilter() slotFilter {
	filter := slotFilter{table: schema.GetSlotTable(r)}
	if filter.table == nil {
		return filter
	}
	if unreadable := filter.table.SelectSlots(protocol.SlotPhase.IsReadable).Complement(); !unreadable.IsEmpty() {
		filter.unreadable = &unreadable
	}
	return filter
}

func (f slotFilter) isReadable(bucket, key string) bool {
	return f.unreadable == nil || !f.unreadable.ContainsKey(bucket, key)
}

func (f slotFilter) checkReadable(bucket, key string) error {
	if f.isReadable(bucket, key) {
		return nil
	}
	number := slot.Compute(bucket, key)
	return protocol.NewSlotError(number, f.table.FindRange(number))
}

// encodeUnreadable returns the unreadable_slots field of a listing.
func (f slotFilter) encodeUnreadable() []byte {
	if f.unreadable == nil {
		return nil
	}
	return f.unreadable.Encode()
}
