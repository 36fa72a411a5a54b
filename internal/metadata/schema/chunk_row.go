package schema

import (
	"encoding/binary"
	"slices"

	"github.com/zalvora/zalstore/internal/base/chunkcipher"
	"github.com/zalvora/zalstore/internal/protocol"
)

// ReplicaName is protocol.Replica as a comparable value.
type ReplicaName struct {
	VolumeID      protocol.VolumeID
	TransactionID protocol.TransactionID
}

// ChunkRow is the value of a row of TableChunk, and part of the row of a one-chunk object. Its layout is:
//
//	transaction ID   of the write
//	3 times:
//	  uvarint        volume ID << 1 | 1 if a copy wrote the replica
//	  transaction ID of that copy, if any
//	uvarint          size
//	4 bytes          checksum, little-endian
//	optional fields  only in TableChunk; an object row has them at its own end
//
// In the row of a stripe, the 3 names are its former replicas, or have volume ID 0 once those are dropped.
type ChunkRow struct {
	WriteID  protocol.TransactionID
	Replicas ShardNames
	Size     uint32
	Checksum uint32
	// encryption is zero for plaintext.
	encryption [chunkcipher.HeaderBytes]byte
}

// NewChunkRow returns the chunk that a client's transaction writes.
func NewChunkRow(prepare *protocol.Prepare) ChunkRow {
	chunk := ChunkRow{WriteID: prepare.TransactionId, Size: prepare.Write.Size, Checksum: prepare.Write.Checksum}
	copy(chunk.encryption[:], prepare.Write.Encryption)
	for index, volumeID := range prepare.VolumeIds {
		chunk.Replicas.replicas[index] = ReplicaName{VolumeID: volumeID, TransactionID: prepare.TransactionId}
	}
	return chunk
}

func (c *ChunkRow) getEncryption() chunkcipher.Header {
	if c.encryption[0] == 0 {
		return nil
	}
	return c.encryption[:]
}

// AppendTo appends the value of a row of TableChunk.
func (c *ChunkRow) AppendTo(buffer []byte) []byte {
	return c.appendStripeField(appendOptionalField(c.appendPrefix(buffer), tagEncryption, c.getEncryption()))
}

func (c *ChunkRow) appendPrefix(buffer []byte) []byte {
	buffer = appendTransactionID(buffer, c.WriteID)
	for _, replica := range &c.Replicas.replicas {
		buffer = appendReplicaName(buffer, replica, c.WriteID)
	}
	return binary.LittleEndian.AppendUint32(binary.AppendUvarint(buffer, uint64(c.Size)), c.Checksum)
}

// appendReplicaName omits the transaction ID of name if it is defaultID.
func appendReplicaName(buffer []byte, name ReplicaName, defaultID protocol.TransactionID) []byte {
	tag := uint64(name.VolumeID) << 1
	if name.TransactionID == defaultID {
		return binary.AppendUvarint(buffer, tag)
	}
	return appendTransactionID(binary.AppendUvarint(buffer, tag|1), name.TransactionID)
}

func (d *decoder) readReplicaName(defaultID protocol.TransactionID) ReplicaName {
	tag := d.readUvarint()
	if tag&1 != 0 {
		defaultID = d.readTransactionID()
	}
	return ReplicaName{protocol.VolumeID(tag >> 1), defaultID}
}

func (c *ChunkRow) readFrom(d *decoder) {
	c.WriteID = d.readTransactionID()
	for index := range c.Replicas.replicas {
		c.Replicas.replicas[index] = d.readReplicaName(c.WriteID)
	}
	c.Size, c.Checksum = uint32(d.readUvarint()), d.readUint32()
}

// GetVolumes returns the volumes of the replicas.
func (c *ChunkRow) GetVolumes() (ids protocol.PerShard[protocol.VolumeID]) {
	ids.Layout = c.Replicas.Layout
	list := ids.List()
	for index, replica := range c.Replicas.List() {
		list[index] = replica.VolumeID
	}
	return ids
}

// FindVolume returns the index of the replica on volumeID, or -1.
func (c *ChunkRow) FindVolume(volumeID protocol.VolumeID) int {
	return slices.IndexFunc(c.Replicas.List(), func(replica ReplicaName) bool { return replica.VolumeID == volumeID })
}

// HasReplica is false for a former replica.
func (c *ChunkRow) HasReplica(name ReplicaName) bool {
	return slices.Contains(c.Replicas.List(), name)
}

// HasCopiedReplica reports whether a transaction other than WriteID wrote one of the replicas.
func (c *ChunkRow) HasCopiedReplica() bool {
	return slices.ContainsFunc(c.Replicas.List(), func(name ReplicaName) bool { return name.TransactionID != c.WriteID })
}

// ToMessage builds the message and its children in one allocation.
func (c *ChunkRow) ToMessage() *protocol.Chunk {
	if c.IsStripe() {
		return c.toStripeMessage()
	}
	var storage struct {
		chunk      protocol.Chunk
		replicas   [protocol.PutShardCount]protocol.Replica
		pointers   [protocol.PutShardCount]*protocol.Replica
		encryption [chunkcipher.HeaderBytes]byte
	}
	if c.getEncryption() != nil {
		storage.encryption = c.encryption
		storage.chunk.Encryption = storage.encryption[:]
	}
	for index, name := range c.Replicas.List() {
		replica := &storage.replicas[index]
		replica.VolumeId, replica.TransactionId = name.VolumeID, name.TransactionID
		storage.pointers[index] = replica
	}
	storage.chunk.Size, storage.chunk.Checksum = c.Size, c.Checksum
	storage.chunk.Replicas = storage.pointers[:]
	return &storage.chunk
}

// DecodeChunk returns the chunk in a chunk row or an object row, if it has one. value is nil for an absent row.
func DecodeChunk(r Reader, key, value []byte) (chunk ChunkRow, hasChunk bool) {
	if value == nil {
		return chunk, false
	}
	if key[0] != TableChunk {
		object := DecodeObject(r, key, value)
		return object.Chunk, object.Kind == ObjectSingleChunk
	}
	d := decoder{remaining: value}
	chunk.readFrom(&d)
	d.readOptionalFields(nil, &chunk)
	return chunk, CheckRow(r, key, d.err)
}

// ToOwnedMessage is ToMessage with the owner that key, the key of a row of TableChunk, names.
func (c *ChunkRow) ToOwnedMessage(key []byte) *protocol.Chunk {
	message := c.ToMessage()
	message.Owner = ParseOwnerKey(key)
	return message
}

// GetChunk returns the chunk in the row of owner, if there is one. replicaID is as in FindOwnerVersion.
func GetChunk(r Reader, owner *protocol.Owner, replicaID protocol.TransactionID) (chunk ChunkRow, hasChunk bool) {
	if owner.UploadId == 0 {
		object := ReadKeyVersions(r, owner.Bucket, owner.Key).FindOwnerVersion(owner.VersionId, replicaID)
		return object.Chunk, object.Kind == ObjectSingleChunk
	}
	key := MakeOwnerKey(owner)
	return DecodeChunk(r, key, r.Get(key))
}

// DecodeOwner is ParseOwnerKey that also sets the version ID which a copy of a current object needs.
func DecodeOwner(r Reader, key, value []byte) *protocol.Owner {
	owner := ParseOwnerKey(key)
	if key[0] == TableObject {
		if object := DecodeObject(r, key, value); !object.IsNullVersion() {
			owner.VersionId = object.GetVersionID().String()
		}
	}
	return owner
}
