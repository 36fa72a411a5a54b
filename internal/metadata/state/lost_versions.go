package state

import (
	"cmp"

	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
)

// discardLostVersion lets an operator remove a protected version that has no content left to protect (R34). It would
// otherwise block the release of retained replicas, the move of its slot and the removal of its volumes.
//
// No row records damage of a former replica, so only the sender can check those (fsck.DiscardLostVersion). That check
// stays valid, because a stripe never gains one.
func (m *Machine) discardLostVersion(discard *protocol.DiscardLostVersion) *protocol.Outcome {
	name := ObjectName{discard.Bucket, discard.Key}
	if refusal := cmp.Or(m.checkWritable(name), m.checkHasLock(name.Bucket)); refusal != nil {
		return refusal
	}
	versions := m.getVersions(name)
	version := versions.FindVersion(discard.VersionId)
	if refusal := CheckIsObject(name, discard.VersionId, &version); refusal != nil {
		return refusal
	}
	chunk, hasChunk := version.Chunk, version.Kind == schema.ObjectSingleChunk
	if version.Kind == schema.ObjectUploaded {
		chunk, hasChunk = m.getContentChunk(version.UploadID, discard.PartId, discard.ChunkIndex)
	}
	if !hasChunk || m.countUsableReplicas(chunk.Replicas.List()) >= chunk.Replicas.Layout.CountRequired() {
		return newRefusal(protocol.Code_PRECONDITION_FAILED,
			"version %s of key %q is not lost: the chunk has enough replicas or fragments that are neither marked as "+
				"damaged nor on a lost volume", discard.VersionId, name.Key)
	}
	m.removeVersion(m.buckets.byName[name.Bucket], &versions, &version, overridesLock)
	m.abortPredecessors(name, afterAllTransactions)
	return &protocol.Outcome{VersionId: discard.VersionId}
}

// getContentChunk finds only a chunk of one of the parts that make up a completed upload.
func (m *Machine) getContentChunk(uploadID, partID uint64, chunkIndex uint32) (_ schema.ChunkRow, hasChunk bool) {
	for _, id := range schema.GetCompletedUpload(m.batch, uploadID).GetPartIds() {
		if id == partID {
			return m.getChunk(&protocol.Owner{UploadId: uploadID, PartId: partID, ChunkIndex: chunkIndex})
		}
	}
	return schema.ChunkRow{}, false
}

func (m *Machine) countUsableReplicas(names []schema.ReplicaName) (count int) {
	for _, name := range names {
		v := m.volumes.find(name.VolumeID)
		isLost := v != nil && v.description.State == protocol.VolumeState_VOLUME_LOST
		if !isLost && m.batch.Get(schema.MakeReplicaKey(schema.TableDamaged, name)) == nil {
			count++
		}
	}
	return count
}

func validateDiscard(discard *protocol.DiscardLostVersion) error {
	return cmp.Or(protocol.ValidateBucketName(discard.Bucket), protocol.ValidateKey(discard.Key),
		protocol.ValidateVersionID(discard.VersionId))
}
