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
}

func (t *objectTable) beginBatch(expectedCount int) {
	t.previous, t.changed = t.changed, make(map[ObjectName]ChangedRow, expectedCount)
}

// get returns the current row of name. Its slices are valid until the next read.
func (t *objectTable) get(name ObjectName) schema.ObjectRow {
	for _, rows := range [...]map[ObjectName]ChangedRow{t.changed, t.previous} {
		if row, isChanged := rows[name]; isChanged {
			return schema.DecodeObject(t.batch, row.Key, row.Value)
		}
	}
	key := schema.AppendObjectKey(make(schema.Key, 0, schema.StackBufferBytes), name.Bucket, name.Key)
	return schema.DecodeObject(t.batch, key, t.batch.GetObjectRow(name))
}

// set writes the row of name, or deletes it if object is absent.
func (t *objectTable) set(name ObjectName, object *schema.ObjectRow) {
	key := schema.AppendObjectKey(make(schema.Key, 0, schema.StackBufferBytes), name.Bucket, name.Key)
	encoded := bytes.Clone(object.AppendTo(key))
	row := ChangedRow{Key: encoded[:len(key)]}
	if object.Kind != schema.ObjectAbsent {
		row.Value = encoded[len(key):]
	}
	t.changed[name] = row
}

func (t *objectTable) writeRows() {
	for _, row := range t.changed {
		if row.Value != nil {
			t.batch.Set(row.Key, row.Value)
		} else {
			t.batch.Delete(row.Key)
		}
	}
}
