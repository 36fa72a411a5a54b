package disk_test

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
)

func TestStateFileIsReplacedAtomically(t *testing.T) {
	fs := disktest.New()
	require.NoError(t, disk.CreateDirectory(fs, "/a/b"))
	require.NoError(t, disk.WriteStateFile(fs, "/a/b/state", 1, []byte("old")))
	random := rand.New(rand.NewPCG(1, 1))
	fs.SetInjector(func(disktest.Operation) error {
		for range 20 {
			content, err := disk.ReadStateFile(fs.Crash(random), "/a/b/state", 1)
			require.NoError(t, err)
			require.Contains(t, []string{"old", "new"}, string(content))
		}
		return nil
	})
	require.NoError(t, disk.WriteStateFile(fs, "/a/b/state", 1, []byte("new")))
	content, err := disk.ReadStateFile(fs.Crash(nil), "/a/b/state", 1)
	require.NoError(t, err)
	require.Equal(t, "new", string(content))
}

func TestReadStateFileClassifiesErrors(t *testing.T) {
	fs := disktest.New()
	_, err := disk.ReadStateFile(fs, "state", 1)
	require.ErrorIs(t, err, os.ErrNotExist)

	require.NoError(t, disk.WriteStateFile(fs, "state", 2, []byte("content")))
	_, err = disk.ReadStateFile(fs, "state", 1)
	require.ErrorContains(t, err, "format version is 2")
	require.NotErrorIs(t, err, disk.ErrCorrupt)

	info, err := fs.Stat("state")
	require.NoError(t, err)
	for offset := range info.Size() {
		damaged := fs.Clone()
		require.NoError(t, damaged.FlipBit("state", offset))
		_, err = disk.ReadStateFile(damaged, "state", 2)
		require.ErrorIs(t, err, disk.ErrCorrupt)
	}
}

func TestLockDataDirectory(t *testing.T) {
	for name, fs := range map[string]disk.FS{"os": disk.OS, "memory": disktest.New()} {
		t.Run(name, func(t *testing.T) {
			directory := filepath.Join(t.TempDir(), "missing", "data")
			lock, err := disk.LockDataDirectory(fs, directory, "volume")
			require.NoError(t, err)
			_, err = disk.LockDataDirectory(fs, directory, "volume")
			require.ErrorContains(t, err, "is locked by another process")
			require.NoError(t, lock.Close())

			_, err = disk.LockDataDirectory(fs, directory, "coordinator")
			require.ErrorContains(t, err, "belongs to a volume, not to a coordinator")
			lock, err = disk.LockDataDirectory(fs, directory, "volume")
			require.NoError(t, err)
			require.NoError(t, lock.Close())
		})
	}
}

func TestPunchHoleFreesSpace(t *testing.T) {
	const halfBytes = 1 << 20
	file, err := disk.OS.OpenSparseFile(filepath.Join(t.TempDir(), "file"))
	require.NoError(t, err)
	defer file.Close()
	half := bytes.Repeat([]byte{7}, halfBytes)
	require.NoError(t, file.Allocate(0, 2*halfBytes))
	require.NoError(t, file.WritePages(0, half, half))
	require.NoError(t, file.Sync())
	require.NoError(t, file.PunchHole(0, halfBytes))

	size, allocatedBytes, err := file.GetSize()
	require.NoError(t, err)
	require.EqualValues(t, 2*halfBytes, size)
	require.Less(t, allocatedBytes, int64(halfBytes*3/2))
	actual := make([]byte, 2*halfBytes)
	_, err = file.ReadAt(actual, 0)
	require.NoError(t, err)
	require.Equal(t, append(make([]byte, halfBytes), half...), actual)
}
