package metadata

import (
	"encoding/binary"
	"slices"

	"github.com/zalvora/zalstore/internal/metadata/metadatapb"
	"github.com/zalvora/zalstore/internal/protocol"
)

const maxBucketCount = 10_000

type bucket struct {
	*metadatapb.Bucket
	// objectCount tells whether the bucket is empty. A seek would walk the tombstones of all its deleted objects.
	objectCount uint64
}

func makeObjectCountKey(bucketName string) rowKey {
	return newKey(tableObjectCount).addString(bucketName)
}

// getBucket returns nil if the bucket does not exist.
func (r *reader) getBucket(name string) *metadatapb.Bucket {
	if result := new(metadatapb.Bucket); r.getRecord(makeBucketKey(name), result) {
		return result
	}
	return nil
}

func (r *reader) listBuckets() []*metadatapb.Bucket {
	return slices.Collect(decodeRecords[metadatapb.Bucket](r, r.scanPrefix(newKey(tableBucket))))
}

func (m *machine) loadBuckets(r *reader) {
	for _, stored := range r.listBuckets() {
		key := makeObjectCountKey(stored.Description.Name)
		d := decoder{remaining: r.get(key)}
		m.buckets[stored.Description.Name] = &bucket{stored, d.readUvarint()}
		r.checkRow(key, d.err)
	}
}

func (m *machine) setObjectCount(b *bucket, objectCount uint64) {
	b.objectCount = objectCount
	m.changedBuckets[b.Description.Name] = b
}

func (m *machine) writeObjectCounts() {
	for name, b := range m.changedBuckets {
		if b == nil {
			m.batch.delete(makeObjectCountKey(name))
		} else {
			m.batch.set(makeObjectCountKey(name), binary.AppendUvarint(nil, b.objectCount))
		}
	}
}

func (m *machine) createBucket(creation *protocol.CreateBucket) *protocol.Outcome {
	name := creation.Bucket
	if m.buckets[name] != nil {
		return newRefusal(protocol.Code_BUCKET_EXISTS, "bucket %q already exists", name)
	}
	if len(m.buckets) >= maxBucketCount {
		return newRefusal(protocol.Code_INVALID_ARGUMENT, "cluster has reached the limit of %d buckets", maxBucketCount)
	}
	b := &bucket{Bucket: &metadatapb.Bucket{
		Id:          m.allocateID(),
		Description: &protocol.Bucket{Name: name, CreatedUnixMs: m.unixMillis},
	}}
	m.buckets[name] = b
	m.batch.setRecord(makeBucketKey(name), b.Bucket)
	m.setObjectCount(b, 0)
	return &protocol.Outcome{}
}

// deleteBucket also aborts the bucket's writes and uploads, so that none can finish in a later bucket of the same name.
func (m *machine) deleteBucket(deletion *protocol.DeleteBucket) *protocol.Outcome {
	name := deletion.Bucket
	b := m.buckets[name]
	if b == nil {
		return newBucketNotFound(name)
	}
	if b.objectCount > 0 {
		return newRefusal(protocol.Code_BUCKET_NOT_EMPTY, "bucket %q is not empty: its object count is %d", name, b.objectCount)
	}
	delete(m.buckets, name)
	m.changedBuckets[name] = nil
	m.batch.delete(makeBucketKey(name))
	m.abortWritesToBucket(name)
	m.sweepRows(&metadatapb.Sweep{Prefix: makeUploadListingPrefix(b.Id, "")})
	return &protocol.Outcome{}
}

func (m *machine) abortWritesToBucket(bucketName string) {
	var keys []string
	for name := range m.lockQueues {
		if name.bucket == bucketName {
			keys = append(keys, name.key)
		}
	}
	slices.Sort(keys)
	for _, key := range keys {
		m.abortPredecessors(ObjectName{bucketName, key}, afterAllTransactions)
	}
}

func (m *machine) setBucketCORS(change *protocol.SetBucketCORS) *protocol.Outcome {
	b := m.buckets[change.Bucket]
	if b == nil {
		return newBucketNotFound(change.Bucket)
	}
	b.Description.CorsConfiguration = change.CorsConfiguration
	m.batch.setRecord(makeBucketKey(change.Bucket), b.Bucket)
	return &protocol.Outcome{}
}
