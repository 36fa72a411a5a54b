package metadata

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/zalvora/zalstore/internal/metadata/state"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
)

func (f *fixture) listVersionPage(query *protocol.ListVersions) *protocol.QueryResult {
	result, err := f.Query(&protocol.Query{Operation: &protocol.Query_ListVersions{ListVersions: query}})
	require.NoError(f.t, err)
	return result
}

// versionPages holds the pages of a listing, with each version as its key and version ID.
type versionPages struct {
	versions       [][2]string
	commonPrefixes []string
}

// readVersionPages calls visit between the pages.
func (f *fixture) readVersionPages(
	query *protocol.ListVersions, visit func(*protocol.QueryResult),
) (pages versionPages) {
	for query = query.CloneVT(); ; {
		result := f.listVersionPage(query)
		require.LessOrEqual(f.t, len(result.Objects)+len(result.CommonPrefixes), getPageSize(query.Range.Limit))
		for _, object := range result.Objects {
			pages.versions = append(pages.versions, [2]string{object.Key, object.VersionId})
		}
		pages.commonPrefixes = append(pages.commonPrefixes, result.CommonPrefixes...)
		if visit(result); !result.IsTruncated {
			return pages
		}
		previous := query.CloneVT()
		query.Range.StartAfter, query.StartAfterVersionId = result.NextStartAfter, result.NextStartAfterVersionId
		require.False(f.t, previous.EqualVT(query), "page %v makes no progress", query)
	}
}

// writeRandomVersions returns the version IDs of each key, newest first. It also leaves deleted rows in both tables.
func writeRandomVersions(t *rapid.T, f *fixture) map[string][]string {
	f.current.Load().maxPageKeyCount = rapid.SampledFrom([]int{1, 3, maxPageKeyCount}).Draw(t, "maxPageKeyCount")
	versionIDs := map[string][]string{}
	keys := rapid.SampledFrom(rapid.SliceOfN(newNameGenerator(1, 4), 4, 20).Draw(t, "keys"))
	enabled, suspended := protocol.Versioning_VERSIONING_ENABLED, protocol.Versioning_VERSIONING_SUSPENDED
	for _, nextVersioning := range []protocol.Versioning{enabled, suspended, enabled, enabled} {
		for _, key := range rapid.SliceOfN(keys, 3, 30).Draw(t, "writtenKeys") {
			mutation := newPutEmpty(key)
			if f.HasVersioning(testBucket) && drawRarely(t, "addsMarker") {
				mutation = newDelete(key)
			}
			id := f.mustSucceed(f.mutate(mutation)).VersionId
			if id == "" {
				id = protocol.NullVersionID
			}
			ids := slices.Insert(slices.DeleteFunc(versionIDs[key], func(old string) bool { return old == id }), 0, id)
			if rapid.Bool().Draw(t, "deletesVersion") {
				index := rapid.IntRange(0, len(ids)-1).Draw(t, "deletedIndex")
				f.mustSucceed(f.mutate(newDeleteVersion(key, ids[index])))
				ids = slices.Delete(ids, index, index+1)
			}
			versionIDs[key] = ids
		}
		f.mustSucceed(f.mutate(newSetVersioning(nextVersioning)))
		if drawRarely(t, "flushes") {
			require.NoError(t, f.Flush())
		}
	}
	return versionIDs
}

func computeVersionPages(versionIDs map[string][]string, query *protocol.ListObjects) (pages versionPages) {
	var rows []listEntry
	for key := range versionIDs {
		if len(versionIDs[key]) > 0 {
			rows = append(rows, listEntry{name: key})
		}
	}
	for _, entry := range computeListing(rows, query) {
		if entry.isCommonPrefix {
			pages.commonPrefixes = append(pages.commonPrefixes, entry.name)
			continue
		}
		for _, id := range versionIDs[entry.name] {
			pages.versions = append(pages.versions, [2]string{entry.name, id})
		}
	}
	return pages
}

