package metadata

import (
	"slices"

	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/metadata/state"
	"github.com/zalvora/zalstore/internal/protocol"
)

// Resolve returns the status of each replica of the volume. Each status holds at one applied index (R6): either the
// transaction is undecided in the summary, or it is decided there and so also at the later index of the iterator.
func (s *Store) Resolve(volumeID protocol.VolumeID, replicas []*protocol.OwnedReplica) ([]protocol.Resolution, error) {
	resolutions, err := s.ResolveWithQueued(volumeID, replicas)
	for index, resolution := range resolutions {
		// A queued replica was committed. If it were pending, a volume that missed Publish would count it as staged, and
		// ask again, for the whole grace period.
		if resolution == protocol.Resolution_RESOLUTION_QUEUED {
			resolutions[index] = protocol.Resolution_RESOLUTION_LIVE
		}
	}
	return resolutions, err
}

// ResolveWithQueued is Resolve that tells a replica in a deletion queue from one in an owner row.
func (s *Store) ResolveWithQueued(
	volumeID protocol.VolumeID, replicas []*protocol.OwnedReplica,
) ([]protocol.Resolution, error) {
	return readStore(s, func(d *database, r *reader) ([]protocol.Resolution, error) {
		// This loop must end before the first read opens the iterator.
		isDecided := make([]bool, len(replicas))
		for index, replica := range replicas {
			owner := replica.GetOwner()
			if owner.GetUploadId() == 0 && (owner.GetBucket() == "" || owner.GetKey() == "") &&
				!replica.GetIsAuditedWithoutOwner() {
				return nil, protocol.Errorf(protocol.Code_INVALID_ARGUMENT, "replica %s has no owner",
					protocol.FormatTransactionID(replica.GetTransactionId()))
			}
			isDecided[index] = d.summary.isDecided(replica.TransactionId)
		}
		// A store that does not know the volume cannot call its replicas dead (R7).
		if r.Get(schema.NewKey(schema.TableVolume).AddUint32(uint32(volumeID))) == nil {
			return nil, toError(state.NewVolumeNotFound(volumeID))
		}
		resolutions := make([]protocol.Resolution, len(replicas))
		for index, replica := range replicas {
			switch name := (schema.ReplicaName{VolumeID: volumeID, TransactionID: replica.TransactionId}); {
			case !isDecided[index]:
			case replica.IsAuditedWithoutOwner:
				resolutions[index] = r.resolveAudited(name)
			default:
				resolutions[index] = r.resolveDecided(name, replica.Owner)
			}
		}
		return resolutions, nil
	})
}

func (r *reader) resolveDecided(name schema.ReplicaName, owner *protocol.Owner) protocol.Resolution {
	chunk, hasChunk := schema.GetChunk(r, owner, name.TransactionID)
	if hasChunk && (chunk.HasReplica(name) || slices.Contains(chunk.ListFormerReplicas(), name)) {
		return protocol.Resolution_RESOLUTION_LIVE
	}
	if r.Get(schema.MakeReplicaKey(schema.TableQueuedReplica, name)) != nil {
		return protocol.Resolution_RESOLUTION_QUEUED
	}
	return protocol.Resolution_RESOLUTION_DEAD
}

// resolveAudited relies on the audit, which has marked an unreadable replica as damaged if any row names it.
func (r *reader) resolveAudited(name schema.ReplicaName) protocol.Resolution {
	if r.Get(schema.MakeReplicaKey(schema.TableDamaged, name)) != nil ||
		r.Get(schema.MakeReplicaKey(schema.TableQueuedReplica, name)) != nil {
		return protocol.Resolution_RESOLUTION_PENDING
	}
	return protocol.Resolution_RESOLUTION_DEAD
}

// GetChunk returns the chunk in the row of owner, or an error with Code_KEY_NOT_FOUND if there is none.
func (s *Store) GetChunk(owner *protocol.Owner) (*protocol.Chunk, error) {
	return readStore(s, func(_ *database, r *reader) (*protocol.Chunk, error) {
		if owner != nil {
			if chunk, hasChunk := schema.GetChunk(r, owner, 0); hasChunk {
				return chunk.ToMessage(), nil
			}
		}
		return nil, protocol.Errorf(protocol.Code_KEY_NOT_FOUND, "owner row of key %q holds no chunk", owner.GetKey())
	})
}
