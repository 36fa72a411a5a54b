package metadata

import (
	"cmp"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/zalvora/zalstore/internal/metadata/state"
	"github.com/zalvora/zalstore/internal/protocol"
)

// listEntry is a key, with the ID of one of its uploads, or a common prefix.
type listEntry struct {
	name           string
	uploadID       uint64
	isCommonPrefix bool
}

func compareListEntries(a, b listEntry) int {
	return cmp.Or(cmp.Compare(a.name, b.name), cmp.Compare(a.uploadID, b.uploadID))
}

func newNameGenerator(minLength, maxLength int, extraSymbols ...string) *rapid.Generator[string] {
	symbols := rapid.SampledFrom(append([]string{"a", "/", "\x00", "0", "é", "\U0010ffff"}, extraSymbols...))
	return rapid.Map(rapid.SliceOfN(symbols, minLength, maxLength), func(parts []string) string {
		return strings.Join(parts, "")
	})
}

func computeListing(rows []listEntry, query *protocol.ListObjects) []listEntry {
	var entries []listEntry
	for _, entry := range rows {
		suffix, hasPrefix := strings.CutPrefix(entry.name, query.Prefix)
		if directory, _, hasDelimiter := strings.Cut(suffix, query.Delimiter); hasDelimiter && query.Delimiter != "" {
			entry = listEntry{name: query.Prefix + directory + query.Delimiter, isCommonPrefix: true}
		}
		if hasPrefix && entry.name > query.StartAfter {
			entries = append(entries, entry)
		}
	}
	slices.SortFunc(entries, compareListEntries)
	return slices.Compact(entries)
}

// readAllPages starts each page after the last entry of the previous one.
func (f *fixture) readAllPages(
	query *protocol.ListObjects, wrap func(*protocol.ListObjects, uint64) *protocol.Query,
) (entries []listEntry) {
	query = query.CloneVT()
	wasShort := false
	for last := (listEntry{}); ; query.StartAfter = last.name {
		result, err := f.Query(wrap(query, last.uploadID))
		require.NoError(f.t, err)
		var page []listEntry
		for _, object := range result.Objects {
			page = append(page, listEntry{name: object.Key})
		}
		for _, upload := range result.Uploads {
			page = append(page, listEntry{name: upload.Key, uploadID: upload.UploadId})
		}
		require.True(f.t, slices.IsSortedFunc(page, compareListEntries) && slices.IsSorted(result.CommonPrefixes))
		for _, prefix := range result.CommonPrefixes {
			page = append(page, listEntry{name: prefix, isCommonPrefix: true})
		}
		require.True(f.t, len(page) > 0 || entries == nil || wasShort, "an empty page follows a full one")
		slices.SortFunc(page, compareListEntries)
		if entries = append(entries, page...); !result.IsTruncated {
			return entries
		}
		if wasShort = result.NextStartAfter != ""; wasShort {
			require.LessOrEqual(f.t, len(page), int(query.Limit))
			last = listEntry{name: result.NextStartAfter, uploadID: result.NextStartAfterUploadId}
			continue
		}
		require.Len(f.t, page, int(query.Limit))
		last = page[len(page)-1]
	}
}

func TestPagesEqualSortedModel(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		f := newFixture(t, testLimits)
		// Buckets with adjacent names must not show through.
		for _, name := range []string{"photo", testBucket + "-a"} {
			f.mutate(&protocol.Mutation{
				Operation: &protocol.Mutation_CreateBucket{CreateBucket: &protocol.CreateBucket{Bucket: name}},
			})
			put := newPutEmpty("s\x00a")
			put.GetPutEmptyObject().Bucket = name
			f.mustSucceed(f.mutate(put))
		}
		f.current.Load().maxPageKeyCount = rapid.SampledFrom([]int{1, 3, maxPageKeyCount}).Draw(t, "maxPageKeyCount")
		for _, key := range rapid.SliceOfN(newNameGenerator(1, 4), 0, 40).Draw(t, "deletedKeys") {
			f.mustSucceed(f.mutate(newPutEmpty(key)))
			f.mustSucceed(f.mutate(newDelete(key)))
			uploadID := f.mustSucceed(f.mutate(newCreateUpload(key, true))).UploadId
			abort := &protocol.AbortUpload{Upload: &protocol.UploadReference{Bucket: testBucket, Key: key, UploadId: uploadID}}
			f.mustSucceed(f.mutate(&protocol.Mutation{Operation: &protocol.Mutation_AbortUpload{AbortUpload: abort}}))
		}
		var objects, uploads []listEntry
		for _, key := range rapid.SliceOfN(newNameGenerator(1, 4), 10, 40).Draw(t, "keys") {
			f.mustSucceed(f.mutate(newPutEmpty(key)))
			uploadID := f.mustSucceed(f.mutate(newCreateUpload(key, true))).UploadId
			objects = append(objects, listEntry{name: key})
			uploads = append(uploads, listEntry{name: key, uploadID: uploadID})
		}
		if rapid.Bool().Draw(t, "flushes") {
			require.NoError(t, f.Flush())
		}
		for range 30 {
			query := &protocol.ListObjects{
				Bucket:     testBucket,
				Prefix:     newNameGenerator(0, 2, "\xff", "\xc3").Draw(t, "prefix"),
				Delimiter:  newNameGenerator(0, 2, "\xc3").Draw(t, "delimiter"),
				StartAfter: newNameGenerator(0, 3, "\xff").Draw(t, "startAfter"),
				Limit:      rapid.Uint32Range(1, 5).Draw(t, "limit"),
			}
			require.Equal(t, computeListing(objects, query),
				f.readAllPages(query, func(page *protocol.ListObjects, _ uint64) *protocol.Query {
					return wrapListObjects(page)
				}))
			require.Equal(t, computeListing(uploads, query),
				f.readAllPages(query, func(page *protocol.ListObjects, uploadID uint64) *protocol.Query {
					return &protocol.Query{Operation: &protocol.Query_ListUploads{
						ListUploads: &protocol.ListUploads{Range: page, StartAfterUploadId: uploadID},
					}}
				}))
		}
	})
}

