package lifecycle

import (
	"net/url"
	"slices"

	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
)

// maxCountedRows bounds the work of CountNewerVersions among many delete markers.
const maxCountedRows = 10 * protocol.MaxKeptNoncurrentCount

// Subject is a version or an unfinished upload.
type Subject struct {
	// Action is the only one that can apply to it.
	Action protocol.LifecycleAction
	Key    string
	// NewerCount is at most the number of newer noncurrent versions that are not delete markers.
	NewerCount uint32

	startUnixMillis int64
	size            uint64
	// version is nil for an upload, and tags until a rule needs them.
	version *schema.ObjectRow
	tags    url.Values
}

// DescribeVersion retains version, which must exist.
func DescribeVersion(key string, version *schema.ObjectRow) Subject {
	subject := Subject{
		Key: key, startUnixMillis: version.GetModifiedUnixMillis(), size: uint64(version.GetSize()), version: version,
	}
	switch {
	case !version.IsLatest():
		subject.Action, subject.startUnixMillis = protocol.LifecycleAction_EXPIRE_NONCURRENT, version.NoncurrentUnixMillis
	case version.IsDeleteMarker:
		subject.Action = protocol.LifecycleAction_EXPIRE_DELETE_MARKER
	}
	return subject
}

// DescribeUpload is DescribeVersion for an open multipart upload.
func DescribeUpload(upload *protocol.Upload) Subject {
	return Subject{Action: protocol.LifecycleAction_EXPIRE_UPLOAD, Key: upload.Key, startUnixMillis: upload.CreatedUnixMs}
}

// getTags returns none for a row whose headers are malformed, so no rule with tags removes it.
func (s *Subject) getTags() url.Values {
	if s.tags != nil || s.version == nil {
		return s.tags
	}
	var encoded string
	headers, err := s.version.DecodeHeaders()
	for _, header := range headers {
		if err == nil && header.Name == protocol.TagsHeader {
			encoded = header.Value
		}
	}
	s.tags = parseTags(encoded)
	return s.tags
}

// CountNewerVersions returns, up to limit, the Subject.NewerCount of the version whose Newer is link.
func CountNewerVersions(versions *schema.KeyVersions, link schema.VersionLink, limit uint32) (count uint32) {
	for rowCount := 0; link.IsSet && count < limit && rowCount < maxCountedRows; rowCount++ {
		newer := versions.FollowLink(link)
		if link = newer.Newer; isCounted(&newer) {
			count++
		}
	}
	return count
}

// CountNamedVersions returns how many of ids, which must descend, count towards the Subject.NewerCount of version.
func CountNamedVersions(versions *schema.KeyVersions, version *schema.ObjectRow, ids []string) (count uint32) {
	olderID := version.GetVersionID()
	for _, text := range slices.Backward(ids) {
		if id, isValid := schema.ParseVersionID(text); isValid && id.Compare(olderID) > 0 {
			if olderID = id; isCounted(new(versions.GetVersion(id))) {
				count++
			}
		}
	}
	return count
}

func isCounted(version *schema.ObjectRow) bool {
	return version.Kind != schema.ObjectAbsent && !version.IsDeleteMarker && !version.IsLatest()
}
