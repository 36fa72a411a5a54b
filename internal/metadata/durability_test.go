package metadata

import (
	"context"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/consensus"
	"github.com/zalvora/zalstore/internal/metadata/state"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
)

const checkpointDirectory = "/checkpoint"

// collectCrashImages returns the disk after a power loss before each write of action, and after the last.
func (f *fixture) collectCrashImages(action func()) (images []*disktest.FS) {
	var mutex sync.Mutex
	var collected []*disktest.FS
	fs, random := f.fs, rand.New(rand.NewPCG(1, 2))
	fs.SetInjector(func(operation disktest.Operation) error {
		mutex.Lock()
		defer mutex.Unlock()
		if operation.IsMutation() {
			collected = append(collected, fs.Crash(nil), fs.Crash(random))
		}
		return nil
	})
	action()
	fs.SetInjector(nil)
	mutex.Lock()
	defer mutex.Unlock()
	return append(append(images, collected...), fs.Crash(nil))
}

// receiveCheckpoint copies a checkpoint of source to the disk of f.
func (f *fixture) receiveCheckpoint(source *fixture) {
	applied, err := source.CreateCheckpoint(checkpointDirectory)
	require.NoError(f.t, err)
	require.Equal(f.t, source.GetAppliedState(), applied)
	_, err = vfs.Clone(source.fs, f.fs, checkpointDirectory, checkpointDirectory)
	require.NoError(f.t, err)
}

func (f *fixture) findFile(directory, namePattern string) (path string, size int64) {
	names, err := f.fs.List(directory)
	require.NoError(f.t, err)
	for _, name := range names {
		if regexp.MustCompile(namePattern).MatchString(name) {
			path = max(path, f.fs.PathJoin(directory, name))
		}
	}
	info, err := f.fs.Stat(path)
	require.NoError(f.t, err)
	return path, info.Size()
}

func TestCrashDuringFlushLeavesOneAppliedState(t *testing.T) {
	f := newFixture(t, testLimits)
	require.Zero(t, f.GetFlushedIndex())
	require.NoError(t, f.Flush())
	before := f.getDigest()
	f.putObject("a")
	after := f.getDigest()
	require.Equal(t, before.AppliedIndex, f.GetFlushedIndex())

	for _, image := range f.collectCrashImages(func() { require.NoError(t, f.Flush()) }) {
		f.reopenOn(image)
		require.Contains(t, []Digest{before, after}, f.getDigest())
	}
	require.Equal(t, after, f.getDigest())
}

func TestCrashDuringRestoreLeavesOldOrNewState(t *testing.T) {
	leader, f := newFixture(t, testLimits), newFixture(t, testLimits)
	leader.putObject("a")
	f.receiveCheckpoint(leader)
	require.NoError(t, f.Flush())
	before := f.getDigest()

	for _, image := range f.collectCrashImages(func() {
		require.NoError(t, f.RestoreCheckpoint(checkpointDirectory))
	}) {
		f.reopenOn(image)
		require.Contains(t, []Digest{before, leader.getDigest()}, f.getDigest())
		names, err := f.fs.List(testDirectory)
		require.NoError(t, err)
		require.Len(t, names, 1)
	}
	require.Equal(t, leader.getDigest(), f.getDigest())
}

func TestCrashDuringFirstOpenLeavesEmptyStore(t *testing.T) {
	f := newEmptyFixture(t, testLimits)
	require.NoError(t, f.Close())
	f.fs = disktest.New()
	for _, image := range f.collectCrashImages(f.open) {
		f.reopenOn(image)
		require.Zero(t, f.GetAppliedState())
	}
}

func TestCorruptCheckpointLeavesOldStateInUse(t *testing.T) {
	for _, namePattern := range []string{"sst$", "^MANIFEST"} {
		leader, f := newFixture(t, testLimits), newFixture(t, testLimits)
		f.receiveCheckpoint(leader)
		path, size := f.findFile(checkpointDirectory, namePattern)
		require.NoError(t, f.fs.FlipBit(path, size-20))
		version := f.putObject("a").TransactionId

		require.ErrorIs(t, f.RestoreCheckpoint(checkpointDirectory), consensus.ErrInvalidCheckpoint, path)
		require.Equal(t, uint64(version), f.getVersion("a"))
		f.putObject("b")
	}
}

