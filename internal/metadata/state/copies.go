package state

import (
	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
)

// decideCopy swaps one replica name in the owner row for the copy's, if the row still holds that name and its volumes
// stay distinct (R13). The copy of a fragment keeps its index, and must have its checksum.
func (m *Machine) decideCopy(
	prepare *protocol.Prepare, votes []*protocol.Vote,
) (outcome *protocol.Outcome, isCommitted bool) {
	id, write := prepare.TransactionId, prepare.Write
	replaced := schema.ReplicaName{VolumeID: prepare.Replaces.VolumeId, TransactionID: prepare.Replaces.TransactionId}
	chunk, hasChunk := m.getChunk(write.Owner)
	index, checksum := chunk.FindVolume(replaced.VolumeID), write.Checksum
	if chunk.IsStripe() && index >= 0 {
		checksum = chunk.GetShardChecksum(index)
	}
	if refusal := m.checkVotes(prepare, votes, func(int) uint32 { return checksum }); refusal != nil {
		return refusal, false
	}
	if !hasChunk || !chunk.HasReplica(replaced) {
		return newAborted(id, "its owner does not hold the replica to replace"), false
	}
	if chunk.Size != write.Size || chunk.Checksum != write.Checksum {
		return newAborted(id, "its size or checksum differs from its owner's"), false
	}
	destination := prepare.VolumeIds[0]
	if destination != replaced.VolumeID && chunk.FindVolume(destination) >= 0 {
		return newAborted(id, "its destination holds another replica of the chunk"), false
	}
	if refusal := m.checkCopyDomains(prepare, &chunk); refusal != nil {
		return refusal, false
	}
	m.countRemovedChunk(chunk.GetVolumes())
	chunk.Replicas.Replace(index, schema.ReplicaName{VolumeID: destination, TransactionID: id})
	m.countAddedChunk(chunk.GetVolumes())
	m.setChunk(write.Owner, &chunk)
	m.releaseReplica(replaced, schema.QueueAfterGrace)
	return &protocol.Outcome{}, true
}

// getChunk returns the chunk in the row of owner, if there is one. Resolve will find that row for a new replica that
// has this owner.
func (m *Machine) getChunk(owner *protocol.Owner) (chunk schema.ChunkRow, hasChunk bool) {
	if owner.UploadId != 0 {
		return schema.GetChunk(m.batch, owner, 0)
	}
	object := m.findOwnerVersion(owner, 0)
	return object.Chunk, object.Kind == schema.ObjectSingleChunk
}

// findOwnerVersion is schema.KeyVersions.FindOwnerVersion for the key of owner.
func (m *Machine) findOwnerVersion(owner *protocol.Owner, replicaID protocol.TransactionID) schema.ObjectRow {
	if !schema.IsKeyComponent(owner.Bucket) {
		return schema.ObjectRow{}
	}
	versions := m.getVersions(ObjectName{owner.Bucket, owner.Key})
	return versions.FindOwnerVersion(owner.VersionId, replicaID)
}

// setChunk replaces the chunk in the row of owner. An object row must already have one.
func (m *Machine) setChunk(owner *protocol.Owner, chunk *schema.ChunkRow) {
	if owner.UploadId != 0 {
		checkChunk(m.batch, chunk)
		m.batch.Set(schema.MakeOwnerKey(owner), chunk.AppendTo(nil))
		return
	}
	previous := m.findOwnerVersion(owner, 0)
	object := previous
	object.Chunk = *chunk
	m.replaceVersionRows(ObjectName{owner.Bucket, owner.Key}, &previous, &object)
}
