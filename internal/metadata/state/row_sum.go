package state

import (
	"bytes"
	"fmt"

	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
)

// From cluster version 1 on, every write adds the hash of the new row to State.row_sum and subtracts that of the old
// one (R19). The sum starts at 0, so it differs from the total of the stored rows by an amount that is equal on all
// healthy coordinators, and constant until State.sum_epoch changes.

// SumChange is the effect of one write on State.row_sum.
type SumChange struct {
	Key   []byte
	Delta uint64
}

func (b *rowBatch) isSumming() bool {
	return b.state.ClusterVersion >= protocol.ClusterVersion1
}

func (b *rowBatch) isSummed(key []byte) bool {
	return b.isSumming() && schema.IsSummed(key[0])
}

// addToSum retains key.
func (b *rowBatch) addToSum(key []byte, delta uint64) {
	if b.isSumWritten {
		panic(fmt.Sprintf("state: row %q is written after the state row", key))
	}
	b.state.RowSum += delta
	b.sumChanges = append(b.sumChanges, SumChange{key, delta})
}

// hashIfPresent returns 0 for an absent row, whose value is nil.
func hashIfPresent(key, value []byte) uint64 {
	if value == nil {
		return 0
	}
	return schema.HashRow(key, value)
}

// Set writes a row. It reads the old one, so the paths of puts and deletes use replaceKnown.
func (b *rowBatch) Set(key, value []byte) {
	if b.isSummed(key) {
		b.addToSum(bytes.Clone(key), schema.HashRow(key, value)-hashIfPresent(key, b.GetOverwritten(key)))
	}
	b.Batch.Set(key, value)
}

// Delete removes a row, if it exists. It reads the row, so the paths of puts and deletes use deleteKnown.
func (b *rowBatch) Delete(key []byte) {
	if b.isSummed(key) {
		b.addToSum(bytes.Clone(key), -hashIfPresent(key, b.GetOverwritten(key)))
	}
	b.Batch.Delete(key)
}

// DeletePrefix removes rows without reading them, so it begins a new epoch, in which every coordinator has to add up
// all its rows again.
func (b *rowBatch) DeletePrefix(prefix []byte) {
	if b.isSummed(prefix) {
		b.state.SumEpoch++
	}
	b.Batch.DeletePrefix(prefix)
}

// replaceKnown is Set for a row that holds oldValue, or is absent if that is nil. It retains key.
func (b *rowBatch) replaceKnown(key, oldValue, value []byte) {
	if b.isSummed(key) {
		b.addToSum(key, schema.HashRow(key, value)-hashIfPresent(key, oldValue))
	}
	b.Batch.Set(key, value)
}

// deleteKnown is Delete for a row that exists and has the hash of oldValue. It retains key.
func (b *rowBatch) deleteKnown(key, oldValue []byte) {
	if b.isSummed(key) {
		b.addToSum(key, -schema.HashRow(key, oldValue))
	}
	b.Batch.Delete(key)
}

func (m *Machine) beginRowSum() {
	m.state.SumEpoch++
}
