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
type ChunkRow struct {
	WriteID  protocol.TransactionID
	Replicas protocol.PerShard[ReplicaName]
	Size     uint32
	Checksum uint32
	// encryption is zero for plaintext.
	encryption [chunkcipher.HeaderBytes]byte
}

// NewChunkRow returns the chunk that a client's transaction writes.
func NewChunkRow(prepare *protocol.Prepare) ChunkRow {
	chunk := ChunkRow{WriteID: prepare.TransactionId, Size: prepare.Write.Size, Checksum: prepare.Write.Checksum}
	copy(chunk.encryption[:], prepare.Write.Encryption)
	chunk.Replicas.Layout = prepare.Write.GetLayout()
	for index, volumeID := range prepare.VolumeIds {
		chunk.Replicas.List()[index] = ReplicaName{VolumeID: volumeID, TransactionID: prepare.TransactionId}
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
	return appendOptionalField(c.appendPrefix(buffer), tagEncryption, c.getEncryption())
}

func (c *ChunkRow) appendPrefix(buffer []byte) []byte {
	buffer = appendTransactionID(buffer, c.WriteID)
	for _, replica := range c.Replicas.List() {
		tag := uint64(replica.VolumeID) << 1
		if replica.TransactionID == c.WriteID {
			buffer = binary.AppendUvarint(buffer, tag)
		} else {
			buffer = appendTransactionID(binary.AppendUvarint(buffer, tag|1), replica.TransactionID)
		}
	}
	return binary.LittleEndian.AppendUint32(binary.AppendUvarint(buffer, uint64(c.Size)), c.Checksum)
}

func (c *ChunkRow) readFrom(d *decoder) {
	c.WriteID = d.readTransactionID()
	c.Replicas.Layout = protocol.StoredLayout
	replicas := c.Replicas.List()
	for index := range replicas {
		tag := d.readUvarint()
		replicas[index] = ReplicaName{protocol.VolumeID(tag >> 1), c.WriteID}
		if tag&1 != 0 {
			replicas[index].TransactionID = d.readTransactionID()
		}
	}
	c.Size, c.Checksum = uint32(d.readUvarint()), d.readUint32()
}

// GetVolumes returns the volumes of the replicas.
func (c *ChunkRow) GetVolumes() protocol.PerShard[protocol.VolumeID] {
	ids := protocol.PerShard[protocol.VolumeID]{Layout: c.Replicas.Layout}
	for index, replica := range c.Replicas.List() {
		ids.List()[index] = replica.VolumeID
	}
	return ids
}

// FindVolume returns the index of the replica on volumeID, or -1.
func (c *ChunkRow) FindVolume(volumeID protocol.VolumeID) int {
	return slices.IndexFunc(c.Replicas.List(), func(replica ReplicaName) bool { return replica.VolumeID == volumeID })
}

func (c *ChunkRow) HasReplica(name ReplicaName) bool {
	return slices.Contains(c.Replicas.List(), name)
}

// HasCopiedReplica reports whether a transaction other than WriteID wrote one of the replicas.
func (c *ChunkRow) HasCopiedReplica() bool {
	return slices.ContainsFunc(c.Replicas.List(), func(name ReplicaName) bool { return name.TransactionID != c.WriteID })
}

// ToMessage builds the message and its children in one allocation.
func (c *ChunkRow) ToMessage() *protocol.Chunk {
	var storage struct {
		chunk      protocol.Chunk
		replicas   [protocol.MaxShardCount]protocol.Replica
		pointers   [protocol.MaxShardCount]*protocol.Replica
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
	storage.chunk.Replicas = storage.pointers[:c.Replicas.Layout.CountShards()]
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
