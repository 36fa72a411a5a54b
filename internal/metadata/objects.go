package metadata

import (
	"bytes"
	"math"

	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	// afterAllTransactions is the position in a lock queue of a write that has no transaction.
	afterAllTransactions protocol.TransactionID = math.MaxUint64
	// stackBufferBytes holds most object keys and rows without a heap allocation.
	stackBufferBytes = 256
)

// ObjectName identifies an object row and its lock (R4). It is comparable.
type ObjectName struct {
	bucket, key string
}

// GetWrittenName returns the object that mutation replaces or deletes, and so whose in-doubt transactions it aborts.
func GetWrittenName(mutation *protocol.Mutation) (name ObjectName, writesObject bool) {
	switch operation := mutation.Operation.(type) {
	case *protocol.Mutation_PutEmptyObject:
		return ObjectName{operation.PutEmptyObject.GetBucket(), operation.PutEmptyObject.GetKey()}, true
	case *protocol.Mutation_DeleteObject:
		return ObjectName{operation.DeleteObject.GetBucket(), operation.DeleteObject.GetKey()}, true
	case *protocol.Mutation_CompleteUpload:
		upload := operation.CompleteUpload.GetUpload()
		return ObjectName{upload.GetBucket(), upload.GetKey()}, true
	default:
		return ObjectName{}, false
	}
}

// changedRow is an object row that the current batch has written, or deleted if value is nil.
type changedRow struct {
	key, value []byte
}

// getObject returns the current row of name. Its slices are valid until the next read.
func (m *machine) getObject(name ObjectName) objectRow {
	for _, changedObjects := range [...]map[ObjectName]changedRow{m.changedObjects, m.previous.objects} {
		if row, isChanged := changedObjects[name]; isChanged {
			return m.batch.decodeObject(row.key, row.value)
		}
	}
	key := appendObjectKey(make(rowKey, 0, stackBufferBytes), name.bucket, name.key)
	probe, value := m.rowCache.probe(key, nil)
	if !probe.isHit {
		value = m.batch.get(makeObjectKey(name.bucket, name.key))
	}
	return m.batch.decodeObject(key, value)
}

// setObject writes or deletes the row of name. Only the batch's last version of a row reaches Pebble.
func (m *machine) setObject(name ObjectName, object *objectRow) {
	key := appendObjectKey(make(rowKey, 0, stackBufferBytes), name.bucket, name.key)
	encoded := bytes.Clone(object.appendTo(key))
	row := changedRow{key: encoded[:len(key)]}
	if object.kind != objectAbsent {
		row.value = encoded[len(key):]
	}
	m.changedObjects[name] = row
}

func (m *machine) writeObjects() {
	for _, row := range m.changedObjects {
		if row.value != nil {
			m.batch.set(row.key, row.value)
		} else {
			m.batch.delete(row.key)
		}
	}
}

// replaceObject is the linearization point of every put and delete. If the bucket exists and condition holds, it makes
// object, which may be absent, the version of name, frees the previous version and aborts the transactions that queue
// on name before writerID. Otherwise it returns a refusal.
func (m *machine) replaceObject(
	name ObjectName, object *objectRow, condition *protocol.Condition, writerID protocol.TransactionID,
) *protocol.Outcome {
	b := m.buckets[name.bucket]
	if b == nil {
		return newBucketNotFound(name.bucket)
	}
	previous := m.getObject(name)
	if refusal := checkCondition(name, &previous, condition); refusal != nil {
		return refusal
	}
	m.abortPredecessors(name, writerID)
	switch {
	case previous.kind == objectAbsent && object.kind == objectAbsent:
		return nil
	case previous.kind == objectAbsent:
		m.setObjectCount(b, b.objectCount+1)
	case object.kind == objectAbsent:
		m.setObjectCount(b, b.objectCount-1)
	}
	m.setObject(name, object)
	switch previous.kind {
	case objectInline:
		m.releaseChunk(&previous.chunk, queueAfterGrace)
	case objectUploaded:
		m.releaseCompletedUpload(previous.uploadID)
	}
	return nil
}

func checkCondition(name ObjectName, current *objectRow, condition *protocol.Condition) *protocol.Outcome {
	exists, expectedETag := current.kind != objectAbsent, condition.GetIfMatch()
	switch {
	case exists && condition.GetIfAbsent():
		return newRefusal(protocol.Code_PRECONDITION_FAILED, "key %q already exists", name.key)
	case expectedETag == "":
		return nil
	case !exists:
		return newKeyNotFound(name.bucket, name.key)
	}
	if actual := protocol.FormatETag(current.md5, current.partCount); expectedETag != "*" && actual != expectedETag {
		return newRefusal(protocol.Code_PRECONDITION_FAILED, "key %q has ETag %q, expected %.64q", name.key, actual, expectedETag)
	}
	return nil
}

func (m *machine) putInlineObject(prepare *protocol.Prepare) *protocol.Outcome {
	write := prepare.Write
	object := objectRow{kind: objectInline, chunk: newChunkRow(prepare)}
	object.setAttributes(m.unixMillis, write.Digests, write.Headers)
	name := ObjectName{write.Owner.Bucket, write.Owner.Key}
	if refusal := m.replaceObject(name, &object, write.Condition, prepare.TransactionId); refusal != nil {
		return refusal
	}
	if write.DescribesObject {
		return newContentOutcome(uint64(write.Size), m.unixMillis, write.Digests)
	}
	return &protocol.Outcome{ModifiedUnixMs: m.unixMillis}
}

func (m *machine) putEmptyObject(put *protocol.PutEmptyObject) *protocol.Outcome {
	object := objectRow{kind: objectEmpty}
	object.setAttributes(m.unixMillis, put.Digests, put.Headers)
	if refusal := m.replaceObject(ObjectName{put.Bucket, put.Key}, &object, put.Condition, afterAllTransactions); refusal != nil {
		return refusal
	}
	return newContentOutcome(0, m.unixMillis, put.Digests)
}

// newContentOutcome returns an outcome that tells a repeated request which content the first one stored.
func newContentOutcome(size uint64, modifiedUnixMillis int64, digests *protocol.Digests) *protocol.Outcome {
	return &protocol.Outcome{
		ModifiedUnixMs: modifiedUnixMillis, Object: &protocol.Object{Size: size, ModifiedUnixMs: modifiedUnixMillis, Digests: digests},
	}
}

func (m *machine) deleteObject(deletion *protocol.DeleteObject) *protocol.Outcome {
	name := ObjectName{deletion.Bucket, deletion.Key}
	if refusal := m.replaceObject(name, &objectRow{}, deletion.Condition, afterAllTransactions); refusal != nil {
		return refusal
	}
	return &protocol.Outcome{}
}
