package metadata

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/metadata/state"
	"github.com/zalvora/zalstore/internal/protocol"
)

// versionPosition is a position in a listing of versions. With the zero id, it follows all versions of name.
type versionPosition struct {
	name string
	id   schema.VersionID
}

// beforeAllVersions is the id of a common prefix, which precedes the versions of a key that equals it.
var beforeAllVersions = schema.VersionID{TransactionID: math.MaxUint64, Counter: math.MaxUint64}

func (p versionPosition) compare(other versionPosition) int {
	return cmp.Or(strings.Compare(p.name, other.name), other.id.Compare(p.id))
}

// versionEntry is a common prefix if object is nil.
type versionEntry struct {
	versionPosition
	object *protocol.Object
}

// versionListing merges one page of each of the two tables of versions. Both are read at one applied index, and each
// with its own bound on the deleted rows that it may walk.
type versionListing struct {
	database *database
	reader   *reader
	query    *protocol.ListVersions
	entries  []versionEntry
	// hasRevisions means that a condition accepts them.
	hasRevisions bool
	// isTruncated is set if either page is. end is set if deleted rows have ended one, and bounds what both have read.
	isTruncated bool
	end         *versionPosition
}

func (d *database) queryVersions(r *reader, query *protocol.ListVersions) (*protocol.QueryResult, error) {
	if err := protocol.ValidateOptionalVersionID(query.GetStartAfterVersionId()); err != nil {
		return nil, err
	}
	bucket := schema.GetBucket(r, query.GetRange().GetBucket())
	if bucket == nil {
		return nil, toError(state.NewBucketNotFound(query.GetRange().GetBucket()))
	}
	l := &versionListing{database: d, reader: r, query: query}
	l.hasRevisions = schema.GetState(r).ClusterVersion >= protocol.ClusterVersion2
	if bucket.Description.Versioning == protocol.Versioning_VERSIONING_UNSET {
		// The marker's key has been listed. Its only version may since have been replaced by one with a lower ID.
		name, _ := protocol.ParseStartAfter(query.Range.StartAfter)
		l.readTable(schema.MakeObjectKey(query.Range.Bucket, name).AddByte(0), schema.MakeObjectKey)
	} else {
		objectStart, versionStart := l.findStartKeys()
		l.readTable(objectStart, schema.MakeObjectKey)
		l.readTable(versionStart, schema.MakeVersionPrefix)
	}
	return l.mergePages(), nil
}

// findStartKeys returns, for each table, the lowest key that follows the markers of the query.
func (l *versionListing) findStartKeys() (objectStart, versionStart schema.Key) {
	bucket, name, versionID := l.query.Range.Bucket, l.query.Range.StartAfter, l.query.StartAfterVersionId
	name, _ = protocol.ParseStartAfter(name)
	versions := schema.ReadKeyVersions(l.reader, bucket, name)
	objectStart = schema.MakeObjectKey(bucket, name)
	afterID, _ := schema.ParseVersionID(versionID)
	if versionID == protocol.NullVersionID {
		nullVersion := versions.FindVersion(versionID)
		if nullVersion.Kind == schema.ObjectAbsent {
			return objectStart, schema.MakeKeyVersionsPrefix(bucket, name)
		}
		afterID = nullVersion.GetVersionID()
	}
	// The current object is older than the marker if the caller has deleted the versions of the previous page.
	if versions.Current.GetVersionID().Compare(afterID) >= 0 || versions.Current.Kind == schema.ObjectAbsent {
		objectStart = objectStart.AddByte(0)
	}
	return objectStart, schema.MakeVersionKey(bucket, name, afterID).AddByte(0)
}

