package schema

import (
	"github.com/zeebo/xxh3"

	"github.com/zalvora/zalstore/internal/metadata/metadatapb"
	"github.com/zalvora/zalstore/internal/protocol"
)

// The portable form of a row is what a move preserves, and what its digest covers (R31). It is the whole row except
// the fields that are cleared here, so a new field moves by default.

// MakeJournalKey returns a key of TableJournal.
func MakeJournalKey(moveID, position uint64) Key {
	return NewKey(TableJournal).AddUint64(moveID).AddUint64(position)
}

// MakeOutcomePosition returns the position of an outcome among those of all generations.
func MakeOutcomePosition(generationID, position uint32) uint64 {
	return uint64(generationID)<<32 | uint64(position)
}

// ToPortable returns the chunk without its replicas or fragments.
func (c *ChunkRow) ToPortable() ChunkRow {
	return ChunkRow{WriteID: c.WriteID, Size: c.Size, Checksum: c.Checksum, encryption: c.encryption}
}

// Hash returns the term of the chunk at chunkIndex in protocol.MovedPart.ChunkDigest.
func (c *ChunkRow) Hash(chunkIndex uint32) uint64 {
	portable := c.ToPortable()
	return xxh3.HashSeed(portable.AppendTo(make([]byte, 0, StackBufferBytes)), uint64(chunkIndex))
}

// ToPortable returns the version without its replicas or fragments and its links, which the destination derives.
func (o *ObjectRow) ToPortable() ObjectRow {
	portable := *o
	portable.PinVersion()
	portable.IsStripedUpload = false
	portable.Chunk, portable.Older, portable.Newer = o.Chunk.ToPortable(), VersionLink{}, VersionLink{}
	return portable
}

// GetIdentity returns what tells the version from every other one of its key.
func (o *ObjectRow) GetIdentity() *protocol.VersionIdentity {
	return &protocol.VersionIdentity{VersionId: o.GetVersionID().String(), Version: o.GetVersion()}
}

// HashVersion returns the term of version in a move's digest, which is 0 if it is absent.
func HashVersion(bucket, key string, version *ObjectRow) uint64 {
	if version.Kind == ObjectAbsent {
		return 0
	}
	portable := version.ToPortable()
	return HashRow(MakeObjectKey(bucket, key), portable.AppendTo(nil))
}

// EncodePortableUpload returns protocol.MovedUpload.Row.
func EncodePortableUpload(upload *metadatapb.Upload) []byte {
	portable := upload.CloneVT()
	portable.BucketId, portable.ExpiryLogTime, portable.AttemptCount = 0, 0, 0
	encoded, _ := portable.MarshalVT() // The generated encoders do not fail.
	return encoded
}

// IsMovedUpload reports whether a move copies upload, which may be nil. A put that is in progress is repeated instead.
func IsMovedUpload(upload *metadatapb.Upload) bool {
	return upload.GetDescription().GetIsMultipart() || upload.GetPhase() == metadatapb.UploadPhase_COMPLETED
}

// HashUpload returns the term of upload, which may be nil, in a move's digest. That of a replaced one is 0, because it
// can outlive its bucket, and then cannot be imported.
func HashUpload(upload *metadatapb.Upload) uint64 {
	if !IsMovedUpload(upload) || upload.Phase == metadatapb.UploadPhase_REPLACED {
		return 0
	}
	return HashRow(NewKey(TableUpload), EncodePortableUpload(upload))
}

// HasPartTerms reports whether the finished parts of upload, which may be nil, are terms of a move's digest. Those of
// a completed upload cannot change, and are checked by its import.
func HasPartTerms(upload *metadatapb.Upload) bool {
	return upload.GetDescription().GetIsMultipart() && upload.Phase == metadatapb.UploadPhase_OPEN
}

// HashPart returns the term of part in a move's digest, if its upload has such terms.
func HashPart(uploadID uint64, part *metadatapb.Part) uint64 {
	if !part.IsFinished {
		return 0
	}
	encoded, _ := part.Description.MarshalVT()
	return HashRow(MakeUploadKey(uploadID), encoded)
}

// SumParts returns the sum of HashPart for all parts of an upload.
func SumParts(r Reader, uploadID uint64) (sum uint64) {
	for part := range ScanParts(r, uploadID, 1, protocol.MaxPartCount) {
		sum += HashPart(uploadID, part)
	}
	return sum
}

// SumChunks returns protocol.MovedPart.ChunkDigest.
func SumChunks(r Reader, uploadID, partID uint64) (sum uint64) {
	for key, value := range ScanPrefix(r, MakeChunkPrefix(uploadID, partID)) {
		chunk, _ := DecodeChunk(r, key, value)
		sum += chunk.Hash(ParseLastUint32(key))
	}
	return sum
}

// ListRecordIndexes returns protocol.MovedUpload.RecordIndexes.
func ListRecordIndexes(r Reader, uploadID uint64) (indexes []uint32) {
	for key := range ScanPrefix(r, MakeChunkPrefix(uploadID, 0)) {
		indexes = append(indexes, ParseLastUint32(key))
	}
	return indexes
}