func TestCorruptTableIsNeverNotFound(t *testing.T) {
	t.Parallel()
	f := newFixture(t, state.Limits{OutcomesPerGeneration: 1000, RowsPerCommand: 1})
	var replicas []*protocol.OwnedReplica
	for _, key := range makeKeys("photo-", 600) {
		prepare := f.putObject(key)
		replicas = append(replicas, &protocol.OwnedReplica{
			TransactionId: prepare.TransactionId, Owner: prepare.Write.Owner,
		})
	}
	require.NoError(t, f.current.Load().pebble.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
	require.NoError(t, f.Close())
	path, size := f.findFile(f.options.getDatabasePath(1), "sst$")

	errorCount := 0
	for offset := int64(0); offset < size; offset += 151 {
		image, options := f.fs.Clone(), f.getOptions()
		require.NoError(t, image.FlipBit(path, offset))
		options.FS = image
		if store, err := Open(options); err == nil {
			errorCount += checkReadsAreRightOrFail(t, store, replicas)
			_ = store.Close() // It repeats the error.
		}
	}
	require.Positive(t, errorCount)
}

func checkReadsAreRightOrFail(t *testing.T, store *Store, replicas []*protocol.OwnedReplica) (errorCount int) {
	check := func(err error, isRight bool) {
		if err != nil {
			errorCount++
			require.Equal(t, protocol.Code_UNAVAILABLE, protocol.GetCode(err), err)
		}
		require.True(t, isRight || err != nil)
	}
	for index := 0; index < len(replicas); index += 100 {
		response, err := store.Lookup(&protocol.LookupRequest{Bucket: testBucket, Key: replicas[index].Owner.Key})
		check(err, response.GetObject().GetVersion() == uint64(replicas[index].TransactionId))
		resolutions, err := store.Resolve(1, replicas[index:index+1])
		check(err, len(resolutions) == 1 && resolutions[0] == protocol.Resolution_RESOLUTION_LIVE)
	}
	result, err := store.Query(wrapListObjects(&protocol.ListObjects{Bucket: testBucket}))
	check(err, len(result.GetObjects()) == len(replicas))
	chunkCount := 0
	err = store.scanChunks(t.Context(), func(protocol.VolumeID) bool { return true },
		func(*protocol.Owner, *protocol.Chunk) error {
			chunkCount++
			return nil
		})
	check(err, chunkCount == len(replicas))
	return errorCount
}

func TestReadErrorFailsApply(t *testing.T) {
	f := newFixture(t, state.DefaultLimits)
	keys := makeKeys("photo-", 2000)
	f.mutateAll(keys, newPutEmpty)
	f.restart()
	f.fs.SetInjector(func(disktest.Operation) error { return syscall.EIO })
	applied := f.GetAppliedState()

	_, err := f.tryApplyEntries(f.appendEntry(f.newMutationCommand(newDelete(keys[1000]))))
	require.ErrorIs(t, err, syscall.EIO)
	require.Equal(t, applied, f.GetAppliedState())
}

func TestFailedSyncStopsStore(t *testing.T) {
	// A flush syncs the table, the directory and the manifest.
	for failingSync := range int32(3) {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t, testLimits)
			f.restart()
			before := f.getDigest()
			f.putObject("a")
			after := f.getDigest()
			var syncCount atomic.Int32
			f.fs.SetInjector(func(operation disktest.Operation) error {
				if operation.Kind == disktest.Sync && syncCount.Add(1) == failingSync+1 {
					return syscall.EIO
				}
				return nil
			})

			require.ErrorContains(t, f.Flush(), syscall.EIO.Error())
			require.Error(t, f.WaitForFailure(context.Background()))
			_, err := f.tryApplyEntries(f.appendEntry())
			require.Error(t, err)
			synctest.Wait()
			require.Equal(t, before.AppliedIndex, f.GetFlushedIndex())
			_ = f.Close()
			f.reopenOn(f.fs.Crash(nil))
			require.Contains(t, []Digest{before, after}, f.getDigest())
		})
	}
}

func TestFailedSyncOfACheckpointStopsStore(t *testing.T) {
	for failingSync := int32(1); ; failingSync++ {
		f := newFixture(t, testLimits)
		require.NoError(t, f.Flush())
		var syncCount atomic.Int32
		f.fs.SetInjector(func(operation disktest.Operation) error {
			if operation.Kind == disktest.Sync && syncCount.Add(1) == failingSync {
				return syscall.EIO
			}
			return nil
		})

		_, err := f.CreateCheckpoint(checkpointDirectory)

		if f.fs.SetInjector(nil); syncCount.Load() < failingSync {
			require.NoError(t, err)
			return
		}
		require.ErrorIs(t, err, syscall.EIO)
		require.ErrorIs(t, f.failure.Get(), syscall.EIO)
		_ = f.Close()
	}
}

func TestOpenReturnsTheErrorOfAFullDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testLimits)
		f.restart()
		expected, image := f.getDigest(), f.fs.Clone()
		for allowedCount := int32(0); ; allowedCount++ {
			var writeCount atomic.Int32
			fs := image.Clone()
			fs.SetInjector(func(operation disktest.Operation) error {
				if operation.Kind == disktest.Write && writeCount.Add(1) > allowedCount {
					return syscall.ENOSPC
				}
				return nil
			})
			store, err := Open(Options{FS: fs, Directory: testDirectory, CacheBytes: 1 << 20})
			if err == nil {
				require.Positive(t, allowedCount)
				fs.SetInjector(nil)
				require.NoError(t, store.Close())
				return
			}
			require.ErrorIs(t, err, syscall.ENOSPC)
			f.reopenOn(fs.Crash(nil))
			require.Equal(t, expected, f.getDigest())
		}
	})
}

func TestStalledDiskBlocksApply(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, state.DefaultLimits)
		resume := f.fs.Stall()
		const entryCount = 200
		var writer sync.WaitGroup
		writer.Go(func() {
			for index := range entryCount {
				f.mutateAll(makeKeys(fmt.Sprint(index, strings.Repeat("k", 1000)), 10), newPutEmpty)
			}
		})
		synctest.Wait()
		require.Less(t, f.GetAppliedState().Index, uint64(entryCount))
		require.Zero(t, f.GetFlushedIndex())

		resume()
		writer.Wait()
		flushedIndex := f.GetFlushedIndex()
		require.Positive(t, flushedIndex)
		f.reopenOn(f.fs.Crash(nil))
		require.GreaterOrEqual(t, f.GetAppliedState().Index, flushedIndex)
	})
}
