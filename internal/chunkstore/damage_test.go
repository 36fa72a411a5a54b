package chunkstore

import (
	"errors"
	"io"
	"path"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
)

var indexDirectory = path.Join(testDirectory, indexDirectoryName)

func copyFile(t *testing.T, source vfs.FS, sourcePath string, destination vfs.FS, destinationPath string) {
	input, err := source.Open(sourcePath)
	require.NoError(t, err)
	output, err := destination.Create(destinationPath, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = io.Copy(output, input)
	require.NoError(t, errors.Join(err, output.Sync(), disk.SyncDirectory(destination, path.Dir(destinationPath))))
}

func TestVerifyReadsTheDiskAndNotThePageCache(t *testing.T) {
	fs := disktest.New()
	store := openStore(t, fs)
	store.mustStage(1, 5000)
	require.NoError(t, fs.FlipBitOnDisk(store.locateByte(1, 10)))
	store.requireReplica(1, 5000)
	_, err := store.Verify(1)
	requireCode(t, protocol.Code_REPLICA_CORRUPT, err)
}

func TestBadSectorNeedsAuditOnlyInFooter(t *testing.T) {
	const size = 400_000
	for recordOffset, expectedLossCount := range map[int]uint64{100_000: 0, size: 1} {
		fs := disktest.New()
		store := openStore(t, fs)
		store.mustStage(1, size)
		segmentPath, offset := store.locateByte(1, recordOffset)
		require.NoError(t, fs.SetUnreadable(segmentPath, offset, true))
		description, err := store.Verify(1)
		require.ErrorIs(t, err, ErrReadFailed)
		require.Equal(t, expectedLossCount == 0, description.Owner != nil)
		require.Equal(t, expectedLossCount, store.GetPosition().UnauditedLossCount)
		require.False(t, store.HasReplica(1))
	}
}

func TestReadErrorsDuringRecoveryEraseNothing(t *testing.T) {
	const size = 100_000
	for name, recordOffsets := range map[string][]int{"payload": {50_000}, "footer": {size}, "both": {0, size}} {
		for _, damagedID := range listIDs(1, 3, 1) {
			synctest.Test(t, func(t *testing.T) {
				fs := disktest.New()
				store := openStore(t, fs)
				for _, id := range listIDs(1, 3, 1) {
					store.mustStage(id, size)
				}
				segmentPath, offset := store.locateByte(damagedID, 0)
				setUnreadable := func(isUnreadable bool) {
					for _, recordOffset := range recordOffsets {
						require.NoError(t, fs.SetUnreadable(segmentPath, offset+int64(recordOffset), isUnreadable))
					}
				}
				fs = fs.Crash(nil)
				setUnreadable(true)
				for range 2 {
					store = openStore(t, fs)
					time.Sleep(2 * erasureDeadline)
					for _, id := range listIDs(1, 3, 1) {
						require.Equal(t, id != damagedID, store.HasReplica(id), "%s, replica %d", name, id)
					}
					require.Less(t, store.GetPosition().Sequence, uint64(damagedID))
					require.NoError(t, store.stop())
				}

				setUnreadable(false)
				store = openStore(t, fs)
				for _, id := range listIDs(1, 3, 1) {
					store.requireReplica(id, size)
				}
			})
		}
	}
}

func TestPassingFailureOfAllSegmentsAndTheIndexErasesNothing(t *testing.T) {
	for _, kind := range []disktest.OperationKind{disktest.Read, disktest.Open} {
		synctest.Test(t, func(t *testing.T) {
			fs := disktest.New()
			store := openStore(t, fs)
			store.stageTogether(listIDs(1, 100, 1), getMixedSize)
			require.NoError(t, store.stop())
			fs.SetInjector(func(operation disktest.Operation) error {
				if suffix := path.Ext(operation.Path); operation.Kind == kind &&
					(suffix == segmentSuffix || suffix == ".checkpoint") {
					return syscall.EIO
				}
				return nil
			})
			store = openStore(t, fs)
			require.Positive(t, store.GetPosition().UnauditedLossCount)
			store.mustSync()
			time.Sleep(erasureDeadline)
			require.NoError(t, store.stop())

			fs.SetInjector(nil)
			store = openStore(t, fs)
			for _, id := range listIDs(1, 100, 1) {
				store.requireReplica(id, getMixedSize(id))
			}
		})
	}
}

func TestOlderIndexKeepsMovedReplicas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := disktest.New()
		store := openStore(t, fs)
		store.stageTogether(listIDs(1, 200, 1), withSize(3000))
		store.mustSync()
		oldFS := fs.Clone()
		store.stageTogether(listIDs(201, 300, 1), withSize(3000))
		store.Remove(listIDs(2, 300, 2))
		time.Sleep(2 * reclaimDeadline)
		require.NoError(t, store.stop())

		require.NoError(t, disk.CreateDirectory(removeIndex(t, fs), indexDirectory))
		names, err := oldFS.List(indexDirectory)
		require.NoError(t, err)
		for _, name := range names {
			copyFile(t, oldFS, path.Join(indexDirectory, name), fs, path.Join(indexDirectory, name))
		}
		store = openStore(t, fs)
		time.Sleep(erasureDeadline)
		for _, id := range listIDs(1, 300, 2) {
			store.requireReplica(id, 3000)
		}
	})
}