func TestSimilarKeysAreDistinct(t *testing.T) {
	keys := []string{"a", "a/", "a/b", "a//b", "/a", "../a", "a+b", "a b", "a%20b", "\u00e9", "e\u0301",
		strings.Repeat("k", protocol.MaxKeyBytes)}
	f := newFixture(t, testLimits)
	versions := map[string]uint64{}
	for _, key := range keys {
		versions[key] = uint64(f.putObject(key).TransactionId)
	}
	result, err := f.Query(wrapListObjects(&protocol.ListObjects{Bucket: testBucket}))
	require.NoError(t, err)
	require.Len(t, result.Objects, len(keys))
	for _, object := range result.Objects {
		require.Equal(t, versions[object.Key], object.Version)
		require.Equal(t, object.Version, f.getVersion(object.Key))
		f.mustSucceed(f.mutate(newDelete(object.Key)))
	}
}

// countListSteps returns the number of rows and tombstones over which a page steps.
func (f *fixture) countListSteps(query *protocol.ListObjects) int {
	stepCount, err := readStore(f.Store, func(d *database, r *reader) (int, error) {
		_, err := d.queryObjects(r, query)
		return r.iterator.Stats().ForwardStepCount[pebble.InternalIterCall], err
	})
	require.NoError(f.t, err)
	return stepCount
}

func TestListSeeksOverCommonPrefixes(t *testing.T) {
	f := newFixture(t, state.DefaultLimits)
	f.mutateAll(append(makeKeys("a/", 1000), makeKeys("b/", 1000)...), newPutEmpty)
	require.Less(t, f.countListSteps(&protocol.ListObjects{Bucket: testBucket, Delimiter: "/"}), 10)
}

func TestListRemovesTombstonesThatItWalks(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixtureAtVersion(t, state.DefaultLimits, protocol.ClusterVersion0)
		f.cacheBytes = DefaultCacheBytes // A large memtable keeps the tombstones.
		f.restart()
		keys := makeKeys("deleted/", 4*maxSkippedEntries)
		f.mutateAll(append(keys, "kept"), newPutEmpty)
		f.mutateAll(keys, newDelete)
		synctest.Wait()

		query := &protocol.ListObjects{Bucket: testBucket}
		require.GreaterOrEqual(t, f.countListSteps(query), len(keys))
		synctest.Wait()
		require.Less(t, f.countListSteps(query), 10)
	})
}

func TestPageOverDeletedKeysEndsEarly(t *testing.T) {
	t.Parallel()
	f := newFixtureAtVersion(t, state.DefaultLimits, protocol.ClusterVersion1)
	f.cacheBytes = DefaultCacheBytes // A large memtable keeps the tombstones.
	f.restart()
	keys := makeKeys("queue/", 2*maxPageKeyCount)
	f.mutateAll(append(keys, "queue/kept"), newPutEmpty)
	f.mutateAll(keys, newDelete)

	query := &protocol.ListObjects{Bucket: testBucket, Delimiter: "/", Limit: 1}
	result, err := f.Query(wrapListObjects(query))
	require.NoError(t, err)
	require.True(t, result.IsTruncated)
	require.Empty(t, result.CommonPrefixes)
	slices.Sort(keys)
	require.Equal(t, protocol.FormatListCursor(keys[maxPageKeyCount-1]), result.NextStartAfter)
	query.StartAfter = result.NextStartAfter
	require.Equal(t, []listEntry{{name: "queue/", isCommonPrefix: true}},
		f.readAllPages(query, func(page *protocol.ListObjects, _ uint64) *protocol.Query { return wrapListObjects(page) }))
}
