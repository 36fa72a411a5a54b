package metadata

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// batch collects the writes of one Apply, and reads the database as if they had been committed. Like read errors,
// write errors are deferred to commit. Keys and values are copied.
type batch struct {
	reader
	writes  *pebble.Batch
	scratch []byte
	// ended is closed by commit, even if it fails.
	ended chan struct{}
}

// newBatch returns a batch whose first read waits for the commit of previous, which may be nil.
func newBatch(db *pebble.DB, previous *batch) *batch {
	writes := db.NewIndexedBatch()
	b := &batch{reader: reader{source: writes}, writes: writes, ended: make(chan struct{})}
	if previous != nil {
		b.source = delayedSource{Reader: writes, ready: previous.ended}
	}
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
func (b *batch) finishWrite(err error) {
	b.isUnbounded = false
	b.recordError(err)
}

func (b *batch) set(key, value []byte) {
	b.finishWrite(b.writes.Set(key, value, nil))
}

// setRecord returns the encoded size of value.
func (b *batch) setRecord(key []byte, value record) int {
	b.scratch = b.appendRecord(b.scratch[:0], value)
	b.set(key, b.scratch)
	return len(b.scratch)
}

func (b *batch) appendRecord(buffer []byte, value record) []byte {
	start, size := len(buffer), value.SizeVT()
	buffer = slices.Grow(buffer, size)[:start+size]
	_, err := value.MarshalToSizedBufferVT(buffer[start:])
	b.recordError(err)
	return buffer
}

// delete does not use SingleDelete, because Pebble panics on a read error while a compaction elides one.
func (b *batch) delete(key []byte) {
	b.finishWrite(b.writes.Delete(key, nil))
}

// deletePrefix is for rare events: every range tombstone slows all iterators until its memtable is flushed.
func (b *batch) deletePrefix(prefix []byte) {
	b.finishWrite(b.writes.DeleteRange(prefix, makePrefixEnd(prefix), nil))
}

// commit makes the writes visible atomically and returns their size, unless an operation has failed or storeError, the
// failure of the store, is set. The batch may then depend on a predecessor that was not committed.
func (b *batch) commit(storeError error) (byteCount int, err error) {
	defer close(b.ended)
	defer b.writes.Close()
	b.recordError(storeError)
	if err := b.close(); err != nil {
		return 0, err
	}
	byteCount = b.writes.Len()
	return byteCount, b.writes.Commit(pebble.NoSync)
}
