package metadata

import (
	"bytes"
	"cmp"

	"github.com/cockroachdb/pebble/v2"

	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/metadata/state"
)

// batch collects the writes of one Apply, and reads the database as if they had been committed. Like read errors,
// write errors are deferred to commit. Keys and values are copied.
type batch struct {
	reader
	// overwritten is a second reader of the same source.
	overwritten reader
	writes      *pebble.Batch
	database    *database
	// ended is closed by commit, even if it fails.
	ended chan struct{}
	// accessKeyIndex is told of changedAccessKeyIDs by commit.
	accessKeyIndex      *accessKeyIndexCache
	changedAccessKeyIDs []string
	writesBuckets       bool
}

// newBatch returns a batch whose first read waits for the commit of previous, which may be nil.
func newBatch(d *database, previous *batch) *batch {
	writes := d.pebble.NewIndexedBatch()
	b := &batch{reader: reader{source: writes}, writes: writes, database: d, ended: make(chan struct{})}
	b.accessKeyIndex = &d.accessKeyIndex
	if previous != nil {
		b.source = delayedSource{Reader: writes, ready: previous.ended}
	}
	b.overwritten.source = b.source
	return b
}

// delayedSource opens no iterator before ready is closed.
type delayedSource struct {
	pebble.Reader
	ready <-chan struct{}
}

func (s delayedSource) NewIter(options *pebble.IterOptions) (*pebble.Iterator, error) {
	<-s.ready
	return s.Reader.NewIter(options)
}

// finishWrite makes the next read reset the iterator, which otherwise does not see later writes.
func (b *batch) finishWrite(key []byte, err error) {
	if key[0] == schema.TableAccessKey || key[0] == schema.TableRevokedKey {
		b.changedAccessKeyIDs = append(b.changedAccessKeyIDs, string(key[1:]))
	}
	b.writesBuckets = b.writesBuckets || key[0] == schema.TableBucket
	b.isUnbounded, b.overwritten.isUnbounded = false, false
	b.RecordError(err)
}

// GetCachedRow implements state.Batch. The row cache holds what all but the previous batch have written.
func (b *batch) GetCachedRow(table byte, name state.ObjectName) []byte {
	key := schema.AppendNameKey(make(schema.Key, 0, schema.StackBufferBytes), table, name.Bucket, name.Key)
	if probe, value := b.database.rowCache.probe(key, nil); probe.isHit {
		return value
	}
	flushed := b.database.flushedObjects.acquireView()
	defer flushed.release()
	if value, isKnown := flushed.get(key, nil); isKnown {
		return value
	}
	return bytes.Clone(b.Get(bytes.Clone(key)))
}

// GetOverwritten implements state.Batch.
func (b *batch) GetOverwritten(key []byte) []byte {
	return b.overwritten.Get(key)
}

func (b *batch) Set(key, value []byte) {
	b.finishWrite(key, b.writes.Set(key, value, nil))
}

// Delete does not use SingleDelete, because Pebble panics on a read error while a compaction elides one.
func (b *batch) Delete(key []byte) {
	b.finishWrite(key, b.writes.Delete(key, nil))
}

// DeletePrefix is for rare events: every range tombstone slows all iterators until its memtable is flushed.
func (b *batch) DeletePrefix(prefix []byte) {
	if schema.IsCached(prefix[0]) || prefix[0] == schema.TableAccessKey {
		panic("metadata: a cache would ignore a range tombstone over object rows or access keys")
	}
	b.finishWrite(prefix, b.writes.DeleteRange(prefix, schema.MakePrefixEnd(prefix), nil))
}

// commit makes the writes visible atomically and returns their size, unless an operation has failed or storeError, the
// failure of the store, is set. The batch may then depend on a predecessor that was not committed.
func (b *batch) commit(storeError error) (byteCount int, err error) {
	defer close(b.ended)
	defer b.writes.Close()
	b.RecordError(b.overwritten.close())
	if err := cmp.Or(storeError, classifyDamage(b.close())); err != nil {
		return 0, err
	}
	if len(b.changedAccessKeyIDs) > 0 {
		defer b.accessKeyIndex.invalidate(b.changedAccessKeyIDs)
	}
	byteCount = b.writes.Len()
	return byteCount, b.writes.Commit(pebble.NoSync)
}
