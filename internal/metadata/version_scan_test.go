package metadata

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/metadata/state"
	"github.com/zalvora/zalstore/internal/placement"
	"github.com/zalvora/zalstore/internal/protocol"
)

// putEachKey applies one entry with a put for each element of keys, and returns the version IDs.
func (f *fixture) putEachKey(keys []string) (versionIDs []string) {
	var commands []*protocol.Command
	for _, key := range keys {
		prepare := f.newPrepare(key)
		commands = append(commands, wrapPrepare(prepare), wrapCommit(f.newCommit(prepare)))
		versionIDs = append(versionIDs, schema.VersionID{TransactionID: prepare.TransactionId}.String())
	}
	f.applyEntries(f.appendEntry(commands...))
	return versionIDs
}

func (f *fixture) listFirstVersions() []*protocol.Object {
	query := &protocol.ListVersions{Range: &protocol.ListObjects{Bucket: testBucket}}
	return f.mustQuery(&protocol.Query{Operation: &protocol.Query_ListVersions{ListVersions: query}}).Objects
}

// changeRandomVersions applies commands that move rows between the tables of versions in both directions.
func changeRandomVersions(t *rapid.T, f *fixture, maxCount int) {
	for range rapid.IntRange(0, maxCount).Draw(t, "count") {
		key := rapid.SampledFrom([]string{"\x00", "a", "a\x00", "a\x00\x00", "a\x01"}).Draw(t, "key")
		switch action, versions := rapid.IntRange(0, 7).Draw(t, "action"), f.listFirstVersions(); {
		case action == 0:
			f.mustSucceed(f.mutate(newSetVersioning(protocol.Versioning(rapid.IntRange(1, 2).Draw(t, "versioning")))))
		case action == 1:
			f.mustSucceed(f.mutate(newPutEmpty(key)))
		case action == 2:
			f.mustSucceed(f.mutate(newDelete(key)))
		case action <= 4 && len(versions) > 0:
			version := rapid.SampledFrom(versions).Draw(t, "version")
			f.mustSucceed(f.mutate(newDeleteVersion(version.Key, version.VersionId)))
		default:
			f.putObject(key)
		}
	}
}

// checkVersionPaging changes the versions between the calls of readNext, which returns the Object.version of the next
// row or 0 for a delete marker.
func checkVersionPaging(t *rapid.T, readNext func(*fixture) (version uint64, isFound bool)) {
	f := newFixture(t, state.DefaultLimits)
	changeRandomVersions(t, f, 40)
	visitCounts, rowCount, initial := map[uint64]int{}, 0, f.listFirstVersions()
	for version, isFound := readNext(f); isFound; version, isFound = readNext(f) {
		visitCounts[version]++
		rowCount++
		require.Less(t, rowCount, 500, "the cursor does not advance")
		changeRandomVersions(t, f, 2)
	}
	for _, final := range f.listFirstVersions() {
		isSame := func(object *protocol.Object) bool { return object.Version == final.Version }
		if slices.ContainsFunc(initial, isSame) && !final.IsDeleteMarker {
			require.Equal(t, 1, visitCounts[final.Version], "visits of %v", final)
		}
	}
}

func TestScanSeesEachVersionOnceWhileRowsMove(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		bounds := keyRange{start: schema.Key{}}
		checkVersionPaging(t, func(f *fixture) (version uint64, isFound bool) {
			if bounds.start == nil {
				return 0, false
			}
			_, err := readStore(f.Store, func(_ *database, r *reader) (struct{}, error) {
				var nextStart schema.Key
				for key, value := range r.scanOwnerRows(bounds) {
					if isFound {
						nextStart = schema.MakeRowPosition(r, key, value)
						break
					}
					isFound = true
				}
				// The position must also work as the end of a job.
				for key, value := range r.scanOwnerRows(keyRange{bounds.start, nextStart}) {
					require.Zero(t, version)
					row := schema.DecodeObject(r, key, value)
					version = row.GetVersion()
				}
				bounds.start = nextStart
				return struct{}{}, nil
			})
			require.NoError(t, err)
			return version, isFound
		})
	})
}

func TestInventoryListsEachVersionOnceWhileRowsMove(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		request := &protocol.ListInventoryRequest{Bucket: testBucket}
		checkVersionPaging(t, func(f *fixture) (version uint64, isFound bool) {
			page, err := f.ListInventory(request)
			require.NoError(t, err)
			if len(page.Entries) == 0 {
				return 0, false
			}
			request.StartAfter = page.Entries[0].Owner
			return page.Entries[0].Object.GetVersion(), true
		})
	})
}

func TestPagesEndAmongTheVersionsOfOneKey(t *testing.T) {
	t.Parallel()
	const versionCount = scanPageRows * 5 / 2
	f := newFixture(t, state.DefaultLimits)
	f.mustSucceed(f.mutate(newSetVersioning(protocol.Versioning_VERSIONING_ENABLED)))
	keys := slices.Repeat([]string{"photo"}, versionCount)
	expected := f.putEachKey(keys)
	slices.Reverse(expected)
	f.mutateAll(keys, newDelete)

	var actual []string
	selectedCount, maxPageCount := 0, 0
	require.NoError(t, f.NewScanner().RunCycle(t.Context(), ScanJob{
		Select: func(placement.ChunkVolumes) bool {
			selectedCount++
			maxPageCount = max(maxPageCount, selectedCount-len(actual))
			return true
		},
		Visit: func(owner *protocol.Owner, _ *protocol.Chunk) error {
			actual = append(actual, owner.VersionId)
			return nil
		},
	}))
	require.True(t, slices.Equal(expected, actual), "%d of %d versions were visited", len(actual), len(expected))
	require.Equal(t, scanPageRows, maxPageCount)

	f.mutateAll(keys, newDelete)
	page, err := f.ListInventory(&protocol.ListInventoryRequest{Bucket: testBucket})
	require.NoError(t, err)
	require.True(t, page.IsTruncated)
	require.Nil(t, page.Entries[len(page.Entries)-1].Object, "the page ends among the delete markers")
}

func TestScanContinuesPastDeletedRowsOfEitherTable(t *testing.T) {
	const deletedCount = 3 * maxDeletedLookahead
	f := newFixture(t, state.DefaultLimits)
	deletedKeys := makeKeys("b", deletedCount)
	f.putEachKey(deletedKeys)
	f.mutateAll(deletedKeys, newDelete)
	f.mustSucceed(f.mutate(newSetVersioning(protocol.Versioning_VERSIONING_ENABLED)))
	keys := []string{"a", deletedKeys[maxDeletedLookahead-1], deletedKeys[deletedCount/2], "c", "d"}
	expected := f.putEachKey(keys)
	deletedIDs := f.putEachKey(slices.Repeat([]string{"c"}, deletedCount))
	expected = append(expected, f.putEachKey(keys)...)
	f.mutateAll(keys[1:3], newDelete)
	f.mutateAll(deletedIDs, func(id string) *protocol.Mutation { return newDeleteVersion("c", id) })

	isVisited := map[string]bool{}
	selectAll := func(protocol.VolumeID) bool { return true }
	require.NoError(t, f.scanChunks(t.Context(), selectAll, func(owner *protocol.Owner, _ *protocol.Chunk) error {
		isVisited[owner.VersionId] = true
		return nil
	}))
	require.Equal(t, expected, slices.Sorted(maps.Keys(isVisited)))
}
