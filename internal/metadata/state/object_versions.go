package state

import (
	"cmp"

	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
)

// addLatestVersion makes object, or a delete marker if it is absent, the newest version in a bucket with versioning.
// The caller has aborted the key's earlier transactions, so no later version can have a lower ID (R4).
func (m *Machine) addLatestVersion(b *bucket, versions *schema.KeyVersions, object *schema.ObjectRow) {
	if object.Kind == schema.ObjectAbsent {
		object.Kind, object.IsDeleteMarker = schema.ObjectEmpty, true
		object.SetAttributes(m.unixMillis, nil, nil)
	}
	object.Versioning = b.Description.Versioning
	if object.Kind != schema.ObjectSingleChunk {
		object.AssignedID = m.allocateVersionID()
	}
	older, replaced := versions.FindVersion(""), schema.ObjectRow{}
	checkVersionOrder(m.batch, versions.Key, &older, object)
	m.stampVersion(ObjectName{versions.Bucket, versions.Key}, object, &older)
	applyDefaultRetention(b, object)
	object.IsFirstVersion = older.Kind == schema.ObjectAbsent && m.state.ClusterVersion >= protocol.ClusterVersion2
	if object.IsFirstVersion {
		object.AbsentSinceUnixMillis = b.usage.KeyRemovalUnixMs
	}
	if object.IsNullVersion() {
		replaced = versions.FindVersion(protocol.NullVersionID)
	}
	switch {
	case replaced.Kind == schema.ObjectAbsent:
	case replaced.IsLatest():
		older = versions.FollowLink(replaced.Older)
	default:
		m.unlinkVersion(b, versions, &replaced)
		*versions = m.getVersions(ObjectName{versions.Bucket, versions.Key})
		older = versions.FindVersion("")
	}
	object.Older = older.GetLink()
	m.updateVersion(b, versions.Key, &older, func() {
		older.Newer, older.PromotedUnixMillis = object.GetLink(), 0
		older.NoncurrentUnixMillis = cmp.Or(older.NoncurrentUnixMillis, max(object.GetModifiedUnixMillis(), 1))
	})
	m.replaceVersion(b, versions.Key, &replaced, object)
	m.releaseContent(&replaced)
}

func (m *Machine) allocateVersionID() schema.VersionID {
	m.state.LastVersionCounter++
	return schema.VersionID{TransactionID: m.state.Watermark, Counter: m.state.LastVersionCounter}
}

// stampChange records in latest that its key has changed without a new version.
func (m *Machine) stampChange(b *bucket, latest *schema.ObjectRow) {
	if b.hasVersioning() && m.state.ClusterVersion >= protocol.ClusterVersion2 {
		latest.ChangeID = m.allocateVersionID()
		latest.ChangedUnixMillis = max(latest.ChangedUnixMillis, m.unixMillis)
	}
}

// updateVersion stores version after update has modified it. It ignores an absent version.
func (m *Machine) updateVersion(b *bucket, key string, version *schema.ObjectRow, update func()) {
	if version.Kind == schema.ObjectAbsent {
		return
	}
	previous := *version
	version.PinVersion()
	update()
	m.replaceVersion(b, key, &previous, version)
}

// unlinkVersion links the neighbors of a noncurrent version to each other. versions is stale afterwards.
func (m *Machine) unlinkVersion(b *bucket, versions *schema.KeyVersions, version *schema.ObjectRow) {
	older, newer := versions.FollowLink(version.Older), versions.FollowLink(version.Newer)
	m.updateVersion(b, versions.Key, &older, func() { older.Newer = version.Newer })
	m.updateVersion(b, versions.Key, &newer, func() { newer.Older = version.Older })
}

func (m *Machine) deleteVersion(deletion *protocol.DeleteVersion) *protocol.Outcome {
	b := m.buckets.byName[deletion.Bucket]
	if b == nil {
		return NewBucketNotFound(deletion.Bucket)
	}
	if deletion.IfUnversioned && b.hasVersioning() {
		return newRefusal(protocol.Code_BUCKET_VERSIONED, "bucket %q has versioning", deletion.Bucket)
	}
	name := ObjectName{deletion.Bucket, deletion.Key}
	versions := m.getVersions(name)
	version := versions.FindVersion(deletion.VersionId)
	if version.Kind == schema.ObjectAbsent && deletion.Condition.GetIfMatch() != "" {
		return CheckIsObject(name, deletion.VersionId, &version)
	}
	refusal := cmp.Or(
		m.checkCondition(name, &version, deletion.Condition),
		m.checkLatestVersion(&versions, deletion.Condition.GetIfLatestVersion()),
		checkOlderVersion(&versions, &version, deletion.IfOlderVersion))
	if refusal != nil {
		return refusal
	}
	if version.Kind != schema.ObjectAbsent {
		if refusal := m.removeVersion(b, &versions, &version, getAuthority(deletion.BypassesGovernance)); refusal != nil {
			return refusal
		}
	}
	m.abortPredecessors(name, afterAllTransactions)
	return &protocol.Outcome{VersionId: deletion.VersionId, IsDeleteMarker: version.IsDeleteMarker}
}

// removeVersion frees one of versions, which is stale afterwards. If that was the newest, it promotes the next one.
// Every removal from an owned slot of a bucket with Object Lock passes through it, and it refuses a version that is
// protected from authority (R34).
func (m *Machine) removeVersion(
	b *bucket, versions *schema.KeyVersions, version *schema.ObjectRow, authority removalAuthority,
) *protocol.Outcome {
	if refusal := m.checkRemoval(b, versions.Key, version, authority); refusal != nil {
		return refusal
	}
	var promoted schema.ObjectRow
	if version.IsLatest() {
		if promoted = versions.FollowLink(version.Older); promoted.Kind == schema.ObjectAbsent {
			m.recordKeyRemoval(b, version)
		}
	} else {
		m.unlinkVersion(b, versions, version)
	}
	if b.hasVersioning() {
		m.recordEvent(b, protocol.FeedEventKind_FEED_DELETE_VERSION, versions.Key, version)
	}
	m.replaceVersion(b, versions.Key, version, &schema.ObjectRow{})
	m.releaseContent(version)
	m.updateVersion(b, versions.Key, &promoted, func() {
		if m.state.ClusterVersion >= protocol.ClusterVersion2 && promoted.HasSecondOf(promoted.NoncurrentUnixMillis) {
			promoted.SharesSecond = true
		}
		if m.state.ClusterVersion >= protocol.ClusterVersion2 {
			promoted.AddHiddenInterval(promoted.NoncurrentUnixMillis, m.unixMillis)
		}
		promoted.Newer, promoted.NoncurrentUnixMillis = schema.VersionLink{}, 0
		promoted.PromotedUnixMillis = max(m.unixMillis, version.GetModifiedUnixMillis(), version.PromotedUnixMillis)
		m.stampChange(b, &promoted)
	})
	if version.IsCurrentObject() || promoted.IsCurrentObject() {
		m.recordCurrentVersion(b, versions.Key, &promoted)
	}
	return nil
}

func validateVersionDeletion(deletion *protocol.DeleteVersion) error {
	return cmp.Or(protocol.ValidateKey(deletion.Key), protocol.ValidateVersionID(deletion.VersionId))
}