func (l *versionListing) readTable(start schema.Key, makePrefix func(bucket, namePrefix string) schema.Key) {
	page := &protocol.QueryResult{}
	lastDeletedKey := l.database.listPage(l.reader, page, &listing{
		query:        l.query.Range,
		makeStartKey: func(string) schema.Key { return start },
		makePrefix:   func(namePrefix string) schema.Key { return makePrefix(l.query.Range.Bucket, namePrefix) },
		parseName:    func(key []byte) string { return parseVersionPosition(key).name },
		addRow:       l.addRow,
	})
	for _, prefix := range page.CommonPrefixes {
		l.entries = append(l.entries, versionEntry{versionPosition: versionPosition{prefix, beforeAllVersions}})
	}
	l.isTruncated = l.isTruncated || page.IsTruncated
	if lastDeletedKey != nil {
		if end := parseVersionPosition(lastDeletedKey); l.end == nil || end.compare(*l.end) < 0 {
			l.end = &end
		}
	}
}

// parseVersionPosition returns the position up to which a table has been read once its row at key has.
func parseVersionPosition(key []byte) (position versionPosition) {
	if key[0] == schema.TableVersion {
		_, position.name, position.id = schema.ParseVersionKey(key)
	} else {
		_, position.name, _ = strings.Cut(string(key), "\x00")
	}
	return position
}

func (l *versionListing) addRow(name string, key, value []byte) {
	row := schema.DecodeObject(l.reader, key, value)
	object := row.ToMessage()
	object.Key, object.Version = name, row.GetVersion()
	object.VersionId = cmp.Or(object.VersionId, protocol.NullVersionID)
	describeHistory(object, &row)
	if l.hasRevisions && row.IsLatest() {
		object.Revision = row.GetRevision()
	}
	if l.query.IncludeTags {
		headers, err := row.DecodeHeaders()
		schema.CheckRow(l.reader, key, err)
		isOther := func(header *protocol.Header) bool { return header.Name != protocol.TagsHeader }
		object.Headers = slices.DeleteFunc(headers, isOther)
	}
	l.entries = append(l.entries, versionEntry{versionPosition{name, row.GetVersionID()}, object})
}

func describeHistory(object *protocol.Object, row *schema.ObjectRow) {
	object.IsFirstVersion, object.ChangedUnixMs = row.IsFirstVersion, max(row.ChangedUnixMillis, row.PromotedUnixMillis)
	object.AbsentSinceUnixMs, object.HiddenUnixMs = row.AbsentSinceUnixMillis, row.HiddenUnixMillis
	if row.HasChanged() {
		object.ChangeId = row.ChangeID.String()
	}
}

// mergePages returns the first entries. A table whose page is full has no unread row among them.
func (l *versionListing) mergePages() *protocol.QueryResult {
	slices.SortFunc(l.entries, func(a, b versionEntry) int { return a.compare(b.versionPosition) })
	entries := slices.Compact(l.entries) // Both tables may have a common prefix.
	result, pageBytes := &protocol.QueryResult{IsTruncated: l.isTruncated}, 0
	var last versionEntry
	for index, entry := range entries {
		if l.end != nil && entry.compare(*l.end) > 0 {
			break
		}
		if last = entry; entry.object == nil {
			result.CommonPrefixes = append(result.CommonPrefixes, entry.name)
		} else {
			result.Objects = append(result.Objects, entry.object)
		}
		pageBytes += max(entry.object.SizeVT(), len(entry.name))
		if index+1 == getPageSize(l.query.Range.Limit) || pageBytes > maxTablePageBytes {
			result.IsTruncated, l.end = l.isTruncated || index+1 < len(entries), nil
			break
		}
	}
	if result.IsTruncated {
		result.NextStartAfter, result.NextStartAfterVersionId = l.formatNextMarkers(last)
	}
	return result
}

// formatNextMarkers continues after l.end if that is set, and otherwise after last, the last entry of the page.
func (l *versionListing) formatNextMarkers(last versionEntry) (startAfter, versionID string) {
	if l.end == nil && last.object != nil {
		return last.name, last.id.String()
	}
	if l.end == nil {
		return last.name, ""
	}
	switch findCommonPrefix(l.end.name, l.query.Range) {
	case "":
		return l.end.name, l.end.id.String()
	case last.name:
		return last.name, ""
	default:
		return protocol.FormatListCursor(l.end.name), l.end.id.String()
	}
}
