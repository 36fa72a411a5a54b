package disktest_test

import (
	"bytes"
	"io"
	"math/rand/v2"
	"os"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
)

func fillPages(value byte, pageCount int) []byte {
	return bytes.Repeat([]byte{value}, pageCount*disk.PageBytes)
}

func createSyncedFile(t *testing.T, fs *disktest.FS, content []byte) disk.SparseFile {
	file, err := fs.OpenSparseFile("file")
	require.NoError(t, err)
	require.NoError(t, file.WritePages(0, content))
	require.NoError(t, file.Sync())
	require.NoError(t, disk.SyncDirectory(fs, "/"))
	return file
}

func readFile(t *testing.T, fs *disktest.FS) []byte {
	file, err := fs.Open("file")
	require.NoError(t, err)
	content, err := io.ReadAll(file)
	require.NoError(t, err)
	return content
}

func TestCrashDropsUnsyncedState(t *testing.T) {
	fs := disktest.New()
	require.NoError(t, createSyncedFile(t, fs, fillPages(1, 1)).WritePages(0, fillPages(2, 2)))
	require.NoError(t, fs.Link("file", "link"))

	require.Equal(t, fillPages(2, 2), readFile(t, fs.Clone()))
	crashed := fs.Clone().Crash(nil)
	require.Equal(t, fillPages(1, 1), readFile(t, crashed))
	_, err := crashed.Stat("link")
	require.ErrorIs(t, err, os.ErrNotExist)
}

func TestCrashTearsPagesReproducibly(t *testing.T) {
	fs := disktest.New()
	require.NoError(t, createSyncedFile(t, fs, fillPages(1, 16)).WritePages(0, fillPages(2, 16)))
	hasTornPage := false
	for seed := range uint64(20) {
		content := readFile(t, fs.Crash(rand.New(rand.NewPCG(seed, 0))))
		require.Equal(t, content, readFile(t, fs.Crash(rand.New(rand.NewPCG(seed, 0)))))
		hasTornPage = hasTornPage || bytes.Count(content, []byte{2})%disk.PageBytes != 0
	}
	require.True(t, hasTornPage)
}

func TestLaterSyncDoesNotRepairFailedSync(t *testing.T) {
	fs := disktest.New()
	file := createSyncedFile(t, fs, fillPages(1, 1))
	require.NoError(t, file.WritePages(0, fillPages(2, 1)))
	fs.SetInjector(func(disktest.Operation) error { return syscall.EIO })
	require.ErrorIs(t, file.Sync(), syscall.EIO)
	fs.SetInjector(nil)
	require.NoError(t, file.Sync())

	require.Equal(t, fillPages(2, 1), readFile(t, fs))
	require.Equal(t, fillPages(1, 1), readFile(t, fs.Crash(nil)))
}

func TestPunchedPagesReturnToFullDisk(t *testing.T) {
	fs := disktest.New()
	file := createSyncedFile(t, fs, fillPages(1, 2))
	fs.SetCapacity(fs.GetAllocatedBytes())
	require.True(t, disk.IsFull(file.Allocate(2*disk.PageBytes, disk.PageBytes)))
	require.NoError(t, file.PunchHole(0, disk.PageBytes))
	require.NoError(t, file.Allocate(2*disk.PageBytes, disk.PageBytes))
}

func TestPebbleRecoversAfterCrash(t *testing.T) {
	fs := disktest.New()
	database, err := pebble.Open("/data/pebble", &pebble.Options{FS: fs})
	require.NoError(t, err)
	require.NoError(t, database.Set([]byte("key"), []byte("value"), pebble.NoSync))
	require.NoError(t, database.Flush())
	crashed := fs.Crash(nil)
	require.NoError(t, database.Close())

	database, err = pebble.Open("/data/pebble", &pebble.Options{FS: crashed})
	require.NoError(t, err)
	value, closer, err := database.Get([]byte("key"))
	require.NoError(t, err)
	require.Equal(t, "value", string(value))
	require.NoError(t, closer.Close())
	require.NoError(t, database.Close())
}
