package chunkstore

import (
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/testutil/disktest"
)

func failSegmentOperations(fs *disktest.FS, kind disktest.OperationKind) {
	fs.SetInjector(func(operation disktest.Operation) error {
		if operation.Kind == kind && strings.HasSuffix(operation.Path, segmentSuffix) {
			return syscall.EIO
		}
		return nil
	})
}

func TestErasureResumesWhenNeighbourIsReadableAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := disktest.New()
		store, removed := openStore(t, fs), listIDs(1, 1, 1)
		store.stageTogether(listIDs(1, 2, 1), withSize(1000))
		store.Remove(removed)
		failSegmentOperations(fs, disktest.Read)
		time.Sleep(erasureDeadline)
		require.False(t, store.HasReplica(2))

		fs.SetInjector(nil)
		_, err := store.Verify(2)
		require.NoError(t, err)
		time.Sleep(erasureDeadline)
		require.Zero(t, countTraces(t, fs, removed, withSize(1000)))
		store.requireReplica(2, 1000)
	})
}

func TestErasureResumesWhenSegmentOpensAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 70_000
		fs := disktest.New()
		options := Options{FS: fs, Directory: testDirectory}
		store, removed := openStoreWithOptions(t, options), listIDs(1, 1, 1)
		store.stageTogether(listIDs(1, 2, 1), withSize(size))
		require.NoError(t, store.stop())
		// After another start, the first segment is no longer the tail of the log.
		require.NoError(t, openStoreWithOptions(t, options).stop())

		failSegmentOperations(fs, disktest.Open)
		store = openStoreWithOptions(t, options)
		store.Remove(removed)
		time.Sleep(erasureDeadline)
		require.NoError(t, store.stop())

		fs.SetInjector(nil)
		store = openStoreWithOptions(t, options)
		time.Sleep(erasureDeadline)
		require.Zero(t, countTraces(t, fs, removed, withSize(size)))
		store.requireReplica(2, size)
	})
}
