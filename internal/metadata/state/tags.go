package state

import (
	"cmp"
	"slices"

	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
)

func (m *Machine) setObjectTags(change *protocol.SetObjectTags) *protocol.Outcome {
	b := m.buckets.byName[change.Bucket]
	if b == nil {
		return NewBucketNotFound(change.Bucket)
	}
	name := ObjectName{change.Bucket, change.Key}
	versions := m.getVersions(name)
	previous := versions.FindVersion(change.VersionId)
	if refusal := CheckIsObject(name, change.VersionId, &previous); refusal != nil {
		return refusal
	}
	object := previous
	headers, _ := m.splitTags(&object)
	if change.Tags != "" {
		headers = append(headers, &protocol.Header{Name: protocol.TagsHeader, Value: change.Tags})
	}
	if err := protocol.ValidateHeadersAtVersion(headers, m.state.ClusterVersion); err != nil {
		return toRefusal(err)
	}
	object.PinVersion()
	object.SetHeaders(headers)
	if object.IsLatest() {
		m.stampChange(b, &object)
	}
	m.replaceVersionRows(name, &previous, &object)
	if object.IsLatest() {
		m.recordEvent(b, protocol.FeedEventKind_FEED_TAGS, name.Key, &object)
	} else {
		m.recordEvent(b, protocol.FeedEventKind_FEED_NONCURRENT_TAGS, name.Key, &object)
	}
	m.abortPredecessors(name, afterAllTransactions)
	if b.hasVersioning() {
		return &protocol.Outcome{VersionId: object.FormatVersionID()}
	}
	return &protocol.Outcome{VersionId: change.VersionId}
}

// splitTags returns the other headers of object, and the value of its protocol.TagsHeader.
func (m *Machine) splitTags(object *schema.ObjectRow) (otherHeaders []*protocol.Header, tags string) {
	headers, err := object.DecodeHeaders()
	m.batch.RecordError(err)
	index := slices.IndexFunc(headers, func(header *protocol.Header) bool { return header.Name == protocol.TagsHeader })
	if index < 0 {
		return headers, ""
	}
	tags = headers[index].Value
	return slices.Delete(headers, index, index+1), tags
}

// checkTags keeps a copy of a key onto itself from restoring the tags that it has read.
func (m *Machine) checkTags(name ObjectName, current *schema.ObjectRow, expectedHash uint64) *protocol.Outcome {
	if expectedHash == 0 {
		return nil
	}
	if _, tags := m.splitTags(current); protocol.HashTags(tags) != expectedHash {
		return newRefusal(protocol.Code_VERSION_CHANGED, "the tags of key %q have changed", name.Key)
	}
	return nil
}

func validateTagChange(change *protocol.SetObjectTags) error {
	return cmp.Or(
		protocol.ValidateKey(change.Key),
		protocol.ValidateOptionalVersionID(change.VersionId),
		validateRange("size of the tags", len(change.Tags), 0, protocol.MaxTagBytes))
}
