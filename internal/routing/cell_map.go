package routing

import (
	"slices"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/slot"
)

// Cell is one cell of a Map.
type Cell[T comparable] struct {
	Number uint32
	Router *Router
	State  T
	// SlotCount is the number of slots that the map sends to the cell.
	SlotCount int
	// HasView is false while the cell's slot table is unknown.
	HasView bool
}

// Map is an immutable snapshot of the cells and of the owner of each slot. It is only a hint: a cell refuses a key that
// it does not own.
type Map[T comparable] struct {
	// Cells is in ascending number, and not empty. The first is the home cell, which orders the changes of settings.
	Cells []Cell[T]
	// List is nil unless the cluster is known to have had a second cell.
	List *protocol.CellList

	// ownerIndexes holds an index of Cells for each slot. It is nil if there is one cell.
	ownerIndexes *[slot.Count]uint8
	// unknownCount is the number of cells without HasView.
	unknownCount int
	// change is closed once the map is outdated.
	change *chan struct{}
}

// claim is one cell's evidence for the owner of a slot. The zero value is none.
type claim struct {
	isReadable bool
	// rank is the slot's epoch plus 1.
	rank uint64
}

func newMap[T comparable](members []*cellEntry[T], list *protocol.CellList, change *chan struct{}) *Map[T] {
	m := &Map[T]{List: list, change: change}
	tables := make([]*protocol.SlotTable, len(members))
	for index, entry := range members {
		view := entry.router.cellView.Load()
		cell := Cell[T]{Number: entry.number, Router: entry.router, State: entry.state}
		if cell.HasView = view != nil && (entry.isVerified || len(members) == 1); cell.HasView {
			tables[index] = view.slots
		} else {
			m.unknownCount++
		}
		m.Cells = append(m.Cells, cell)
	}
	if len(members) == 1 {
		m.Cells[0].SlotCount = slot.Count
		return m
	}
	m.ownerIndexes = new([slot.Count]uint8)
	for number := range slot.Number(slot.Count) {
		index := m.findOwner(tables, number)
		m.ownerIndexes[number] = uint8(index)
		m.Cells[index].SlotCount++
	}
	return m
}

// findOwner returns the index of the cell that has the slot readable at the highest epoch. Without one, it returns the
// cell to which the slot has been released, or else a cell without a view.
func (m *Map[T]) findOwner(tables []*protocol.SlotTable, number slot.Number) int {
	var best claim
	ownerIndex := max(0, slices.IndexFunc(m.Cells, func(cell Cell[T]) bool { return !cell.HasView }))
	for index, table := range tables {
		if !m.Cells[index].HasView {
			continue
		}
		slots := table.FindRange(number)
		candidate := claim{isReadable: slots.GetPhase().IsReadable(), rank: slots.GetEpoch() + 1}
		if slots.GetPhase() == protocol.SlotPhase_SLOT_RELEASED && slots.HasPeer {
			index = m.findCell(slots.PeerCell)
		} else if !candidate.isReadable {
			continue
		}
		if index >= 0 && (candidate.isReadable && !best.isReadable ||
			candidate.isReadable == best.isReadable && candidate.rank > best.rank) {
			best, ownerIndex = candidate, index
		}
	}
	return ownerIndex
}

// findCell returns the index of the cell with number, or -1.
func (m *Map[T]) findCell(number uint32) int {
	return slices.IndexFunc(m.Cells, func(cell Cell[T]) bool { return cell.Number == number })
}

// GetCellForKey returns the cell that stores the versions and uploads of a key, and the outcomes of its requests. For
// an empty key, which stands for a setting, it returns the home cell.
func (m *Map[T]) GetCellForKey(bucket, key string) *Cell[T] {
	if m.ownerIndexes == nil || key == "" {
		return &m.Cells[0]
	}
	return &m.Cells[m.ownerIndexes[slot.Compute(bucket, key)]]
}

// ListOwners returns the cells that own slots, or may.
func (m *Map[T]) ListOwners() []Cell[T] {
	return slices.DeleteFunc(slices.Clone(m.Cells), func(cell Cell[T]) bool { return cell.HasView && cell.SlotCount == 0 })
}

// RequestViews is Router.RequestViews for every cell.
func (m *Map[T]) RequestViews() {
	for _, cell := range m.Cells {
		cell.Router.RequestViews()
	}
}
