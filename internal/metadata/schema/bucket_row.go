package schema

import (
	"encoding/binary"

	"github.com/zalvora/zalstore/internal/metadata/metadatapb"
)

// GetBucket returns nil if the bucket does not exist.
func GetBucket(r Reader, name string) *metadatapb.Bucket {
	if result := new(metadatapb.Bucket); GetRecord(r, MakeBucketKey(name), result) {
		return result
	}
	return nil
}

// EncodeObjectCount returns the value of a row of TableObjectCount.
func EncodeObjectCount(count uint64) []byte {
	return binary.AppendUvarint(nil, count)
}

// DecodeObjectCount is the inverse of EncodeObjectCount.
func DecodeObjectCount(r Reader, key, value []byte) uint64 {
	d := decoder{remaining: value}
	count := d.readUvarint()
	CheckRow(r, key, d.err)
	return count
}