func TestVersionPagesEqualSortedModel(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		f := newFixture(t, testLimits)
		versionIDs := writeRandomVersions(t, f)
		for range 30 {
			query := &protocol.ListObjects{
				Bucket:     testBucket,
				Prefix:     newNameGenerator(0, 1, "\xff", "\xc3").Draw(t, "prefix"),
				Delimiter:  newNameGenerator(0, 2, "\xc3").Draw(t, "delimiter"),
				StartAfter: newNameGenerator(0, 2, "\xff").Draw(t, "startAfter"),
				Limit:      rapid.Uint32Range(1, 5).Draw(t, "limit"),
			}
			usesLastEntry := query.Delimiter == "" && rapid.Bool().Draw(t, "usesLastEntry")
			actual := f.readVersionPages(&protocol.ListVersions{Range: query}, func(page *protocol.QueryResult) {
				if usesLastEntry && len(page.Objects) > 0 {
					last := page.Objects[len(page.Objects)-1]
					page.NextStartAfter, page.NextStartAfterVersionId = last.Key, last.VersionId
				}
			})
			require.Equal(t, computeVersionPages(versionIDs, query), actual)
		}
	})
}

// TestVersionListingMissesNoMovedRow promotes and supersedes versions between the pages.
func TestVersionListingMissesNoMovedRow(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := newFixture(t, testLimits)
		versionIDs := writeRandomVersions(t, f)
		query := &protocol.ListObjects{Bucket: testBucket, Limit: rapid.Uint32Range(1, 5).Draw(t, "limit")}
		actual := f.readVersionPages(&protocol.ListVersions{Range: query}, func(page *protocol.QueryResult) {
			for _, object := range page.Objects {
				if drawRarely(t, "overwrites") {
					f.putObject(object.Key)
				} else {
					f.mustSucceed(f.mutate(newDeleteVersion(object.Key, object.VersionId)))
				}
			}
		})
		require.Equal(t, computeVersionPages(versionIDs, query), actual)
	})
}

func TestVersionPageEndsAmongDeletedVersions(t *testing.T) {
	f := newFixture(t, state.DefaultLimits)
	f.current.Load().maxPageKeyCount = 10
	f.mustSucceed(f.mutate(newSetVersioning(protocol.Versioning_VERSIONING_ENABLED)))
	oldestID := f.mutate(newDelete("a")).VersionId
	for range 100 {
		f.mustSucceed(f.mutate(newDeleteVersion("a", f.mutate(newDelete("a")).VersionId)))
	}
	pageCount, query := 0, &protocol.ListVersions{Range: &protocol.ListObjects{Bucket: testBucket}}
	pages := f.readVersionPages(query, func(*protocol.QueryResult) { pageCount++ })
	require.Equal(t, [][2]string{{"a", oldestID}}, pages.versions)
	require.GreaterOrEqual(t, pageCount, 10)
}

func TestVersionPageWithTagsFitsInMessage(t *testing.T) {
	f := newFixture(t, state.DefaultLimits)
	tags := &protocol.Header{Name: protocol.TagsHeader, Value: strings.Repeat("t", protocol.MaxHeaderBytes-100)}
	f.mutateAll(makeKeys(strings.Repeat("k", 1000), protocol.MaxListEntries), func(key string) *protocol.Mutation {
		put := newPutEmpty(key)
		put.GetPutEmptyObject().Headers = []*protocol.Header{{Name: "expires", Value: "0"}, tags}
		return put
	})
	query := &protocol.ListVersions{Range: &protocol.ListObjects{Bucket: testBucket}, IncludeTags: true}
	pages := f.readVersionPages(query, func(page *protocol.QueryResult) {
		require.Less(t, page.SizeVT(), rpc.MaxMessageBytes)
		require.Equal(t, tags.Value, getTags(page.Objects[0]))
	})
	require.Len(t, pages.versions, protocol.MaxListEntries)
}
