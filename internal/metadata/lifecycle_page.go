package metadata

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/zalvora/zalstore/internal/metadata/lifecycle"
	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
)

// maxPageExpiryCount ends a page early, so that a scan which finds much does not hold up the others.
const maxPageExpiryCount = 1024

// LifecyclePage is the result of one step of a LifecycleScan.
type LifecyclePage struct {
	// Expiries must be logged in this order, in which a delete marker follows the versions that it hides.
	Expiries []*protocol.ExpireByRule
	// ExtraCosts has the expiries that release more names than 3 replicas, and the schema.ChunkRow.ComputeReleaseCost
	// of each minus 1.
	ExtraCosts map[*protocol.ExpireByRule]int
	// Transitions takes the place of Expiries in a scan that converts.
	Transitions []DueTransition
	// RowCount is the number of rows that were read.
	RowCount int
	// NextCursor is nil at the end of a cycle.
	NextCursor []byte
}

// ReadLifecyclePage finds what is due at confirmedUnixMillis among the rows that follow the cursor of scan.
// It updates scan, so that the next page does not read the earlier versions of its first key again.
func (s *Store) ReadLifecyclePage(scan *LifecycleScan, confirmedUnixMillis int64) (LifecyclePage, error) {
	return readStore(s, func(d *database, r *reader) (LifecyclePage, error) {
		b := lifecyclePageBuilder{database: d, reader: r, scan: scan, clock: lifecycle.Clock{
			ConfirmedUnixMillis: confirmedUnixMillis, EarliestUnixMillis: s.getStateRow().EarliestUnixMs,
		}}
		r.slots = r.readSlotFilter()
		b.namesKeptVersions = s.GetClusterVersion() >= protocol.ClusterVersion2
		b.hasSuspendedRemovals = schema.GetBucket(r, scan.Bucket).GetDescription().GetLock().GetIsSuspended()
		if scan.ID.GetTable() == schema.TableUploadListing {
			b.readUploads()
		} else {
			b.visitRows(b.visitVersion)
			b.finishPage()
		}
		return b.page, nil
	})
}

type lifecyclePageBuilder struct {
	database *database
	reader   *reader
	scan     *LifecycleScan
	clock    lifecycle.Clock
	page     LifecyclePage
	// namesKeptVersions allows protocol.ExpireByRule.KeptVersionIds.
	namesKeptVersions bool
	// hasSuspendedRemovals means that Apply would refuse the expiry of a noncurrent object (R34).
	hasSuspendedRemovals bool
	keyProgress
}

// keyProgress describes the versions of one object key that a scan has passed. They may have changed since, which is
// safe because Apply evaluates each rule again.
type keyProgress struct {
	// key is the object key of the last row. newerIDs holds its first protocol.MaxKeptNoncurrentCount noncurrent
	// versions that are not due, and markerCount counts its delete markers.
	key         string
	newerIDs    []schema.VersionID
	markerCount int
	// markerExpiry removes the current delete marker of key. It is set while every older version has been due too.
	markerExpiry *protocol.ExpireByRule
}

// visitRows passes the rows of the page to visit, until that returns false. Deleted rows count towards the page's size.
func (b *lifecyclePageBuilder) visitRows(visit func(key, value []byte) bool) {
	r, bounds := b.reader, keyRange{b.scan.rowPrefix, schema.MakePrefixEnd(b.scan.rowPrefix)}
	if cursor := b.scan.Progress.Cursor; bytes.HasPrefix(cursor, b.scan.rowPrefix) {
		bounds.start = cursor
		b.resumeKey(cursor)
	}
	budget := keyBudget{remainingCount: b.database.maxPageKeyCount + 1} // The last key begins the next page.
	r.visitKey = budget.visitKey
	defer func() { r.visitKey = nil }()
	if !r.setBounds(bounds.start, bounds.end) {
		return
	}
	validity := r.iterator.SeekGEWithLimit(bounds.start, budget.getLimit())
	for hasRoom := true; validity != pebble.IterExhausted && r.err == nil; {
		nextKey := budget.lastKey
		if validity == pebble.IterValid {
			nextKey = r.iterator.Key()
		}
		if (!hasRoom || budget.lastKey != nil) && bytes.Compare(nextKey, bounds.start) > 0 {
			b.page.NextCursor = bytes.Clone(nextKey)
			bounds.end = b.page.NextCursor
			break
		}
		if validity == pebble.IterValid {
			b.page.RowCount++
			hasRoom = visit(nextKey, r.getValue(true))
		}
		validity = r.iterator.NextWithLimit(budget.getLimit())
	}
	r.recordStorageError(r.iterator.Error())
	b.database.compactIfSparse(r, bounds)
}

// resumeKey accounts for the versions that precede cursor.
func (b *lifecyclePageBuilder) resumeKey(cursor []byte) {
	if cursor[0] != schema.TableVersion {
		return
	}
	if bytes.Equal(cursor, b.scan.unfinishedCursor) {
		b.keyProgress, b.scan.unfinishedKey, b.scan.unfinishedCursor = b.scan.unfinishedKey, keyProgress{}, nil
		return
	}
	bucket, key, id := schema.ParseVersionKey(cursor)
	versions := schema.ReadKeyVersions(b.reader, bucket, key)
	b.key = key
	rowKey, value := schema.FindFirstRow(b.reader, cursor, schema.MakePrefixEnd(schema.MakeKeyVersionsPrefix(bucket, key)))
	for version := schema.DecodeObject(b.reader, rowKey, value); version.Newer.IsSet && !b.hasAllNewerIDs(); {
		b.page.RowCount++
		if version = versions.FollowLink(version.Newer); !version.IsLatest() {
			b.countVersion(&version)
		}
	}
	slices.Reverse(b.newerIDs)
	if marker := versions.GetIndex().LatestMarker; marker != nil && marker.Compare(id) > 0 && len(b.newerIDs) == 0 {
		rowKey := schema.MakeVersionKey(bucket, key, *marker)
		b.visitVersion(rowKey, b.reader.Get(rowKey))
	}
}

