// Package pagemerge merges the pages that several cells return for one listing of objects, versions or uploads. Every
// key is in exactly one cell, but a common prefix can be in all.
package pagemerge

import (
	"cmp"
	"fmt"
	"math"
	"math/big"
	"slices"
	"sort"
	"strings"

	"github.com/zalvora/zalstore/internal/protocol"
)

// With these margins, about 1 page in 200 needs more of a cell than ComputeCellLimit has asked for, at 16 cells.
const (
	marginDeviations = 3.5
	marginEntries    = 4
)

// ComputeCellLimit returns how many entries a page of limit very probably needs at most from a cell that has the
// fraction share of all keys.
func ComputeCellLimit(limit int, share float64) int {
	mean := float64(limit) * share
	return min(limit, int(mean+marginDeviations*math.Sqrt(mean*(1-share)))+marginEntries)
}

// CountEntries returns the number of entries of page that count against its limit.
func CountEntries(page *protocol.QueryResult) int {
	return len(page.Objects) + len(page.Uploads) + len(page.CommonPrefixes)
}

// entry is a common prefix unless it has an object or an upload.
type entry struct {
	name   string
	object *protocol.Object
	upload *protocol.Upload
	// page is the one that lists the entry.
	page *protocol.QueryResult
}

func (e entry) isPrefix() bool {
	return e.object == nil && e.upload == nil
}

// MergePages returns the first limit entries of pages, as one cell with all their keys would for query. It ends early
// where a truncated page does, because that cell's following keys are unknown.
func MergePages(query *protocol.Query, pages []*protocol.QueryResult, limit int) *protocol.QueryResult {
	var entries []entry
	var shortest *protocol.QueryResult
	for _, page := range pages {
		entries = appendEntries(entries, page)
		if page.IsTruncated && (shortest == nil || compareEnds(page, shortest) < 0) {
			shortest = page
		}
	}
	// The stable sort keeps the order of one key's versions or uploads.
	slices.SortStableFunc(entries, func(left, right entry) int { return strings.Compare(left.name, right.name) })
	entries = slices.CompactFunc(entries, func(left, right entry) bool {
		return left.isPrefix() && left.name == right.name
	})
	count := min(len(entries), limit)
	if shortest != nil {
		endName := getEndName(shortest)
		count = sort.Search(count, func(index int) bool { return entries[index].name > endName })
	}
	merged := &protocol.QueryResult{IsTruncated: shortest != nil || count < len(entries)}
	for _, entry := range entries[:count] {
		switch {
		case entry.object != nil:
			merged.Objects = append(merged.Objects, entry.object)
		case entry.upload != nil:
			merged.Uploads = append(merged.Uploads, entry.upload)
		default:
			merged.CommonPrefixes = append(merged.CommonPrefixes, entry.name)
		}
	}
	switch {
	case !merged.IsTruncated:
	case count == 0:
		merged.NextStartAfter, merged.NextStartAfterVersionId = shortest.NextStartAfter, shortest.NextStartAfterVersionId
		merged.NextStartAfterUploadId = shortest.NextStartAfterUploadId
	case query.GetListVersions() != nil:
		// The deleted keys at which a page has ended may precede a version or a prefix of another cell, so the next page
		// starts after the last entry. That is the default for objects and uploads.
		merged.NextStartAfter, merged.NextStartAfterVersionId = entries[count-1].name, findVersionMarker(entries[count-1:])
	}
	return merged
}

func appendEntries(entries []entry, page *protocol.QueryResult) []entry {
	for _, object := range page.Objects {
		entries = append(entries, entry{name: object.Key, object: object, page: page})
	}
	for _, upload := range page.Uploads {
		entries = append(entries, entry{name: upload.Key, upload: upload, page: page})
	}
	for _, prefix := range page.CommonPrefixes {
		entries = append(entries, entry{name: prefix, page: page})
	}
	return entries
}

// getEndName returns the last name that a truncated page has read.
func getEndName(page *protocol.QueryResult) (name string) {
	if page.NextStartAfter != "" {
		name, _ = protocol.ParseStartAfter(page.NextStartAfter)
		return name
	}
	if count := len(page.Objects); count > 0 {
		name = page.Objects[count-1].Key
	}
	if count := len(page.Uploads); count > 0 {
		name = page.Uploads[count-1].Key
	}
	if count := len(page.CommonPrefixes); count > 0 {
		name = max(name, page.CommonPrefixes[count-1])
	}
	return name
}

// compareEnds orders truncated pages by how far they have read. A key's versions descend, and its uploads ascend.
func compareEnds(left, right *protocol.QueryResult) int {
	return cmp.Or(strings.Compare(getEndName(left), getEndName(right)),
		strings.Compare(right.NextStartAfterVersionId, left.NextStartAfterVersionId),
		cmp.Compare(left.NextStartAfterUploadId, right.NextStartAfterUploadId))
}

// findVersionMarker returns the version ID after which a listing continues that ends with the first of entries. The
// marker is numeric, so it stays valid when a null version is deleted.
func findVersionMarker(entries []entry) string {
	last, marker := entries[0], new(big.Int)
	switch {
	case last.isPrefix():
		return ""
	case last.object.VersionId != protocol.NullVersionID:
		return last.object.VersionId
	case len(entries) > 1 && entries[1].name == last.name:
		marker.SetString(entries[1].object.GetVersionId(), 16)
		marker.Add(marker, big.NewInt(1))
	case last.page.IsTruncated && getEndName(last.page) == last.name:
		return last.page.NextStartAfterVersionId
	}
	return fmt.Sprintf("%0*x", protocol.VersionIDLength, marker) // 0 follows all versions of the key.
}
