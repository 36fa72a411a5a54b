package state

import (
	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
)

// checkWriteCondition returns a refusal unless condition allows a put or a delete of the key of versions.
func (m *Machine) checkWriteCondition(
	b *bucket, versions *schema.KeyVersions, condition *protocol.Condition,
) *protocol.Outcome {
	name := ObjectName{versions.Bucket, versions.Key}
	if refusal := m.checkCondition(name, &versions.Current, condition); refusal != nil {
		return refusal
	}
	if condition.GetIfLatestVersion() != 0 && b.Description.Versioning != protocol.Versioning_VERSIONING_ENABLED {
		return newRefusal(protocol.Code_VERSION_CHANGED, "versioning of bucket %q is not enabled", name.Bucket)
	}
	return m.checkLatestVersion(versions, condition.GetIfLatestVersion())
}

// checkCondition evaluates all of condition except IfLatestVersion against object, which may be absent.
func (m *Machine) checkCondition(
	name ObjectName, object *schema.ObjectRow, condition *protocol.Condition,
) *protocol.Outcome {
	if refusal := checkETag(name, object, condition); refusal != nil {
		return refusal
	}
	if expected := condition.GetIfVersion(); expected != 0 && object.GetVersion() != expected {
		return newRefusal(protocol.Code_VERSION_CHANGED, "key %q has version %016x, expected %016x",
			name.Key, object.GetVersion(), expected)
	}
	return m.checkTags(name, object, condition.GetIfTagsHash())
}

func (m *Machine) checkLatestVersion(versions *schema.KeyVersions, expected uint64) *protocol.Outcome {
	if expected == 0 {
		return nil
	}
	latest := versions.FindVersion("")
	isRevision := m.state.ClusterVersion >= protocol.ClusterVersion2 && latest.GetRevision() == expected
	if latest.GetVersion() != expected && !isRevision {
		return newRefusal(protocol.Code_VERSION_CHANGED, "newest version of key %q is %016x, expected %016x",
			versions.Key, latest.GetVersion(), expected)
	}
	return nil
}

func checkOlderVersion(versions *schema.KeyVersions, version *schema.ObjectRow, expected uint64) *protocol.Outcome {
	if expected == 0 {
		return nil
	}
	if older := versions.FollowLink(version.Older); older.GetVersion() != expected {
		return newRefusal(protocol.Code_VERSION_CHANGED, "next older version of key %q is %016x, expected %016x",
			versions.Key, older.GetVersion(), expected)
	}
	return nil
}

// checkETag evaluates IfAbsent and IfMatch.
func checkETag(name ObjectName, current *schema.ObjectRow, condition *protocol.Condition) *protocol.Outcome {
	exists, expectedETag := current.Kind != schema.ObjectAbsent, condition.GetIfMatch()
	switch {
	case exists && condition.GetIfAbsent():
		return newRefusal(protocol.Code_PRECONDITION_FAILED, "key %q already exists", name.Key)
	case expectedETag == "":
		return nil
	case !exists:
		return NewKeyNotFound(name.Bucket, name.Key)
	}
	if actual := protocol.FormatETag(current.MD5, current.PartCount); expectedETag != "*" && actual != expectedETag {
		return newRefusal(protocol.Code_PRECONDITION_FAILED, "key %q has ETag %q, expected %.64q",
			name.Key, actual, expectedETag)
	}
	return nil
}
