// Package schema defines the keys and the row codecs of every version of the metadata format.
package schema

import (
	"bytes"
	"encoding/binary"
	"strings"

	"github.com/zalvora/zalstore/internal/protocol"
)

// The first byte of a key selects its table. Integers in keys are big-endian, so that keys sort numerically.
const (
	// () -> metadatapb.State
	TableState = 'A'
	// (bucket name) -> UsageRow
	TableObjectCount = 'B'
	// () -> protocol.CellState
	TableCells = 'C'
	// (position) -> metadatapb.Delta
	TableDelta = 'D'
	// (bucket name) -> protocol.Feed
	TableFeed = 'F'
	// () -> protocol.SlotTable
	TableSlots = 'H'
	// (access key ID) -> 1 if the cell has had the key, else 0
	TableRevokedKey = 'K'
	// (move ID, position) -> protocol.MoveItem
	TableJournal = 'J'
	// (bucket name) -> protocol.Lifecycle
	TableLifecycle = 'L'
	// (hash of a key of TableObject) -> uvarint Unix milliseconds, the date of a removed version while it is recent
	TableRemovedDate = 'R'
	// (bucket name, 0x00, lifecycle.ScanID) -> protocol.LifecycleProgress
	TableLifecycleProgress = 'S'
	// (target name) -> protocol.NotificationTarget
	TableTarget = 'T'

	// (access key ID) -> protocol.AccessKey
	TableAccessKey = 'a'
	// (bucket name) -> metadatapb.Bucket
	TableBucket = 'b'
	// (upload ID, part ID, chunk index) -> ChunkRow
	TableChunk = 'c'
	// (volume ID, transaction ID) -> key of the owner row
	TableDamaged = 'd'
	// (term ID) -> metadatapb.Term
	TableTerm = 'e'
	// (feed ID, sequence) -> protocol.FeedEvent
	TableEvent = 'f'
	// (generation ID) -> metadatapb.Generation, for sealed generations
	TableGeneration = 'g'
	// (bucket ID, escaped object key, 0x00, 0x00, upload ID) -> empty, for open multipart uploads
	TableUploadListing = 'l'
	// (bucket name, 0x00, object key) -> VersionIndexRow
	TableVersionIndex = 'm'
	// (bucket name, 0x00, escaped object key, 0x00, 0x00, inverted VersionID) -> ObjectRow, for noncurrent versions and
	// all delete markers
	TableVersion = 'n'
	// (bucket name, 0x00, object key) -> ObjectRow, for the newest version unless it is a delete marker
	TableObject = 'o'
	// (upload ID, part ID) -> metadatapb.Part
	TablePart = 'p'
	// (volume ID, QueueKind, position) -> transaction ID, uvarint log time
	TableDeletionQueue = 'q'
	// (generation ID, SectionFilter, page index) -> page of an OutcomeFilter
	// (generation ID, SectionOutcomes, position) -> request ID, uvarint expiry log time, protocol.Outcome
	// (generation ID, SectionIndex, page index) -> page of an OutcomeIndex
	TableOutcome = 'r'
	// (log time, task ID) -> metadatapb.Task
	TableTask = 't'
	// (upload ID) -> metadatapb.Upload
	TableUpload = 'u'
	// (volume ID) -> protocol.Volume
	TableVolume = 'v'
	// (volume ID, transaction ID) -> empty, for every replica in a deletion queue
	TableQueuedReplica = 'x'
)

const (
	SectionFilter   = 0
	SectionOutcomes = 1
	SectionIndex    = 2
)

// StackBufferBytes holds most object keys and rows without a heap allocation.
const StackBufferBytes = 256

// Key is a key or a key prefix. Like append, its methods may reuse the receiver's storage.
type Key []byte

func NewKey(table byte) Key {
	const longestFixedKeyBytes = 24
	return append(make(Key, 0, longestFixedKeyBytes), table)
}

func (k Key) AddByte(value byte) Key     { return append(k, value) }
func (k Key) AddString(value string) Key { return append(k, value...) }
func (k Key) AddUint32(value uint32) Key { return binary.BigEndian.AppendUint32(k, value) }
func (k Key) AddUint64(value uint64) Key { return binary.BigEndian.AppendUint64(k, value) }

// ParseFirstUint32 returns the integer that follows the table byte of key.
func ParseFirstUint32(key []byte) uint32 {
	return binary.BigEndian.Uint32(key[1:])
}

// ParseFirstUint64 returns the integer that follows the table byte of key.
func ParseFirstUint64(key []byte) uint64 {
	return binary.BigEndian.Uint64(key[1:])
}

// ParseLastUint32 returns the integer that ends key.
func ParseLastUint32(key []byte) uint32 {
	return binary.BigEndian.Uint32(key[len(key)-4:])
}

// ParseLastUint64 returns the integer that ends key.
func ParseLastUint64(key []byte) uint64 {
	return binary.BigEndian.Uint64(key[len(key)-8:])
}

