package metadata

import (
	"bytes"
	"iter"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
)

const (
	// maxTablePageBytes leaves room in a message for the framing of its entries.
	maxTablePageBytes = rpc.MaxMessageBytes / 2
	// maxAccessKeyPageBytes exceeds the largest access key. Every gateway downloads one page for each new key, and must
	// receive it within protocol.AccessKeyRefreshTimeout.
	maxAccessKeyPageBytes = 128 << 10
)

// listing adapts a table that is sorted by object key, here called name, to listPage.
type listing struct {
	query *protocol.ListObjects
	// makeStartKey returns the row key, which need not exist, at which a page starts that starts after name.
	makeStartKey func(name string) schema.Key
	// makePrefix returns the prefix of exactly the rows whose names start with namePrefix.
	makePrefix func(namePrefix string) schema.Key
	parseName  func(key []byte) string
	// addRow receives the rows of the page that belong to no common prefix. It must not read.
	addRow func(name string, key, value []byte)
}

// listPage walks one page, and sets CommonPrefixes and IsTruncated in result. A common prefix costs one seek, however
// many rows it stands for. If deleted keys end the page early, it sets NextStartAfter and returns the last one.
func (d *database) listPage(r *reader, result *protocol.QueryResult, l *listing) (lastDeletedKey []byte) {
	prefix := l.makePrefix(l.query.Prefix)
	bounds := keyRange{l.findStartKey(prefix), schema.MakePrefixEnd(prefix)}
	budget := keyBudget{remainingCount: d.maxPageKeyCount}
	r.visitKey = budget.visitKey
	defer func() { r.visitKey = nil }()
	if bytes.Compare(bounds.start, bounds.end) >= 0 || !r.setBounds(bounds.start, bounds.end) {
		return nil
	}
	r.iterator.ResetStats()
	if l.addEntries(r, result, bounds.start, &budget) == pebble.IterAtLimit {
		lastDeletedKey, bounds.end = budget.lastKey, append(bytes.Clone(budget.lastKey), 0)
		result.IsTruncated, result.NextStartAfter = true, l.parseName(lastDeletedKey)
		if findCommonPrefix(result.NextStartAfter, l.query) != "" {
			result.NextStartAfter = protocol.FormatListCursor(result.NextStartAfter)
		}
	}
	d.compactIfSparse(r, bounds)
	return lastDeletedKey
}

// findStartKey returns the lowest row key that the page may contain.
func (l *listing) findStartKey(prefix schema.Key) schema.Key {
	name, isCursor := protocol.ParseStartAfter(l.query.StartAfter)
	if name < l.query.Prefix {
		return prefix
	}
	if !isCursor && strings.HasPrefix(name, l.query.Prefix) {
		if commonPrefix := findCommonPrefix(name, l.query); commonPrefix != "" {
			return schema.MakePrefixEnd(l.makePrefix(commonPrefix))
		}
	}
	return l.makeStartKey(name)
}

// addEntries returns the state in which it has left the iterator.
func (l *listing) addEntries(
	r *reader, result *protocol.QueryResult, start schema.Key, budget *keyBudget,
) pebble.IterValidityState {
	validity := r.iterator.SeekGEWithLimit(start, budget.getLimit())
	for remaining := getPageSize(l.query.Limit); ; remaining-- {
		if r.slots.unreadable != nil {
			validity = l.skipUnreadableRows(r, validity, budget)
		}
		value := r.getValue(validity == pebble.IterValid)
		if result.IsTruncated = value != nil && remaining == 0; value == nil || result.IsTruncated {
			return validity
		}
		name := l.parseName(r.iterator.Key())
		if commonPrefix := findCommonPrefix(name, l.query); commonPrefix != "" {
			result.CommonPrefixes = append(result.CommonPrefixes, commonPrefix)
			validity = r.iterator.SeekGEWithLimit(schema.MakePrefixEnd(l.makePrefix(commonPrefix)), budget.getLimit())
		} else {
			l.addRow(name, r.iterator.Key(), value)
			validity = r.iterator.NextWithLimit(budget.getLimit())
		}
	}
}

// skipUnreadableRows passes the rows of other cells' slots, which end a page early as deleted keys do.
func (l *listing) skipUnreadableRows(
	r *reader, validity pebble.IterValidityState, budget *keyBudget,
) pebble.IterValidityState {
	for validity == pebble.IterValid && !r.slots.isReadable(l.query.Bucket, l.parseName(r.iterator.Key())) {
		if budget.remainingCount <= 0 {
			budget.lastKey = append(budget.lastKey[:0], r.iterator.Key()...)
			return pebble.IterAtLimit
		}
		validity = r.iterator.NextWithLimit(budget.getLimit())
	}
	return validity
}

// findCommonPrefix returns name up to and including the first delimiter after the query's prefix, or "".
func findCommonPrefix(name string, query *protocol.ListObjects) string {
	index := strings.Index(name[len(query.Prefix):], query.Delimiter)
	if query.Delimiter == "" || index < 0 {
		return ""
	}
	return name[:len(query.Prefix)+index+len(query.Delimiter)]
}

// scanTablePage yields the rows that page selects from a table keyed by name, or all rows if page is nil. It sets
// IsTruncated in result. maxPageBytes must be at least the size of the largest row.
func (r *reader) scanTablePage(
	table byte, page *protocol.Page, maxPageBytes int, result *protocol.QueryResult,
) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		pageBytes := 0
		startKey := schema.NewKey(table).AddString(page.GetStartAfter()).AddByte(0)
		for key, value := range r.ScanRange(startKey, schema.MakePrefixEnd(schema.NewKey(table))) {
			pageBytes += len(value)
			result.IsTruncated = page != nil && pageBytes > maxPageBytes
			if result.IsTruncated || !yield(key, value) {
				return
			}
		}
	}
}
