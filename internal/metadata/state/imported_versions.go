package state

import (
	"github.com/zalvora/zalstore/internal/metadata/metadatapb"
	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
)

// importVersion adds or updates the version in encoded, a portable row. chunk is nil unless a transaction has staged
// the content. Only the links, and whether the version is the newest, are derived.
func (m *Machine) importVersion(name ObjectName, encoded []byte, chunk *schema.ChunkRow) *protocol.Outcome {
	var decoded schema.ObjectRow
	err := decoded.Decode(encoded)
	mayBeMarker := decoded.Kind == schema.ObjectEmpty && decoded.Versioning != protocol.Versioning_VERSIONING_UNSET
	if err != nil || decoded.Kind == schema.ObjectAbsent || decoded.IsDeleteMarker && !mayBeMarker {
		return newRefusal(protocol.Code_INVALID_ARGUMENT, "imported row of key %q is invalid", name.Key)
	}
	version, b := decoded.ToPortable(), m.buckets.byName[name.Bucket]
	if _, err := version.DecodeHeaders(); err != nil {
		return toRefusal(err)
	}
	if b == nil {
		return NewBucketNotFound(name.Bucket)
	}
	if version.Versioning != protocol.Versioning_VERSIONING_UNSET && !b.hasVersioning() {
		return newConflict("bucket %q has no versioning in this cell", name.Bucket)
	}
	if term, _ := protocol.SplitTransactionID(version.GetVersionID().TransactionID); term >= m.getTerm() {
		// A forced reconciliation can make this copy the owner without Accept.
		return newMoveRefusal("cell %d has term %d, expected one above %d", m.cells.Cell, m.getTerm(), term)
	}
	versions := m.getVersions(name)
	if existing := versions.GetVersion(version.GetVersionID()); existing.Kind != schema.ObjectAbsent && chunk == nil {
		return m.updateImportedVersion(b, name.Key, &existing, &version)
	}
	if refusal := m.attachContent(b, name, &version, chunk); refusal != nil {
		return refusal
	}
	older := versions.FindVersion("")
	if older.Kind != schema.ObjectAbsent && (version.GetVersionID().Compare(older.GetVersionID()) <= 0 ||
		version.IsNullVersion() && versions.FindVersion(protocol.NullVersionID).Kind != schema.ObjectAbsent) {
		return newConflict("version %s of key %q cannot follow version %s",
			version.GetVersionID(), name.Key, older.GetVersionID())
	}
	version.Older, version.NoncurrentUnixMillis = older.GetLink(), 0
	m.updateVersion(b, name.Key, &older, func() {
		older.Newer, older.NoncurrentUnixMillis = version.GetLink(), max(version.GetModifiedUnixMillis(), 1)
	})
	m.replaceVersion(b, name.Key, &schema.ObjectRow{}, &version)
	return nil
}

// attachContent gives version its chunk, or checks that its upload has been imported.
func (m *Machine) attachContent(
	b *bucket, name ObjectName, version *schema.ObjectRow, chunk *schema.ChunkRow,
) *protocol.Outcome {
	if (chunk != nil) != (version.Kind == schema.ObjectSingleChunk) ||
		chunk != nil && chunk.Hash(0) != version.Chunk.Hash(0) {
		return newConflict("version %s of key %q was sent without its chunk", version.GetVersionID(), name.Key)
	}
	if chunk != nil {
		version.Chunk = *chunk
	}
	if version.Kind == schema.ObjectUploaded {
		upload := schema.GetUpload(m.batch, version.UploadID)
		if upload.GetPhase() != metadatapb.UploadPhase_COMPLETED || upload.BucketId != b.Id ||
			getUploadName(upload) != name || getCompletedVersionID(upload) != version.FormatVersionID() ||
			upload.Completion.GetObject().GetSize() != version.Size {
			return newConflict("upload %d of key %q is not completed in this cell", version.UploadID, name.Key)
		}
	}
	return nil
}

func (m *Machine) updateImportedVersion(b *bucket, key string, existing, version *schema.ObjectRow) *protocol.Outcome {
	if existing.Kind != version.Kind || existing.GetVersion() != version.GetVersion() || existing.Size != version.Size ||
		existing.Chunk.Hash(0) != version.Chunk.Hash(0) || existing.Versioning != version.Versioning ||
		existing.IsDeleteMarker != version.IsDeleteMarker {
		return newConflict("key %q has other content in version %s", key, version.GetVersionID())
	}
	version.Chunk, version.Older, version.Newer = existing.Chunk, existing.Older, existing.Newer
	if existing.IsLatest() || version.IsLatest() {
		version.NoncurrentUnixMillis = existing.NoncurrentUnixMillis
	}
	m.replaceVersion(b, key, existing, version)
	return nil
}

// removeCopiedVersion ignores an absent version. It leaves the version's upload, if any, to removeCopiedUpload.
func (m *Machine) removeCopiedVersion(name ObjectName, identity *protocol.VersionIdentity) {
	id, _ := schema.ParseVersionID(identity.VersionId)
	b, versions := m.buckets.byName[name.Bucket], m.getVersions(name)
	version := versions.GetVersion(id)
	if b == nil || version.Kind == schema.ObjectAbsent || version.GetVersion() != identity.Version {
		return
	}
	var promoted schema.ObjectRow
	if version.IsLatest() {
		promoted = versions.FollowLink(version.Older)
	} else {
		m.unlinkVersion(b, &versions, &version)
	}
	m.replaceVersion(b, name.Key, &version, &schema.ObjectRow{})
	if version.Kind == schema.ObjectSingleChunk {
		m.releaseChunk(&version.Chunk, schema.QueueAfterGrace)
	}
	m.updateVersion(b, name.Key, &promoted, func() {
		promoted.Newer, promoted.NoncurrentUnixMillis = schema.VersionLink{}, 0
	})
}
