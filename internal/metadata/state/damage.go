package state

import (
	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
)

func (m *Machine) markDamaged(report *protocol.MarkDamaged) *protocol.Outcome {
	if m.volumes.find(report.VolumeId) == nil {
		return NewVolumeNotFound(report.VolumeId)
	}
	for _, replica := range report.Replicas {
		if replica.Owner != nil {
			m.markReplicaDamaged(schema.ReplicaName{
				VolumeID: report.VolumeId, TransactionID: replica.TransactionId,
			}, replica.Owner)
		}
	}
	return &protocol.Outcome{}
}

func (m *Machine) markReplicaDamaged(name schema.ReplicaName, owner *protocol.Owner) {
	key := schema.MakeReplicaKey(schema.TableDamaged, name)
	if chunk, hasChunk := m.getChunk(owner); hasChunk && chunk.HasReplica(name) && m.batch.Get(key) == nil {
		m.batch.Set(key, schema.MakeOwnerKey(owner))
		m.volumes.changeCounters(name.VolumeID).DamagedCount++
	}
}

// clearDamage removes the mark, if any, of a replica that leaves its owner row.
func (m *Machine) clearDamage(name schema.ReplicaName, counters *schema.VolumeCounters) {
	if counters.DamagedCount == 0 {
		return
	}
	if key := schema.MakeReplicaKey(schema.TableDamaged, name); m.batch.Get(key) != nil {
		m.batch.Delete(key)
		counters.DamagedCount--
	}
}

func validateDamageReport(report *protocol.MarkDamaged) error {
	return validateRange("replica count", len(report.Replicas), 0, schema.MaxReplicasPerCommand)
}
