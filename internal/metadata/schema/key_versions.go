package schema

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/zalvora/zalstore/internal/protocol"
)

// KeyVersions finds the versions of one key, whichever table holds them. A missing version is an ObjectRow of the kind
// ObjectAbsent. Results stay valid after further reads.
type KeyVersions struct {
	Reader      Reader
	Bucket, Key string
	// Current is the key's row of TableObject.
	Current ObjectRow
	// Index is the key's row of TableVersionIndex if HasIndex is set. Otherwise Reader supplies it.
	Index    VersionIndexRow
	HasIndex bool
}

// ReadKeyVersions reads the current object of a key.
func ReadKeyVersions(r Reader, bucket, key string) *KeyVersions {
	rowKey := MakeObjectKey(bucket, key)
	current := DecodeObject(r, rowKey, bytes.Clone(r.Get(rowKey)))
	return &KeyVersions{Reader: r, Bucket: bucket, Key: key, Current: current}
}

// GetIndex returns the key's row of TableVersionIndex.
func (k *KeyVersions) GetIndex() VersionIndexRow {
	if k.HasIndex {
		return k.Index
	}
	key := MakeVersionIndexKey(k.Bucket, k.Key)
	return DecodeVersionIndex(k.Reader, key, k.Reader.Get(key))
}

// FindVersion returns the version that clients know as versionID, or the newest one if that is empty.
func (k *KeyVersions) FindVersion(versionID string) ObjectRow {
	hasCurrent := k.Current.Kind != ObjectAbsent
	switch {
	case hasCurrent && (versionID == "" || versionID == protocol.NullVersionID && k.Current.IsNullVersion()):
		return k.Current
	case versionID == "":
		return k.getIndexedVersion(k.GetIndex().LatestMarker)
	case versionID == protocol.NullVersionID:
		return k.getIndexedVersion(k.GetIndex().NullVersion)
	}
	if id, isValid := ParseVersionID(versionID); isValid {
		if version := k.GetVersion(id); !version.IsNullVersion() {
			return version
		}
	}
	return ObjectRow{}
}

// GetVersion returns the version with id, which may be the null version.
func (k *KeyVersions) GetVersion(id VersionID) ObjectRow {
	if k.Current.Kind != ObjectAbsent && k.Current.GetVersionID() == id {
		return k.Current
	}
	key := MakeVersionKey(k.Bucket, k.Key, id)
	return DecodeObject(k.Reader, key, bytes.Clone(k.Reader.Get(key)))
}

func (k *KeyVersions) getIndexedVersion(id *VersionID) ObjectRow {
	if id == nil {
		return ObjectRow{}
	}
	return k.FollowLink(VersionLink{*id, true})
}

// FollowLink returns the version that link names, which must exist if link is set.
func (k *KeyVersions) FollowLink(link VersionLink) ObjectRow {
	if !link.IsSet {
		return ObjectRow{}
	}
	version := k.GetVersion(link.ID)
	if version.Kind == ObjectAbsent {
		k.Reader.RecordError(fmt.Errorf("key %q of bucket %q lacks its linked version %s", k.Key, k.Bucket, link.ID))
	}
	return version
}

// FindOwnerVersion returns the only version that can name a replica whose protocol.Owner has ownerVersionID, and which
// the transaction replicaID wrote. replicaID is 0 for a copy that is yet to commit.
func (k *KeyVersions) FindOwnerVersion(ownerVersionID string, replicaID protocol.TransactionID) ObjectRow {
	if id, isValid := ParseVersionID(ownerVersionID); isValid {
		return k.GetVersion(id)
	}
	if replicaID != 0 {
		if k.Current.Chunk.namesTransaction(replicaID) {
			return k.Current
		}
		// An imported version can have this ID from another cell's transaction.
		if version := k.GetVersion(VersionID{TransactionID: replicaID}); version.Chunk.namesTransaction(replicaID) {
			return version
		}
	}
	return k.FindVersion(protocol.NullVersionID)
}

// namesTransaction reports whether the transaction id wrote a replica, a fragment or a former replica of the chunk.
func (c *ChunkRow) namesTransaction(id protocol.TransactionID) bool {
	isWritten := func(name ReplicaName) bool { return name.TransactionID == id }
	return slices.ContainsFunc(c.Replicas.List(), isWritten) || slices.ContainsFunc(c.ListFormerReplicas(), isWritten)
}
