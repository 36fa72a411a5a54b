package schema

import (
	"cmp"
	"encoding/binary"

	"github.com/zalvora/zalstore/internal/metadata/metadatapb"
	"github.com/zalvora/zalstore/internal/protocol"
)

// GetBucket returns nil if the bucket does not exist.
func GetBucket(r Reader, name string) *metadatapb.Bucket {
	if result := new(metadatapb.Bucket); GetRecord(r, MakeBucketKey(name), result) {
		return result
	}
	return nil
}

// AfterAllKeys sorts after every object key, because it is not UTF-8.
const AfterAllKeys = "\xff"

// UsageRow is the value of a row of TableObjectCount: a uvarint and a ByteCount, which is empty at cluster version 0.
type UsageRow struct {
	ObjectCount uint64
	*metadatapb.ByteCount
}

// Encode returns the value of the row.
func (u UsageRow) Encode() []byte {
	value := binary.AppendUvarint(make([]byte, 0, binary.MaxVarintLen64+u.SizeVT()), u.ObjectCount)
	value = value[:len(value)+u.SizeVT()]
	_, _ = u.MarshalToSizedBufferVT(value) // The generated encoders do not fail.
	return value
}

// DecodeUsage is the inverse of UsageRow.Encode.
func DecodeUsage(r Reader, key, value []byte) UsageRow {
	d := decoder{remaining: value}
	usage := UsageRow{d.readUvarint(), &metadatapb.ByteCount{}}
	CheckRow(r, key, cmp.Or(d.err, usage.UnmarshalVT(d.remaining)))
	return usage
}

// GetUsage returns the row of a bucket that exists.
func GetUsage(r Reader, bucketName string) UsageRow {
	key := MakeObjectCountKey(bucketName)
	return DecodeUsage(r, key, r.Get(key))
}

// HasVersions reports whether the bucket has an object, a noncurrent version or a delete marker.
func (u UsageRow) HasVersions() bool {
	return u.ObjectCount > 0 || u.NoncurrentCount > 0 || u.DeleteMarkerCount > 0
}

// IsComplete reports whether CountedBytes covers all objects.
func (u UsageRow) IsComplete() bool {
	return string(u.CountedEnd) == AfterAllKeys
}

// ToMessage omits an incomplete count of bytes.
func (u UsageRow) ToMessage() *protocol.BucketUsage {
	usage := &protocol.BucketUsage{
		ObjectCount: u.ObjectCount, HasBytes: u.IsComplete(),
		NoncurrentCount: u.NoncurrentCount, NoncurrentBytes: u.NoncurrentBytes, DeleteMarkerCount: u.DeleteMarkerCount,
	}
	if usage.HasBytes {
		usage.Bytes = uint64(u.CountedBytes)
	}
	return usage
}
