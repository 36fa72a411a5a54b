package state

import (
	"slices"

	"github.com/zalvora/zalstore/internal/metadata/metadatapb"
	"github.com/zalvora/zalstore/internal/metadata/schema"
)

type bucket struct {
	*metadatapb.Bucket
	// objectCount tells whether the bucket is empty. A seek would walk the tombstones of all its deleted objects.
	objectCount uint64
	// writtenCount is the value of the count's row.
	writtenCount uint64
}

// bucketTable keeps the buckets in memory, and writes their object counts once per batch.
type bucketTable struct {
	batch  *rowBatch
	byName map[string]*bucket
	// changed holds the buckets whose count is not written yet.
	changed map[string]*bucket
}

func loadBucketTable(r schema.Reader, batch *rowBatch) bucketTable {
	t := bucketTable{batch: batch, byName: map[string]*bucket{}, changed: map[string]*bucket{}}
	rows := schema.ScanPrefix(r, schema.NewKey(schema.TableBucket))
	for _, stored := range slices.Collect(schema.DecodeRecords[metadatapb.Bucket](r, rows)) {
		key := schema.MakeObjectCountKey(stored.Description.Name)
		count := schema.DecodeObjectCount(r, key, r.Get(key))
		t.byName[stored.Description.Name] = &bucket{stored, count, count}
	}
	return t
}

func (t *bucketTable) add(stored *metadatapb.Bucket) {
	b := &bucket{Bucket: stored}
	t.byName[stored.Description.Name] = b
	t.batch.setRecord(schema.MakeBucketKey(stored.Description.Name), stored)
	t.batch.Set(schema.MakeObjectCountKey(stored.Description.Name), schema.EncodeObjectCount(0))
}

func (t *bucketTable) remove(name string) {
	delete(t.byName, name)
	delete(t.changed, name)
	t.batch.Delete(schema.MakeObjectCountKey(name))
	t.batch.Delete(schema.MakeBucketKey(name))
}

func (t *bucketTable) setObjectCount(b *bucket, objectCount uint64) {
	b.objectCount = objectCount
	t.changed[b.Description.Name] = b
}

func (t *bucketTable) writeObjectCounts() {
	for name, b := range t.changed {
		checkObjectCount(t.batch, b)
		oldValue, value := schema.EncodeObjectCount(b.writtenCount), schema.EncodeObjectCount(b.objectCount)
		t.batch.replaceKnown(schema.MakeObjectCountKey(name), oldValue, value)
		b.writtenCount = b.objectCount
	}
	clear(t.changed)
}
