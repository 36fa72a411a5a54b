package state

import (
	"bytes"

	"github.com/zalvora/zalstore/internal/metadata/schema"
)

// ChangedRow is an object row that a batch has written, or deleted if Value is nil.
type ChangedRow struct {
	Key, Value []byte
}

// objectTable holds back the object rows of a batch, so that only the last version of each reaches the store.
type objectTable struct {
	batch *rowBatch
	// previous belongs to the last batch, which may not be committed yet.
	changed, previous map[ObjectName]ChangedRow
	// readName is the last row that was read, and readHash its term in the row sum. A write follows such a read.
	readName ObjectName
	readHash uint64
	hasRead  bool
}

func (t *objectTable) beginBatch(expectedCount int) {
	t.previous, t.changed = t.changed, make(map[ObjectName]ChangedRow, expectedCount)
}

// get returns the current row of name. Its slices are valid until the next read.
func (t *objectTable) get(name ObjectName) schema.ObjectRow {
	key := schema.AppendObjectKey(make(schema.Key, 0, schema.StackBufferBytes), name.Bucket, name.Key)
	value := t.getValue(name)
	if t.batch.isSumming() {
		t.readName, t.readHash, t.hasRead = name, hashIfPresent(key, value), true
	}
	return schema.DecodeObject(t.batch, key, value)
}

func (t *objectTable) getValue(name ObjectName) []byte {
	for _, rows := range [...]map[ObjectName]ChangedRow{t.changed, t.previous} {
		if row, isChanged := rows[name]; isChanged {
			return row.Value
		}
	}
	return t.batch.GetObjectRow(name)
}

// set writes the row of name, or deletes it if object is absent.
func (t *objectTable) set(name ObjectName, object *schema.ObjectRow) {
	key := schema.AppendObjectKey(make(schema.Key, 0, schema.StackBufferBytes), name.Bucket, name.Key)
	encoded := bytes.Clone(object.AppendTo(key))
	row := ChangedRow{Key: encoded[:len(key)]}
	if object.Kind != schema.ObjectAbsent {
		row.Value = encoded[len(key):]
	}
	if object.Kind == schema.ObjectSingleChunk {
		checkChunk(t.batch, &object.Chunk)
	}
	if t.batch.isSumming() {
		if !t.hasRead || t.readName != name {
			t.get(name)
		}
		t.batch.addToSum(row.Key, hashIfPresent(row.Key, row.Value)-t.readHash)
		t.hasRead = false
	}
	t.changed[name] = row
}

// writeRows bypasses the row sum, which set has changed.
func (t *objectTable) writeRows() {
	for _, row := range t.changed {
		if row.Value != nil {
			t.batch.Batch.Set(row.Key, row.Value)
		} else {
			t.batch.Batch.Delete(row.Key)
		}
	}
}