// MakePrefixEnd returns the lowest key above every key that has prefix, which starts with a table byte.
func MakePrefixEnd(prefix []byte) Key {
	end := bytes.Clone(prefix)
	for end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return end
}

// IsKeyComponent reports whether bucketName is free of the separator. No bucket has such a name, but in an object key
// it could select a row of another bucket.
func IsKeyComponent(bucketName string) bool {
	return strings.IndexByte(bucketName, 0) < 0
}

// IsCached reports whether the row cache serves table, which then has at most one row for each object key.
func IsCached(table byte) bool {
	return table == TableObject || table == TableVersionIndex
}

// AppendNameKey appends a key of a table for which IsCached holds.
func AppendNameKey(buffer Key, table byte, bucket, key string) Key {
	return buffer.AddByte(table).AddString(bucket).AddByte(0).AddString(key)
}

func AppendObjectKey(buffer Key, bucket, key string) Key {
	return AppendNameKey(buffer, TableObject, bucket, key)
}

func MakeObjectKey(bucket, key string) Key {
	return AppendObjectKey(make(Key, 0, len(bucket)+len(key)+2), bucket, key)
}

func MakeBucketKey(name string) Key {
	return NewKey(TableBucket).AddString(name)
}

func MakeUploadKey(uploadID uint64) Key {
	return NewKey(TableUpload).AddUint64(uploadID)
}

func MakePartKey(uploadID, partID uint64) Key {
	return NewKey(TablePart).AddUint64(uploadID).AddUint64(partID)
}

func MakeChunkPrefix(uploadID, partID uint64) Key {
	return NewKey(TableChunk).AddUint64(uploadID).AddUint64(partID)
}

// MakeOwnerKey returns the key of the object row or chunk row that owner names. For an owner with a version
// ID, that is the key which the row has while it is noncurrent.
func MakeOwnerKey(owner *protocol.Owner) Key {
	if owner.UploadId == 0 {
		if id, isValid := ParseVersionID(owner.VersionId); isValid {
			return MakeVersionKey(owner.Bucket, owner.Key, id)
		}
		return MakeObjectKey(owner.Bucket, owner.Key)
	}
	return MakeChunkPrefix(owner.UploadId, owner.PartId).AddUint32(owner.ChunkIndex)
}

// ParseOwnerKey is the inverse of MakeOwnerKey. The key of a chunk row holds no bucket name and no object key.
func ParseOwnerKey(key []byte) *protocol.Owner {
	owner := &protocol.Owner{}
	switch key[0] {
	case TableObject, TableVersionIndex:
		owner.Bucket, owner.Key, _ = strings.Cut(string(key[1:]), "\x00")
	case TableVersion:
		var id VersionID
		owner.Bucket, owner.Key, id = ParseVersionKey(key)
		owner.VersionId = id.String()
	default:
		owner.UploadId, owner.PartId = ParseFirstUint64(key), binary.BigEndian.Uint64(key[1+8:])
		owner.ChunkIndex = binary.BigEndian.Uint32(key[1+8+8:])
	}
	return owner
}

func MakeReplicaKey(table byte, name ReplicaName) Key {
	return NewKey(table).AddUint32(uint32(name.VolumeID)).AddUint64(uint64(name.TransactionID))
}

func MakeQueueKey(volumeID protocol.VolumeID, kind QueueKind, position uint64) Key {
	return NewKey(TableDeletionQueue).AddUint32(uint32(volumeID)).AddByte(byte(kind)).AddUint64(position)
}

func MakeSectionPrefix(generationID uint32, section byte) Key {
	return NewKey(TableOutcome).AddUint32(generationID).AddByte(section)
}

// An object key may contain NUL. Escaping it keeps uploads and versions sorted by object key first.
const (
	escapedNUL    = "\x00\xff"
	keyTerminator = "\x00\x00"
)

func MakeUploadListingPrefix(bucketID uint64, keyPrefix string) Key {
	return NewKey(TableUploadListing).AddUint64(bucketID).AddString(strings.ReplaceAll(keyPrefix, "\x00", escapedNUL))
}

func MakeUploadListingKey(bucketID uint64, key string, uploadID uint64) Key {
	return MakeUploadListingPrefix(bucketID, key).AddString(keyTerminator).AddUint64(uploadID)
}

// ParseUploadListingKey returns the object key in a result of MakeUploadListingKey.
func ParseUploadListingKey(encoded []byte) string {
	escaped := encoded[1+8 : len(encoded)-len(keyTerminator)-8]
	return strings.ReplaceAll(string(escaped), escapedNUL, "\x00")
}

func MakeObjectCountKey(bucketName string) Key {
	return NewKey(TableObjectCount).AddString(bucketName)
}

func ParseTaskLogTime(key []byte) int64 {
	return int64(ParseFirstUint64(key))
}