func (b *lifecyclePageBuilder) visitVersion(rowKey, value []byte) (hasRoom bool) {
	var key string
	if rowKey[0] == schema.TableVersion {
		_, key, _ = schema.ParseVersionKey(rowKey)
	} else {
		key = string(rowKey[len(b.scan.Bucket)+2:])
	}
	if key != b.key {
		b.finishKey()
		b.key = key
	}
	version := schema.DecodeObject(b.reader, rowKey, value)
	subject := lifecycle.DescribeVersion(key, &version)
	subject.NewerCount = uint32(len(b.newerIDs))
	if b.scan.ID.IsTransition() {
		if !version.IsStriped() && b.scan.rules.IsTransitionDue(&subject, b.clock) {
			b.addTransition(schema.DecodeOwner(b.reader, rowKey, value), &version)
		}
		b.countVersion(&version)
		return len(b.page.Transitions) < maxPageExpiryCount
	}
	var expiry *protocol.ExpireByRule
	if !b.hasSuspendedRemovals || version.IsLatest() || version.IsDeleteMarker {
		expiry = b.findExpiry(&subject)
	}
	if expiry == nil || version.IsDeleteMarker {
		b.countVersion(&version)
	}
	if expiry == nil {
		b.markerExpiry = nil
		return true
	}
	if expiry.Version = version.GetVersion(); !version.IsCurrentObject() {
		expiry.VersionId = version.FormatVersionID()
	}
	if expiry.Action == protocol.LifecycleAction_EXPIRE_DELETE_MARKER {
		b.markerExpiry = expiry
	} else {
		b.page.Expiries = append(b.page.Expiries, expiry)
		b.recordExtraCost(expiry, &version)
	}
	return len(b.page.Expiries) < maxPageExpiryCount
}

// recordExtraCost skips an expiry that only hides version behind a delete marker.
func (b *lifecyclePageBuilder) recordExtraCost(expiry *protocol.ExpireByRule, version *schema.ObjectRow) {
	if !version.Chunk.IsStripe() || version.IsCurrentObject() && !version.IsNullVersion() {
		return
	}
	if b.page.ExtraCosts == nil {
		b.page.ExtraCosts = map[*protocol.ExpireByRule]int{}
	}
	b.page.ExtraCosts[expiry] = version.Chunk.ComputeReleaseCost() - 1
}

func (b *lifecyclePageBuilder) hasAllNewerIDs() bool {
	return len(b.newerIDs) == protocol.MaxKeptNoncurrentCount
}

func (b *lifecyclePageBuilder) countVersion(version *schema.ObjectRow) {
	if version.IsDeleteMarker {
		b.markerCount++
	} else if !b.hasAllNewerIDs() {
		b.newerIDs = append(b.newerIDs, version.GetVersionID())
	}
}

// finishPage leaves the last key to the next page if its versions continue there.
func (b *lifecyclePageBuilder) finishPage() {
	b.scan.unfinishedKey, b.scan.unfinishedCursor = keyProgress{}, nil
	cursor := b.page.NextCursor
	if b.reader.err == nil && bytes.HasPrefix(cursor, schema.MakeKeyVersionsPrefix(b.scan.Bucket, b.key)) {
		b.scan.unfinishedKey, b.scan.unfinishedCursor = b.keyProgress, cursor
	} else {
		b.finishKey()
	}
}

func (b *lifecyclePageBuilder) finishKey() {
	if b.markerExpiry != nil {
		b.page.Expiries = append(b.page.Expiries, b.markerExpiry)
	}
	b.newerIDs, b.markerCount, b.markerExpiry = b.newerIDs[:0], 0, nil
}

func (b *lifecyclePageBuilder) readUploads() {
	var uploadIDs []uint64
	b.visitRows(func(key, _ []byte) bool {
		uploadIDs = append(uploadIDs, schema.ParseLastUint64(key))
		return len(uploadIDs) < maxPageExpiryCount
	})
	for _, id := range uploadIDs {
		upload := schema.GetUpload(b.reader, id)
		if upload == nil {
			continue
		}
		if expiry := b.findExpiry(new(lifecycle.DescribeUpload(upload.Description))); expiry != nil {
			expiry.Version = id
			b.page.Expiries = append(b.page.Expiries, expiry)
		}
	}
}

// findExpiry returns a command without its version, or nil if no rule is due.
func (b *lifecyclePageBuilder) findExpiry(subject *lifecycle.Subject) *protocol.ExpireByRule {
	ruleIndex, isDue := b.scan.rules.FindDueRule(subject, b.clock)
	if !isDue || !b.reader.slots.isReadable(b.scan.Bucket, subject.Key) {
		return nil
	}
	expiry := &protocol.ExpireByRule{
		Bucket: b.scan.Bucket, Revision: b.scan.Lifecycle.Revision, RuleIndex: ruleIndex, Action: subject.Action,
		Key: subject.Key, ConfirmedUnixMs: b.clock.ConfirmedUnixMillis,
	}
	// Without the names, Apply reads every delete marker between the version and the kept ones.
	keptCount := int(b.scan.Lifecycle.Rules[ruleIndex].KeptNoncurrentCount)
	if b.namesKeptVersions && subject.Action == protocol.LifecycleAction_EXPIRE_NONCURRENT && b.markerCount > keptCount {
		for _, id := range b.newerIDs[:keptCount] {
			expiry.KeptVersionIds = append(expiry.KeptVersionIds, id.String())
		}
	}
	return expiry
}