func TestOlderContentOfOneCheckpointFileIsDetected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const initialCount = 20_000
		fs := disktest.New()
		store := openStore(t, fs)
		store.stageTogether(listIDs(1, initialCount, 1), withSize(10))
		for id := range protocol.TransactionID(4) {
			store.mustSync()
			store.mustStage(initialCount+1+id, 10)
		}
		require.NoError(t, store.stop())
		names, err := fs.List(indexDirectory)
		require.NoError(t, err)
		require.Greater(t, len(names), 3)
		copyFile(t, fs, path.Join(indexDirectory, names[1]), fs, path.Join(indexDirectory, names[2]))
		require.EqualValues(t, initialCount+4, openStore(t, fs).GetUsage().ReplicaCount)
	})
}

func TestTruncationOfSealedSegmentIsFoundWithoutReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := disktest.New()
		store := openStoreWithOptions(t, Options{FS: fs, Directory: testDirectory, SegmentBytes: 1})
		store.stageTogether(listIDs(1, 10, 1), withSize(3000))
		time.Sleep(time.Minute)
		_, target := store.locateReplica(1)
		require.NoError(t, target.file.Truncate(7000))
		time.Sleep(2 * segmentCheckInterval)
		require.EqualValues(t, 8, store.GetUsage().DamagedReplicaCount)
		require.Positive(t, store.GetPosition().UnauditedLossCount)
	})
}

func TestUnlinkedFilesStopAcknowledgementsAndStayReadable(t *testing.T) {
	const size = 2 << 20
	for name, unlink := range map[string]func(*disktest.FS) error{
		"sealed segment": func(fs *disktest.FS) error { return fs.Remove(getSegmentPath(fs, testDirectory, 1)) },
		"active segment": func(fs *disktest.FS) error { return fs.Remove(getSegmentPath(fs, testDirectory, 2)) },
		"index":          func(fs *disktest.FS) error { return fs.RemoveAll(indexDirectory) },
		"directory": func(fs *disktest.FS) error {
			return errors.Join(fs.Rename(testDirectory, "/volume/moved"), fs.MkdirAll(indexDirectory, 0o700))
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				fs := disktest.New()
				store := openStore(t, fs)
				store.mustStage(1, size)
				store.mustStage(2, 100)
				require.NoError(t, unlink(fs))
				if name == "sealed segment" || name == "index" {
					time.Sleep(2 * segmentCheckInterval)
				}
				requireCode(t, protocol.Code_UNAVAILABLE, store.tryStage(3, 100))
				time.Sleep(time.Hour)
				store.requireReplica(1, size)
				store.requireReplica(2, 100)
				require.ErrorIs(t, store.stop(), disk.ErrUnlinked)
				if name == "directory" {
					names, err := fs.List(indexDirectory)
					require.NoError(t, err)
					require.Empty(t, names, "files written to another store's directory")
				}
			})
		})
	}
}
