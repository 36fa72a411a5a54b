package metadata

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/zalvora/zalstore/internal/metadata/metadatapb"
	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	maxDeltaCount = 1024
	// deltaGrowthFactor is the size, relative to its snapshot, at which the delta log starts again.
	deltaGrowthFactor = 8
)

// deltaLog stores the in-doubt transactions and the volume counters. As rows of their own they would cost five memtable
// insertions per put; this costs one per batch. Row 0 of tableDelta is a snapshot, and each later row holds the changes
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
}

// deltaState is the sum of a delta log.
type deltaState struct {
	inDoubt  map[protocol.TransactionID]*protocol.Prepare
	counters map[protocol.VolumeID]volumeCounters
}

func sortPrepares(prepares []*protocol.Prepare) []*protocol.Prepare {
	slices.SortFunc(prepares, func(a, b *protocol.Prepare) int { return cmp.Compare(a.TransactionId, b.TransactionId) })
	return prepares
}

func (s *deltaState) listInDoubt() []*protocol.Prepare {
	return sortPrepares(slices.Collect(maps.Values(s.inDoubt)))
}

// writeDelta records the current batch in the delta log.
func (m *machine) writeDelta() {
	if len(m.effects.Prepared)+len(m.effects.Decided)+len(m.changedVolumes) == 0 {
		return
	}
	log, delta, volumes := &m.deltaLog, &metadatapb.Delta{}, m.changedVolumes
	isSnapshot := log.remainingBytes <= 0 || log.rowCount == maxDeltaCount
	if isSnapshot {
		*log = deltaLog{snapshotIndex: m.state.AppliedIndex}
		delta.Prepared, volumes = slices.Collect(maps.Values(m.inDoubt)), m.volumes
	} else {
		delta.Prepared, delta.DecidedIds = m.effects.Prepared, make([]protocol.TransactionID, len(m.effects.Decided))
		for index, decision := range m.effects.Decided {
			delta.DecidedIds[index] = decision.Prepare.TransactionId
		}
	}
	m.counterBuffer = m.counterBuffer[:0]
	for _, v := range volumes {
		m.counterBuffer = v.counters.appendTo(m.counterBuffer, v.description.VolumeId)
		v.isChanged = false
	}
	delta.SnapshotIndex, delta.VolumeCounters = log.snapshotIndex, m.counterBuffer
	size := m.batch.setRecord(newKey(tableDelta).addUint32(log.rowCount), delta)
	if isSnapshot {
		log.remainingBytes = deltaGrowthFactor * size
	}
	log.rowCount++
	log.remainingBytes -= size
}

func (r *reader) replayDeltaLog() *deltaState {
	state := &deltaState{inDoubt: map[protocol.TransactionID]*protocol.Prepare{}, counters: map[protocol.VolumeID]volumeCounters{}}
	var snapshot *metadatapb.Delta
	for delta := range decodeRecords[metadatapb.Delta](r, r.scanPrefix(newKey(tableDelta))) {
		if snapshot = cmp.Or(snapshot, delta); delta.SnapshotIndex != snapshot.SnapshotIndex {
			break
		}
		for _, prepare := range delta.Prepared {
			state.inDoubt[prepare.TransactionId] = prepare
		}
		for _, id := range delta.DecidedIds {
			delete(state.inDoubt, id)
		}
		d := decoder{remaining: delta.VolumeCounters}
		for len(d.remaining) > 0 {
			id, counters := readVolumeCounters(&d)
			state.counters[id] = counters
		}
		r.checkRow(newKey(tableDelta), d.err)
	}
	return state
}

// appendTo appends id and the fields that listFields returns, as uvarints.
func (c *volumeCounters) appendTo(buffer []byte, id protocol.VolumeID) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(id))
	for _, field := range c.listFields() {
		buffer = binary.AppendUvarint(buffer, *field)
	}
	return buffer
}

func readVolumeCounters(d *decoder) (id protocol.VolumeID, counters volumeCounters) {
	id = protocol.VolumeID(d.readUvarint())
	for _, field := range counters.listFields() {
		*field = d.readUvarint()
	}
	return id, counters
}

func (c *volumeCounters) listFields() [8]*uint64 {
	return [...]*uint64{
		&c.requiredPosition.epoch, &c.requiredPosition.logPosition, &c.replicaCount, &c.damagedCount,
		&c.queues[queueImmediate].head, &c.queues[queueImmediate].tail,
		&c.queues[queueAfterGrace].head, &c.queues[queueAfterGrace].tail,
	}
}
