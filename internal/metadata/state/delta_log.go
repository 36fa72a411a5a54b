package state

import (
	"maps"
	"slices"

	"github.com/zalvora/zalstore/internal/metadata/metadatapb"
	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	maxDeltaCount = 1024
	// deltaGrowthFactor is the size, relative to its snapshot, at which the delta log starts again.
	deltaGrowthFactor = 8
)

// deltaLog stores the in-doubt transactions and the volume counters. As rows of their own they would cost five memtable
// insertions per put; this costs one per batch. Row 0 of TableDelta is a snapshot, and each later row holds the changes
// of one batch. A new snapshot overwrites row 0 and the following rows are overwritten in turn, so the table needs no
// tombstones and a flush writes only its last version.
//
// These are the only rows that depend on batching. The state that they add up to does not.
type deltaLog struct {
	// snapshotIndex is the applied index of row 0. It tells the current rows from leftovers of earlier snapshots.
	snapshotIndex uint64
	rowCount      uint32
	// remainingBytes is the room for deltas before the next snapshot. A restarted machine has none.
	remainingBytes int
	counterBuffer  []byte
}

// writeDelta records the current batch of m.
func (log *deltaLog) writeDelta(m *Machine) {
	if len(m.effects.Prepared)+len(m.effects.Decided)+len(m.volumes.changed) == 0 {
		return
	}
	delta, volumes := &metadatapb.Delta{}, m.volumes.changed
	isSnapshot := log.remainingBytes <= 0 || log.rowCount == maxDeltaCount
	if isSnapshot {
		*log = deltaLog{snapshotIndex: m.state.AppliedIndex, counterBuffer: log.counterBuffer}
		delta.Prepared, volumes = slices.Collect(maps.Values(m.transactions.inDoubt)), m.volumes.all
	} else {
		delta.Prepared, delta.DecidedIds = m.effects.Prepared, make([]protocol.TransactionID, len(m.effects.Decided))
		for index, decision := range m.effects.Decided {
			delta.DecidedIds[index] = decision.Prepare.TransactionId
		}
	}
	log.counterBuffer = log.counterBuffer[:0]
	for _, v := range volumes {
		log.counterBuffer = v.counters.AppendTo(log.counterBuffer, v.description.VolumeId)
		v.isChanged = false
	}
	delta.SnapshotIndex, delta.VolumeCounters = log.snapshotIndex, log.counterBuffer
	size := m.batch.setRecord(schema.NewKey(schema.TableDelta).AddUint32(log.rowCount), delta)
	if isSnapshot {
		log.remainingBytes = deltaGrowthFactor * size
	}
	log.rowCount++
	log.remainingBytes -= size
}
