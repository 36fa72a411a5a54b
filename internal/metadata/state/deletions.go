package state

import (
	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
)

func (m *Machine) releaseChunk(chunk *schema.ChunkRow, kind schema.QueueKind) {
	m.countRemovedChunk(chunk.GetVolumes())
	for _, name := range chunk.Replicas.List() {
		m.releaseReplica(name, kind)
	}
	if chunk.IsStripe() {
		m.releaseFormerReplicas(chunk, kind)
		m.countStripe(chunk, -1)
	}
}

func (m *Machine) releaseReplica(name schema.ReplicaName, kind schema.QueueKind) {
	m.queueDeletion(name, m.uncountReplica(name), kind)
}

// uncountReplica hides a replica from repair, and returns the counters of its volume.
func (m *Machine) uncountReplica(name schema.ReplicaName) *schema.VolumeCounters {
	counters := m.volumes.changeCounters(name.VolumeID)
	counters.ReplicaCount--
	m.clearDamage(name, counters)
	return counters
}

// queueDeletion takes the counters of the volume of name. Every name that leaves an owner row passes through it,
// unless its volume has been removed.
func (m *Machine) queueDeletion(name schema.ReplicaName, counters *schema.VolumeCounters, kind schema.QueueKind) {
	b := m.batch
	queue := &counters.Queues[kind]
	b.scratch = schema.AppendQueueEntry(b.scratch[:0], name.TransactionID, m.logTime)
	b.replaceKnown(schema.MakeQueueKey(name.VolumeID, kind, queue.Tail), nil, b.scratch)
	b.replaceKnown(schema.MakeReplicaKey(schema.TableQueuedReplica, name), nil, nil)
	queue.Tail++
}

// finishDeletions ignores the entries that an earlier command has removed.
func (m *Machine) finishDeletions(done *protocol.DeletionsDone) *protocol.Outcome {
	v := m.volumes.find(done.VolumeId)
	if v == nil {
		return NewVolumeNotFound(done.VolumeId)
	}
	cursor, err := schema.DecodeDeletionCursor(done.Cursor)
	if err != nil {
		return toRefusal(err)
	}
	if cursor.VolumeID != done.VolumeId || !cursor.IsWithin(v.counters.Queues) {
		return newRefusal(protocol.Code_INVALID_ARGUMENT, "deletion cursor does not match the queues of volume %d",
			done.VolumeId)
	}
	for kind, run := range cursor.Runs {
		queue := &m.volumes.changeCounters(done.VolumeId).Queues[kind]
		for ; queue.Head < run.GetEnd(); queue.Head++ {
			name := schema.ReplicaName{VolumeID: done.VolumeId, TransactionID: run.IDs[queue.Head-run.Start]}
			m.batch.scratch = schema.AppendQueueEntry(m.batch.scratch[:0], name.TransactionID, 0)
			m.batch.deleteKnown(schema.MakeQueueKey(done.VolumeId, schema.QueueKind(kind), queue.Head), m.batch.scratch)
			m.batch.deleteKnown(schema.MakeReplicaKey(schema.TableQueuedReplica, name), nil)
		}
	}
	return &protocol.Outcome{}
}

func (m *Machine) dropDeletionQueues(id protocol.VolumeID) {
	queues := &m.volumes.changeCounters(id).Queues
	for kind := range queues {
		queues[kind].Head = queues[kind].Tail
	}
	m.batch.DeletePrefix(schema.NewKey(schema.TableDeletionQueue).AddUint32(uint32(id)))
	m.batch.DeletePrefix(schema.NewKey(schema.TableQueuedReplica).AddUint32(uint32(id)))
}
