package metadata

import (
	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
)

// DamagedReplica is a missing or corrupt replica that its owner row still names.
type DamagedReplica struct {
	Replica *protocol.Replica
	// Owner has bucket and key set, also for the chunk of an upload, unless the upload has been removed.
	Owner *protocol.Owner
}

// IsDamaged reports whether ListDamaged includes replica.
func (s *Store) IsDamaged(replica *protocol.Replica) (bool, error) {
	return readStore(s, func(_ *database, r *reader) (bool, error) {
		return r.Get(schema.MakeReplicaKey(schema.TableDamaged, schema.ReplicaName{
			VolumeID: replica.VolumeId, TransactionID: replica.TransactionId,
		})) != nil, nil
	})
}

// ListDamaged returns the first limit damaged replicas after startAfter, by volume ID and then transaction ID.
// startAfter is nil for the first page.
func (s *Store) ListDamaged(startAfter *protocol.Replica, limit int) ([]DamagedReplica, error) {
	return readStore(s, func(d *database, r *reader) ([]DamagedReplica, error) {
		var page []DamagedReplica
		for _, volume := range s.ListVolumes() {
			after := schema.ReplicaName{VolumeID: volume.VolumeId}
			if after.VolumeID == startAfter.GetVolumeId() {
				after.TransactionID = startAfter.TransactionId
			}
			if after.VolumeID >= startAfter.GetVolumeId() && len(page) < limit &&
				s.getCounters(after.VolumeID).DamagedCount > 0 {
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
func (d *database) appendDamaged(
	r *reader, page []DamagedReplica, after schema.ReplicaName, limit int,
) []DamagedReplica {
	bounds := keyRange{
		start: schema.MakeReplicaKey(schema.TableDamaged, after).AddByte(0),
		end:   schema.MakePrefixEnd(schema.NewKey(schema.TableDamaged).AddUint32(uint32(after.VolumeID))),
	}
	for key, ownerKey := range r.ScanRange(bounds.start, bounds.end) {
		replica := &protocol.Replica{
			VolumeId: after.VolumeID, TransactionId: protocol.TransactionID(schema.ParseLastUint64(key)),
		}
		if page = append(page, DamagedReplica{replica, schema.ParseOwnerKey(ownerKey)}); len(page) == limit {
			break
		}
	}
	d.compactIfSparse(r, bounds)
	return page
}
