package index

import (
	"fmt"
	"slices"
	"sort"

	"github.com/zalvora/zalstore/internal/protocol"
)

// leafEntries is the size of each half of a leaf that splits.
const leafEntries = 512

// Total sums the replicas in one state.
type Total struct {
	ReplicaCount int64
	PayloadBytes int64
}

// table is a sorted map of two levels. Transaction IDs arrive in nearly ascending order, which would leave the nodes of
// an ordinary B-tree half empty; here each leaf is allocated to fit its entries.
type table struct {
	// Leaf i holds the IDs from lowerBounds[i] up to the next bound. There is always a first leaf, with bound 0.
	lowerBounds []protocol.TransactionID
	leaves      []leaf
	totals      [stateCount]Total
}

type leaf struct {
	entries     []Entry
	stagedCount int64
}

func newTable() table {
	return table{lowerBounds: []protocol.TransactionID{0}, leaves: []leaf{{}}}
}

// findEntry returns the indexes that id has or would have.
func (t *table) findEntry(id protocol.TransactionID) (leafIndex, entryIndex int, isFound bool) {
	leafIndex = len(t.leaves) - 1
	if id < t.lowerBounds[leafIndex] {
		leafIndex, _ = slices.BinarySearch(t.lowerBounds, id+1)
		leafIndex--
	}
	entries := t.leaves[leafIndex].entries
	if len(entries) == 0 || entries[len(entries)-1].TransactionID < id {
		return leafIndex, len(entries), false
	}
	entryIndex = sort.Search(len(entries), func(index int) bool { return entries[index].TransactionID >= id })
	return leafIndex, entryIndex, entries[entryIndex].TransactionID == id
}

// Get returns the entry of id, whose state is Absent if there is none.
func (t *table) Get(id protocol.TransactionID) Entry {
	if leafIndex, entryIndex, isFound := t.findEntry(id); isFound {
		return t.leaves[leafIndex].entries[entryIndex]
	}
	return Entry{TransactionID: id}
}

// GetTotal sums the replicas in state.
func (t *table) GetTotal(state State) Total {
	return t.totals[state]
}

// CountEntries returns the number of replicas.
func (t *table) CountEntries() int64 {
	return t.totals[Staged].ReplicaCount + t.totals[Published].ReplicaCount + t.totals[Damaged].ReplicaCount
}

// GetLastID returns the highest ID, or 0 if the table is empty. Only the first leaf can be empty.
func (t *table) GetLastID() protocol.TransactionID {
	entries := t.leaves[len(t.leaves)-1].entries
	if len(entries) == 0 {
		return 0
	}
	return entries[len(entries)-1].TransactionID
}

// AppendEntries fills the capacity of destination with the entries from firstID on, in ascending order.
func (t *table) AppendEntries(destination []Entry, firstID protocol.TransactionID) []Entry {
	leafIndex, entryIndex, _ := t.findEntry(firstID)
	for ; leafIndex < len(t.leaves) && len(destination) < cap(destination); leafIndex, entryIndex = leafIndex+1, 0 {
		entries := t.leaves[leafIndex].entries[entryIndex:]
		destination = append(destination, entries[:min(len(entries), cap(destination)-len(destination))]...)
	}
	return destination
}

// AppendStagedEntries is AppendEntries for staged replicas only.
func (t *table) AppendStagedEntries(destination []Entry, firstID protocol.TransactionID) []Entry {
	leafIndex, entryIndex, _ := t.findEntry(firstID)
	for ; leafIndex < len(t.leaves) && len(destination) < cap(destination); leafIndex, entryIndex = leafIndex+1, 0 {
		if t.leaves[leafIndex].stagedCount == 0 {
			continue
		}
		for _, entry := range t.leaves[leafIndex].entries[entryIndex:] {
			if entry.State == Staged && len(destination) < cap(destination) {
				destination = append(destination, entry)
			}
		}
	}
	return destination
}

// set stores entry, or removes its ID if its state is Absent.
func (t *table) set(entry Entry) {
	leafIndex, entryIndex, isFound := t.findEntry(entry.TransactionID)
	target := &t.leaves[leafIndex]
	if isFound {
		t.addToTotals(target, target.entries[entryIndex], -1)
	}
	if entry.State == Absent {
		if isFound {
			t.removeEntry(leafIndex, entryIndex)
		}
		return
	}
	t.addToTotals(target, entry, 1)
	if isFound {
		target.entries[entryIndex] = entry
		return
	}
	target.entries = append(target.entries, entry)
	if entryIndex < len(target.entries)-1 {
		copy(target.entries[entryIndex+1:], target.entries[entryIndex:])
		target.entries[entryIndex] = entry
	}
	if len(target.entries) == 2*leafEntries {
		t.splitLeaf(leafIndex)
	}
}

func (t *table) addToTotals(target *leaf, entry Entry, sign int64) {
	t.totals[entry.State].ReplicaCount += sign
	t.totals[entry.State].PayloadBytes += sign * int64(entry.PayloadBytes)
	if entry.State == Staged {
		target.stagedCount += sign
	}
	if total := t.totals[entry.State]; total.ReplicaCount < 0 || total.PayloadBytes < 0 || target.stagedCount < 0 {
		panic(fmt.Sprintf("index: total is %+v and staged count %d after entry %+v", total, target.stagedCount, entry))
	}
}

// splitLeaf leaves the spare capacity with the upper half, which is where new IDs arrive.
func (t *table) splitLeaf(leafIndex int) {
	upper := t.leaves[leafIndex]
	lower := leaf{entries: slices.Clone(upper.entries[:leafEntries])}
	for _, entry := range lower.entries {
		if entry.State == Staged {
			lower.stagedCount++
		}
	}
	upper.entries = append(upper.entries[:0], upper.entries[leafEntries:]...)
	upper.stagedCount -= lower.stagedCount
	t.leaves = slices.Replace(t.leaves, leafIndex, leafIndex+1, lower, upper)
	t.lowerBounds = slices.Insert(t.lowerBounds, leafIndex+1, upper.entries[0].TransactionID)
}

func (t *table) removeEntry(leafIndex, entryIndex int) {
	target := &t.leaves[leafIndex]
	target.entries = slices.Delete(target.entries, entryIndex, entryIndex+1)
	switch {
	case len(target.entries) == 0 && leafIndex > 0:
		t.leaves = slices.Delete(t.leaves, leafIndex, leafIndex+1)
		t.lowerBounds = slices.Delete(t.lowerBounds, leafIndex, leafIndex+1)
	case len(target.entries) < cap(target.entries)*3/4 && leafIndex < len(t.leaves)-1:
		target.entries = slices.Clone(target.entries)
	}
}
