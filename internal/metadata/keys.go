package metadata

import (
	"bytes"
	"encoding/binary"
	"strings"

	"github.com/zalvora/zalstore/internal/protocol"
)

// formatVersion covers the keys and values of every table. It is stored in the state row.
const formatVersion = 3

// The first byte of a key selects its table. Integers in keys are big-endian, so that keys sort numerically.
const (
	// () -> metadatapb.State
	tableState = 'A'
	// (bucket name) -> uvarint number of objects
	tableObjectCount = 'B'
	// (position) -> metadatapb.Delta
	tableDelta = 'D'

	// (access key ID) -> protocol.AccessKey
	tableAccessKey = 'a'
	// (bucket name) -> metadatapb.Bucket
	tableBucket = 'b'
	// (upload ID, part ID, chunk index) -> chunkRow
	tableChunk = 'c'
	// (volume ID, transaction ID) -> key of the owner row
	tableDamaged = 'd'
	// (generation ID) -> metadatapb.Generation, for sealed generations
	tableGeneration = 'g'
	// (bucket ID, escaped object key, 0x00, 0x00, upload ID) -> empty, for open multipart uploads
	tableUploadListing = 'l'
	// (bucket name, 0x00, object key) -> objectRow
	tableObject = 'o'
	// (upload ID, part ID) -> metadatapb.Part
	tablePart = 'p'
	// (volume ID, queueKind, position) -> transaction ID, uvarint log time
	tableDeletionQueue = 'q'
	// (generation ID, sectionFilter, page index) -> page of an outcomeFilter
	// (generation ID, sectionOutcomes, position) -> request ID, uvarint expiry log time, protocol.Outcome
	// (generation ID, sectionIndex, page index) -> page of an outcomeIndex
	tableOutcome = 'r'
	// (log time, task ID) -> metadatapb.Task
	tableTask = 't'
	// (upload ID) -> metadatapb.Upload
	tableUpload = 'u'
	// (volume ID) -> protocol.Volume
	tableVolume = 'v'
	// (volume ID, transaction ID) -> empty, for every replica in a deletion queue
	tableQueuedReplica = 'x'
)

const (
	sectionFilter   = 0
	sectionOutcomes = 1
	sectionIndex    = 2
)

// rowKey is a key or a key prefix. Like append, its methods may reuse the receiver's storage.
type rowKey []byte

func newKey(table byte) rowKey {
	const longestFixedKeyBytes = 24
	return append(make(rowKey, 0, longestFixedKeyBytes), table)
}

func (k rowKey) addByte(value byte) rowKey     { return append(k, value) }
func (k rowKey) addString(value string) rowKey { return append(k, value...) }
func (k rowKey) addUint32(value uint32) rowKey { return binary.BigEndian.AppendUint32(k, value) }
func (k rowKey) addUint64(value uint64) rowKey { return binary.BigEndian.AppendUint64(k, value) }

// parseFirstUint32 returns the integer that follows the table byte of key.
func parseFirstUint32(key []byte) uint32 {
	return binary.BigEndian.Uint32(key[1:])
}

// parseFirstUint64 returns the integer that follows the table byte of key.
func parseFirstUint64(key []byte) uint64 {
	return binary.BigEndian.Uint64(key[1:])
}

// parseLastUint32 returns the integer that ends key.
func parseLastUint32(key []byte) uint32 {
	return binary.BigEndian.Uint32(key[len(key)-4:])
}

// parseLastUint64 returns the integer that ends key.
func parseLastUint64(key []byte) uint64 {
	return binary.BigEndian.Uint64(key[len(key)-8:])
}

// makePrefixEnd returns the lowest key above every key that has prefix, which starts with a table byte.
func makePrefixEnd(prefix []byte) rowKey {
	end := bytes.Clone(prefix)
	for end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return end
}

// isKeyComponent reports whether bucketName is free of the separator. No bucket has such a name, but in an object key
// it could select a row of another bucket.
func isKeyComponent(bucketName string) bool {
	return strings.IndexByte(bucketName, 0) < 0
}

func appendObjectKey(buffer rowKey, bucket, key string) rowKey {
	return buffer.addByte(tableObject).addString(bucket).addByte(0).addString(key)
}

func makeObjectKey(bucket, key string) rowKey {
	return appendObjectKey(make(rowKey, 0, len(bucket)+len(key)+2), bucket, key)
}

func makeBucketKey(name string) rowKey {
	return newKey(tableBucket).addString(name)
}

func makeUploadKey(uploadID uint64) rowKey {
	return newKey(tableUpload).addUint64(uploadID)
}

func makePartKey(uploadID, partID uint64) rowKey {
	return newKey(tablePart).addUint64(uploadID).addUint64(partID)
}

func makeChunkPrefix(uploadID, partID uint64) rowKey {
	return newKey(tableChunk).addUint64(uploadID).addUint64(partID)
}

// makeOwnerKey returns the key of the object row or chunk row that owner names.
func makeOwnerKey(owner *protocol.Owner) rowKey {
	if owner.UploadId == 0 {
		return makeObjectKey(owner.Bucket, owner.Key)
	}
	return makeChunkPrefix(owner.UploadId, owner.PartId).addUint32(owner.ChunkIndex)
}

// parseOwnerKey is the inverse of makeOwnerKey. The key of a chunk row holds no bucket name and no object key.
func parseOwnerKey(key []byte) *protocol.Owner {
	owner := &protocol.Owner{}
	if key[0] == tableObject {
		owner.Bucket, owner.Key, _ = strings.Cut(string(key[1:]), "\x00")
	} else {
		owner.UploadId, owner.PartId = parseFirstUint64(key), binary.BigEndian.Uint64(key[1+8:])
		owner.ChunkIndex = binary.BigEndian.Uint32(key[1+8+8:])
	}
	return owner
}

func makeReplicaKey(table byte, name replicaName) rowKey {
	return newKey(table).addUint32(uint32(name.volumeID)).addUint64(uint64(name.transactionID))
}

func makeQueueKey(volumeID protocol.VolumeID, kind queueKind, position uint64) rowKey {
	return newKey(tableDeletionQueue).addUint32(uint32(volumeID)).addByte(byte(kind)).addUint64(position)
}

func makeSectionPrefix(generationID uint32, section byte) rowKey {
	return newKey(tableOutcome).addUint32(generationID).addByte(section)
}

// An object key may contain NUL. Escaping it keeps the upload listing sorted by object key first.
const (
	escapedNUL    = "\x00\xff"
	keyTerminator = "\x00\x00"
)

func makeUploadListingPrefix(bucketID uint64, keyPrefix string) rowKey {
	return newKey(tableUploadListing).addUint64(bucketID).addString(strings.ReplaceAll(keyPrefix, "\x00", escapedNUL))
}

func makeUploadListingKey(bucketID uint64, key string, uploadID uint64) rowKey {
	return makeUploadListingPrefix(bucketID, key).addString(keyTerminator).addUint64(uploadID)
}

// parseUploadListingKey returns the object key in a result of makeUploadListingKey.
func parseUploadListingKey(encoded []byte) string {
	escaped := encoded[1+8 : len(encoded)-len(keyTerminator)-8]
	return strings.ReplaceAll(string(escaped), escapedNUL, "\x00")
}
