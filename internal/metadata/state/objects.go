package state

import (
	"cmp"
	"math"

	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
)

// afterAllTransactions is the position in a lock queue of a write that has no transaction.
const afterAllTransactions protocol.TransactionID = math.MaxUint64

// ObjectName identifies an object row and its lock (R4). It is comparable.
type ObjectName struct {
	Bucket, Key string
}

// replaceObject is the linearization point of every put and delete. If the bucket exists and condition holds, it makes
// object the newest version of name and aborts the transactions that queue on name before writerID. Otherwise it
// returns a refusal. An absent object becomes a delete marker if the bucket has versioning.
func (m *Machine) replaceObject(
	name ObjectName, object *schema.ObjectRow, condition *protocol.Condition, writerID protocol.TransactionID,
) *protocol.Outcome {
	b := m.buckets.byName[name.Bucket]
	if b == nil {
		return NewBucketNotFound(name.Bucket)
	}
	versions := m.getVersions(name)
	if refusal := m.checkWriteCondition(b, &versions, condition); refusal != nil {
		return refusal
	}
	m.abortPredecessors(name, writerID)
	switch {
	case b.hasVersioning():
		m.addLatestVersion(b, &versions, object)
	case versions.Current.Kind == schema.ObjectAbsent && object.Kind == schema.ObjectAbsent:
		return nil
	default:
		if object.Kind == schema.ObjectAbsent {
			m.recordKeyRemoval(b, &versions.Current)
		}
		m.stampVersion(name, object, &versions.Current)
		m.replaceVersion(b, name.Key, &versions.Current, object)
		m.releaseContent(&versions.Current)
	}
	m.recordCurrentVersion(b, name.Key, object)
	return nil
}

// stampVersion gives object, which follows previous, its final date and its Object.version.
func (m *Machine) stampVersion(name ObjectName, object, previous *schema.ObjectRow) {
	if m.state.ClusterVersion == protocol.ClusterVersion0 || object.Kind == schema.ObjectAbsent {
		return
	}
	m.orderDate(name, object, previous)
	if object.Kind == schema.ObjectEmpty {
		m.state.EmptyVersionCount++
		object.EmptyVersion = schema.EmptyVersionFlag | m.state.EmptyVersionCount
	}
}

// releaseContent frees the chunks of a version that has been removed.
func (m *Machine) releaseContent(object *schema.ObjectRow) {
	switch object.Kind {
	case schema.ObjectSingleChunk:
		m.releaseChunk(&object.Chunk, schema.QueueAfterGrace)
	case schema.ObjectUploaded:
		m.releaseCompletedUpload(object.UploadID)
	}
}

func (m *Machine) putSingleChunkObject(prepare *protocol.Prepare) *protocol.Outcome {
	write := prepare.Write
	m.cause = changeCause{origin: write.Request.GetOrigin()}
	object := schema.ObjectRow{Kind: schema.ObjectSingleChunk, Chunk: schema.NewChunkRow(prepare)}
	if refusal := m.checkRequestedLock(write.Owner.Bucket, write.Lock); refusal != nil {
		return refusal
	}
	object.Lock = schema.NewLock(write.Lock)
	object.SetAttributes(m.unixMillis, write.Digests, write.Headers)
	name := ObjectName{write.Owner.Bucket, write.Owner.Key}
	if refusal := m.replaceObject(name, &object, write.Condition, prepare.TransactionId); refusal != nil {
		return refusal
	}
	if write.DescribesObject {
		return m.addVersion(newContentOutcome(uint64(write.Size), object.GetModifiedUnixMillis(), write.Digests), &object)
	}
	return m.addVersion(&protocol.Outcome{ModifiedUnixMs: object.GetModifiedUnixMillis()}, &object)
}

// addVersion lets a repeated request learn which version the first one wrote.
func (m *Machine) addVersion(outcome *protocol.Outcome, object *schema.ObjectRow) *protocol.Outcome {
	if m.state.ClusterVersion >= protocol.ClusterVersion1 {
		outcome.Version = object.GetVersion()
	}
	return addVersionID(outcome, object)
}

// addVersionID names a version that a command has added, if its bucket has versioning.
func addVersionID(outcome *protocol.Outcome, object *schema.ObjectRow) *protocol.Outcome {
	if object.Versioning != protocol.Versioning_VERSIONING_UNSET {
		outcome.VersionId, outcome.IsDeleteMarker = object.FormatVersionID(), object.IsDeleteMarker
	}
	return outcome
}

func (m *Machine) putEmptyObject(put *protocol.PutEmptyObject) *protocol.Outcome {
	if refusal := m.checkRequestedLock(put.Bucket, put.Lock); refusal != nil {
		return refusal
	}
	object := schema.ObjectRow{Kind: schema.ObjectEmpty, Lock: schema.NewLock(put.Lock)}
	object.SetAttributes(m.unixMillis, put.Digests, put.Headers)
	refusal := m.replaceObject(ObjectName{put.Bucket, put.Key}, &object, put.Condition, afterAllTransactions)
	if refusal != nil {
		return refusal
	}
	return m.addVersion(newContentOutcome(0, object.GetModifiedUnixMillis(), put.Digests), &object)
}

// newContentOutcome returns an outcome that tells a repeated request which content the first one stored.
func newContentOutcome(size uint64, modifiedUnixMillis int64, digests *protocol.Digests) *protocol.Outcome {
	return &protocol.Outcome{
		ModifiedUnixMs: modifiedUnixMillis, Object: &protocol.Object{
			Size: size, ModifiedUnixMs: modifiedUnixMillis, Digests: digests,
		},
	}
}

func (m *Machine) deleteObject(deletion *protocol.DeleteObject) *protocol.Outcome {
	name, marker := ObjectName{deletion.Bucket, deletion.Key}, schema.ObjectRow{}
	if refusal := m.replaceObject(name, &marker, deletion.Condition, afterAllTransactions); refusal != nil {
		return refusal
	}
	return m.addVersion(&protocol.Outcome{}, &marker)
}

func validateEmptyPut(put *protocol.PutEmptyObject) error {
	return cmp.Or(protocol.ValidateKey(put.Key), protocol.ValidateHeaders(put.Headers), validateDigests(put.Digests),
		put.Lock.Validate())
}

func validateDeletion(deletion *protocol.DeleteObject) error {
	return protocol.ValidateKey(deletion.Key)
}
