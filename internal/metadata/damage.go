package metadata

import "github.com/zalvora/zalstore/internal/protocol"

// DamagedReplica is a missing or corrupt replica that its owner row still names.
type DamagedReplica struct {
	Replica *protocol.Replica
	// Owner has bucket and key set, also for the chunk of an upload, unless the upload has been removed.
	Owner *protocol.Owner
}

func (m *machine) markDamaged(report *protocol.MarkDamaged) *protocol.Outcome {
	if err := validateRange("replica count", len(report.Replicas), 0, MaxReplicasPerCommand); err != nil {
		return toRefusal(err)
	}
	if findByVolumeID(m.volumes, report.VolumeId) == nil {
		return newVolumeNotFound(report.VolumeId)
	}
	for _, replica := range report.Replicas {
		if replica.Owner != nil {
			m.markReplicaDamaged(replicaName{report.VolumeId, replica.TransactionId}, replica.Owner)
		}
	}
	return &protocol.Outcome{}
}

func (m *machine) markReplicaDamaged(name replicaName, owner *protocol.Owner) {
	key := makeReplicaKey(tableDamaged, name)
	if chunk, hasChunk := m.getChunk(owner); hasChunk && chunk.hasReplica(name) && m.batch.get(key) == nil {
		m.batch.set(key, makeOwnerKey(owner))
		m.changeCounters(name.volumeID).damagedCount++
	}
}

// clearDamage removes the mark, if any, of a replica that leaves its owner row.
func (m *machine) clearDamage(name replicaName, counters *volumeCounters) {
	if counters.damagedCount == 0 {
		return
	}
	if key := makeReplicaKey(tableDamaged, name); m.batch.get(key) != nil {
		m.batch.delete(key)
		counters.damagedCount--
	}
}

// IsDamaged reports whether ListDamaged includes replica.
func (s *Store) IsDamaged(replica *protocol.Replica) (bool, error) {
	return readStore(s, func(_ *database, r *reader) (bool, error) {
		return r.get(makeReplicaKey(tableDamaged, replicaName{replica.VolumeId, replica.TransactionId})) != nil, nil
	})
}

// ListDamaged returns the first limit damaged replicas after startAfter, by volume ID and then transaction ID.
// startAfter is nil for the first page.
func (s *Store) ListDamaged(startAfter *protocol.Replica, limit int) ([]DamagedReplica, error) {
	return readStore(s, func(d *database, r *reader) ([]DamagedReplica, error) {
		var page []DamagedReplica
		for _, volume := range s.ListVolumes() {
			after := replicaName{volumeID: volume.VolumeId}
			if after.volumeID == startAfter.GetVolumeId() {
				after.transactionID = startAfter.TransactionId
			}
			if after.volumeID >= startAfter.GetVolumeId() && len(page) < limit && s.getCounters(after.volumeID).damagedCount > 0 {
				page = d.appendDamaged(r, page, after, limit)
			}
		}
		names := uploadNameCache{reader: r}
		for _, damaged := range page {
			names.fillOwner(damaged.Owner)
		}
		return page, nil
	})
}

// appendDamaged appends the damaged replicas that follow after on its volume, until page has limit entries.
func (d *database) appendDamaged(r *reader, page []DamagedReplica, after replicaName, limit int) []DamagedReplica {
	bounds := keyRange{
		start: makeReplicaKey(tableDamaged, after).addByte(0),
		end:   makePrefixEnd(newKey(tableDamaged).addUint32(uint32(after.volumeID))),
	}
	for key, ownerKey := range r.scanRange(bounds.start, bounds.end) {
		replica := &protocol.Replica{VolumeId: after.volumeID, TransactionId: protocol.TransactionID(parseLastUint64(key))}
		if page = append(page, DamagedReplica{replica, parseOwnerKey(ownerKey)}); len(page) == limit {
			break
		}
	}
	d.compactIfSparse(r, bounds)
	return page
}
