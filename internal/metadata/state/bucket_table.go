package state

import (
	"slices"

	"github.com/zalvora/zalstore/internal/metadata/metadatapb"
	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
)

type bucket struct {
	*metadatapb.Bucket
	// usage also tells whether the bucket is empty. A seek would walk the tombstones of all its deleted objects.
	usage schema.UsageRow
	// writtenUsage is the value of its row.
	writtenUsage []byte
	// feed is nil unless the bucket has enabled one.
	feed *feed
	// lifecycle is nil unless the bucket has rules.
	lifecycle *protocol.Lifecycle
}

// bucketTable keeps the buckets in memory, and writes their usage once per batch.
type bucketTable struct {
	batch  *rowBatch
	byName map[string]*bucket
	// changed holds the buckets whose usage or feed is not written yet.
	changed map[string]*bucket
	// changedSettings becomes Change.BucketSettings. It is nil in most batches.
	changedSettings map[string]BucketSettings
	// totalFeedLimit is the sum of the MaxBytes of all feeds.
	totalFeedLimit uint64
}

func loadBucketTable(r schema.Reader, batch *rowBatch) bucketTable {
	t := bucketTable{batch: batch, byName: map[string]*bucket{}, changed: map[string]*bucket{}}
	rows := schema.ScanPrefix(r, schema.NewKey(schema.TableBucket))
	for _, stored := range slices.Collect(schema.DecodeRecords[metadatapb.Bucket](r, rows)) {
		usage := schema.GetUsage(r, stored.Description.Name)
		t.byName[stored.Description.Name] = &bucket{Bucket: stored, usage: usage, writtenUsage: usage.Encode()}
	}
	loadFeeds(r, t.byName)
	loadLifecycles(r, t.byName)
	for _, b := range t.byName {
		if b.feed != nil {
			t.totalFeedLimit += b.feed.MaxBytes
		}
	}
	return t
}

func (t *bucketTable) add(stored *metadatapb.Bucket, byteCount *metadatapb.ByteCount) {
	usage := schema.UsageRow{ByteCount: byteCount}
	b := &bucket{Bucket: stored, usage: usage, writtenUsage: usage.Encode()}
	t.byName[stored.Description.Name] = b
	t.batch.setRecord(schema.MakeBucketKey(stored.Description.Name), stored)
	t.batch.Set(schema.MakeObjectCountKey(stored.Description.Name), b.writtenUsage)
}

func (t *bucketTable) remove(name string) {
	delete(t.byName, name)
	delete(t.changed, name)
	t.recordSettings(name)
	t.batch.Delete(schema.MakeObjectCountKey(name))
	t.batch.Delete(schema.MakeBucketKey(name))
}

// changeUsage returns the usage of b, which the caller modifies.
func (t *bucketTable) changeUsage(b *bucket) *schema.UsageRow {
	t.changed[b.Description.Name] = b
	return &b.usage
}

func (t *bucketTable) writeObjectCounts() {
	for name, b := range t.changed {
		checkObjectCount(t.batch, b)
		value := b.usage.Encode()
		t.batch.replaceKnown(schema.MakeObjectCountKey(name), b.writtenUsage, value)
		b.writtenUsage = value
		if b.feed != nil {
			t.writeFeed(b)
		}
	}
	clear(t.changed)
}
