package metadata

import "github.com/zalvora/zalstore/internal/protocol"

// decideCopy swaps one replica name in the owner row for the copy's, if the row still holds that name and its volumes
// stay distinct (R13).
func (m *machine) decideCopy(prepare *protocol.Prepare, votes []*protocol.Vote) (outcome *protocol.Outcome, isCommitted bool) {
	if refusal := m.checkVotes(prepare, votes); refusal != nil {
		return refusal, false
	}
	id, write := prepare.TransactionId, prepare.Write
	replaced := replicaName{prepare.Replaces.VolumeId, prepare.Replaces.TransactionId}
	chunk, hasChunk := m.getChunk(write.Owner)
	if !hasChunk || !chunk.hasReplica(replaced) {
		return newAborted(id, "its owner does not hold the replica to replace"), false
	}
	if chunk.size != write.Size || chunk.checksum != write.Checksum {
		return newAborted(id, "its size or checksum differs from its owner's"), false
	}
	index, destination := chunk.findVolume(replaced.volumeID), prepare.VolumeIds[0]
	if destination != replaced.volumeID && chunk.findVolume(destination) >= 0 {
		return newAborted(id, "its destination holds another replica of the chunk"), false
	}
	chunk.replicas[index] = replicaName{destination, id}
	m.setChunk(write.Owner, &chunk)
	m.releaseReplica(replaced, queueAfterGrace)
	return &protocol.Outcome{}, true
}

// getChunk returns the chunk in the row of owner, if there is one.
func (m *machine) getChunk(owner *protocol.Owner) (chunk chunkRow, hasChunk bool) {
	if owner.UploadId != 0 {
		return m.batch.getChunk(owner)
	}
	object := m.getObject(ObjectName{owner.Bucket, owner.Key})
	return object.chunk, object.kind == objectInline && isKeyComponent(owner.Bucket)
}

// setChunk replaces the chunk in the row of owner. An object row must already have one.
func (m *machine) setChunk(owner *protocol.Owner, chunk *chunkRow) {
	if owner.UploadId != 0 {
		m.batch.set(makeOwnerKey(owner), chunk.appendTo(nil))
		return
	}
	name := ObjectName{owner.Bucket, owner.Key}
	object := m.getObject(name)
	object.chunk = *chunk
	m.setObject(name, &object)
}
