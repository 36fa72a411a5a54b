package metadata

import (
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/metadata/state"
	"github.com/zalvora/zalstore/internal/protocol"
)

// measureAllocatedBytes counts the allocations of the whole process, so its caller must not be a parallel test.
func measureAllocatedBytes(work func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	work()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

func newCreateBucket(name string) *protocol.Mutation {
	creation := &protocol.CreateBucket{Bucket: name}
	return &protocol.Mutation{Operation: &protocol.Mutation_CreateBucket{CreateBucket: creation}}
}

func newEnableVersioning(bucketName string) *protocol.Mutation {
	mutation := newSetVersioning(protocol.Versioning_VERSIONING_ENABLED)
	mutation.GetSetBucketVersioning().Bucket = bucketName
	return mutation
}

func newDeleteBucket(name string) *protocol.Mutation {
	deletion := &protocol.DeleteBucket{Bucket: name}
	return &protocol.Mutation{Operation: &protocol.Mutation_DeleteBucket{DeleteBucket: deletion}}
}

func TestCostOfBucketChangeIsIndependentOfBucketCount(t *testing.T) {
	const bucketCount, maxBytesPerChange = 3000, 16 << 10
	f := newFixture(t, state.DefaultLimits)
	f.cacheBytes = DefaultCacheBytes
	f.restart()
	names := makeKeys("bucket-", bucketCount)
	f.mutateAll(names, newCreateBucket)

	allocatedBytes := measureAllocatedBytes(func() { f.mutateAll(names, newEnableVersioning) })
	require.Less(t, allocatedBytes/bucketCount, uint64(maxBytesPerChange))
	require.True(t, f.HasVersioning(names[0]))

	allocatedBytes = measureAllocatedBytes(func() { f.mutateAll(names, newDeleteBucket) })
	require.Less(t, allocatedBytes/bucketCount, uint64(maxBytesPerChange))
	require.False(t, f.HasVersioning(names[0]))
}

func TestBucketSettingsFollowChangesAndRestarts(t *testing.T) {
	s := newScript(t, testLimits, protocol.SupportedClusterVersion)
	requireSettings := func(hasVersioning bool, revisions map[string]uint64) {
		t.Helper()
		for range 2 {
			require.Equal(t, hasVersioning, s.HasVersioning(testBucket))
			require.Equal(t, revisions, s.ListLifecycleRevisions())
			s.restart()
		}
	}
	const setRule = `mutate set_lifecycle{bucket:"photos" lifecycle{rules{id:"all" current_age_seconds:1}}}`
	require.Equal(t, "OK", s.runStep(setRule))
	requireSettings(false, map[string]uint64{testBucket: 1})
	s.mustSucceed(s.mutate(newEnableVersioning(testBucket)))
	requireSettings(true, map[string]uint64{testBucket: 1})
	s.apply(&protocol.Command{Operation: &protocol.Command_SuspendLifecycles{
		SuspendLifecycles: &protocol.SuspendLifecycles{},
	}})
	requireSettings(true, map[string]uint64{testBucket: 2})
	require.Equal(t, "OK", s.runStep(`mutate set_lifecycle{bucket:"photos"}`))
	requireSettings(true, map[string]uint64{})
	require.Equal(t, "OK", s.runStep(setRule))

	s.applyEntries(s.appendEntry(
		s.newMutationCommand(newDeleteBucket(testBucket)), s.newMutationCommand(newCreateBucket(testBucket))))
	requireSettings(false, map[string]uint64{})
}

func TestTotalFeedLimitFollowsChangesAndRestarts(t *testing.T) {
	s := newScript(t, testLimits, protocol.SupportedClusterVersion)
	enableFeed := func(bucketName string, maxBytes uint64) protocol.Code {
		change := &protocol.EnableFeed{Bucket: bucketName, MaxBytes: maxBytes}
		return s.mutate(&protocol.Mutation{Operation: &protocol.Mutation_EnableFeed{EnableFeed: change}}).Code
	}
	const limit = protocol.MaxTotalFeedBytes / 4
	names := makeKeys("bucket-", 4)
	s.mutateAll(names, newCreateBucket)
	for _, name := range slices.Concat(names, names) {
		require.Equal(t, protocol.Code_OK, enableFeed(name, limit))
	}
	require.Equal(t, protocol.Code_INVALID_ARGUMENT, enableFeed(testBucket, limit/2))
	s.restart()
	require.Equal(t, protocol.Code_INVALID_ARGUMENT, enableFeed(testBucket, limit/2))
	require.Equal(t, protocol.Code_OK, enableFeed(names[0], limit/2))
	require.Equal(t, protocol.Code_OK, enableFeed(testBucket, limit/2))
	require.Equal(t, protocol.Code_INVALID_ARGUMENT, enableFeed(testBucket, limit))
	s.mustSucceed(s.mutate(newDeleteBucket(names[0])))
	require.Equal(t, protocol.Code_OK, enableFeed(testBucket, limit))
}

// newVersionsBehindMarkers returns a store with one key, whose history has count versions that are due, count delete
// markers that the rule's size filter exempts, a kept version and the current one.
func newVersionsBehindMarkers(t *testing.T, count int) *script {
	s := newScript(t, state.DefaultLimits, protocol.SupportedClusterVersion)
	s.cacheBytes = DefaultCacheBytes
	s.restart()
	s.mustSucceed(s.mutate(newEnableVersioning(testBucket)))
	s.runStep("advance 1s")
	for range count {
		s.putObject("key")
	}
	s.mutateAll(slices.Repeat([]string{"key"}, count), newDelete)
	s.putObject("key")
	s.putObject("key")
	require.Equal(t, "OK", s.runStep(`mutate set_lifecycle{bucket:"photos"
		lifecycle{rules{id:"all" min_size:1 noncurrent_age_seconds:1 kept_noncurrent_count:1}}}`))
	s.runStep("advance 2s")
	return s
}

// runLifecycleCycle applies each page of the only scan before it reads the next, and returns the number of rows read.
func (f *fixture) runLifecycleCycle() (rowCount int) {
	scans, err := f.ListLifecycleScans(testBucket)
	require.NoError(f.t, err)
	require.Len(f.t, scans, 1)
	for scan := scans[0]; ; {
		page, err := f.ReadLifecyclePage(scan, f.logTime)
		require.NoError(f.t, err)
		var commands []*protocol.Command
		for _, expiry := range page.Expiries {
			commands = append(commands, wrapExpiry(expiry))
		}
		for _, result := range f.applyEntries(f.appendEntry(commands...)) {
			f.mustSucceed(result.(*protocol.Outcome))
		}
		if rowCount += page.RowCount; page.NextCursor == nil {
			return rowCount
		}
		scan.Progress.Cursor = page.NextCursor
	}
}

func (f *fixture) getUsage() *protocol.BucketUsage {
	usages, err := f.ListBucketUsage()
	require.NoError(f.t, err)
	return usages[testBucket]
}

func TestLifecycleScanReadsEachVersionOnce(t *testing.T) {
	const count = 500
	s := newVersionsBehindMarkers(t, count)
	s.current.Load().maxPageKeyCount = 50

	require.Equal(t, 2*count+1, s.runLifecycleCycle())
	require.EqualValues(t, 1, s.getUsage().NoncurrentCount)
}

func TestCostOfExpiryIsIndependentOfNewerDeleteMarkers(t *testing.T) {
	measureBytesPerRow := func(count int) uint64 {
		s := newVersionsBehindMarkers(t, count)
		allocatedBytes := measureAllocatedBytes(func() { s.runLifecycleCycle() })
		require.EqualValues(t, 1, s.getUsage().NoncurrentCount)
		return allocatedBytes / uint64(count)
	}
	require.Less(t, measureBytesPerRow(800), 2*measureBytesPerRow(80))
}

func TestDeleteMarkerExpiresInTheCycleOfItsVersionsAcrossPages(t *testing.T) {
	s := newScript(t, state.DefaultLimits, protocol.SupportedClusterVersion)
	s.mustSucceed(s.mutate(newEnableVersioning(testBucket)))
	s.runStep("advance 1s")
	s.mutateAll(slices.Repeat([]string{"first", "second"}, 25), newPutEmpty)
	s.mutateAll([]string{"first", "second"}, newDelete)
	require.Equal(t, "OK", s.runStep(`mutate set_lifecycle{bucket:"photos"
		lifecycle{rules{id:"all" noncurrent_age_seconds:1 removes_delete_markers:true}}}`))
	s.runStep("advance 2s")
	s.current.Load().maxPageKeyCount = 10

	s.runLifecycleCycle()

	require.Zero(t, s.getUsage().NoncurrentCount+s.getUsage().DeleteMarkerCount)
}
