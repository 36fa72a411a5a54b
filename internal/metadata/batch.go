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
}

func newBatch(db *pebble.DB) *batch {
	writes := db.NewIndexedBatch()
	return &batch{reader: reader{source: writes}, writes: writes}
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

// commit makes the writes visible atomically, unless an operation has failed, and returns their size.
func (b *batch) commit() (byteCount int, err error) {
	defer b.writes.Close()
	if err := b.close(); err != nil {
		return 0, err
	}
	byteCount = b.writes.Len()
	return byteCount, b.writes.Commit(pebble.NoSync)
}
