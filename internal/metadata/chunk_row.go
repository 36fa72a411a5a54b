package metadata

import (
	"encoding/binary"
	"slices"

	"github.com/zalvora/zalstore/internal/protocol"
)

// replicaName is protocol.Replica as a comparable value.
type replicaName struct {
	volumeID      protocol.VolumeID
	transactionID protocol.TransactionID
}

// chunkRow is the value of a row of tableChunk, and part of the row of a one-chunk object. Its layout is:
//
//	transaction ID   of the write
//	3 times:
//	  uvarint        volume ID << 1 | 1 if a copy wrote the replica
//	  transaction ID of that copy, if any
//	uvarint          size
//	4 bytes          checksum, little-endian
type chunkRow struct {
	writeID  protocol.TransactionID
	replicas [protocol.ReplicaCount]replicaName
	size     uint32
	checksum uint32
}

// newChunkRow returns the chunk that a client's transaction writes.
func newChunkRow(prepare *protocol.Prepare) chunkRow {
	chunk := chunkRow{writeID: prepare.TransactionId, size: prepare.Write.Size, checksum: prepare.Write.Checksum}
	for index, volumeID := range prepare.VolumeIds {
		chunk.replicas[index] = replicaName{volumeID, prepare.TransactionId}
	}
	return chunk
}

func (c *chunkRow) appendTo(buffer []byte) []byte {
	buffer = appendTransactionID(buffer, c.writeID)
	for _, replica := range c.replicas {
		tag := uint64(replica.volumeID) << 1
		if replica.transactionID == c.writeID {
			buffer = binary.AppendUvarint(buffer, tag)
		} else {
			buffer = appendTransactionID(binary.AppendUvarint(buffer, tag|1), replica.transactionID)
		}
	}
	return binary.LittleEndian.AppendUint32(binary.AppendUvarint(buffer, uint64(c.size)), c.checksum)
}

func (c *chunkRow) readFrom(d *decoder) {
	c.writeID = d.readTransactionID()
	for index := range c.replicas {
		tag := d.readUvarint()
		c.replicas[index] = replicaName{protocol.VolumeID(tag >> 1), c.writeID}
		if tag&1 != 0 {
			c.replicas[index].transactionID = d.readTransactionID()
		}
	}
	c.size, c.checksum = uint32(d.readUvarint()), d.readUint32()
}

// findVolume returns the index of the replica on volumeID, or -1.
func (c *chunkRow) findVolume(volumeID protocol.VolumeID) int {
	return slices.IndexFunc(c.replicas[:], func(replica replicaName) bool { return replica.volumeID == volumeID })
}

func (c *chunkRow) hasReplica(name replicaName) bool {
	return slices.Contains(c.replicas[:], name)
}

// toMessage builds the message and its children in one allocation.
func (c *chunkRow) toMessage() *protocol.Chunk {
	var storage struct {
		chunk    protocol.Chunk
		replicas [protocol.ReplicaCount]protocol.Replica
		pointers [protocol.ReplicaCount]*protocol.Replica
	}
	for index, name := range c.replicas {
		replica := &storage.replicas[index]
		replica.VolumeId, replica.TransactionId = name.volumeID, name.transactionID
		storage.pointers[index] = replica
	}
	storage.chunk.Size, storage.chunk.Checksum, storage.chunk.Replicas = c.size, c.checksum, storage.pointers[:]
	return &storage.chunk
}

// decodeChunk returns the chunk in a row of tableChunk or tableObject, if it has one. value is nil for an absent row.
func (r *reader) decodeChunk(key, value []byte) (chunk chunkRow, hasChunk bool) {
	if value == nil {
		return chunk, false
	}
	d := decoder{remaining: value}
	if hasChunk = key[0] == tableChunk || readObjectKind(&d) == objectInline; hasChunk {
		chunk.readFrom(&d)
	}
	return chunk, r.checkRow(key, d.err) && hasChunk
}

// toOwnedMessage is toMessage with the owner that key, the key of a row of tableChunk, names.
func (c *chunkRow) toOwnedMessage(key []byte) *protocol.Chunk {
	message := c.toMessage()
	message.Owner = parseOwnerKey(key)
	return message
}
