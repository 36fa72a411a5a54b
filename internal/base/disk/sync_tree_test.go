package disk_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
)

const copiedDirectory = "/mnt/new/data"

var copiedFiles = []string{"/ROLE", "/identity", "/chunks/marker", "/chunks/index/1.checkpoint"}

// newCopiedDirectory leaves a data directory as cp does: complete in the page cache only.
func newCopiedDirectory(t *testing.T) *disktest.FS {
	fs := disktest.New()
	require.NoError(t, fs.MkdirAll(copiedDirectory+"/chunks/index", 0o700))
	for _, name := range copiedFiles {
		require.NoError(t, disk.WriteStateFileWithoutSync(fs, copiedDirectory+name, 1, []byte("volume")))
	}
	return fs
}

func TestCopiedDirectorySurvivesPowerLossOnceLocked(t *testing.T) {
	fs := newCopiedDirectory(t)
	lock, err := disk.LockDataDirectory(fs, copiedDirectory, "volume")
	require.NoError(t, err)
	defer lock.Close()
	for _, name := range copiedFiles {
		_, err := disk.ReadStateFile(fs.Crash(nil), copiedDirectory+name, 1)
		require.NoError(t, err)
	}
}

func TestOnlyAFailedSyncOfACopiedFileRefusesTheDirectory(t *testing.T) {
	for kind, expected := range map[disktest.OperationKind]error{disktest.Sync: syscall.EIO, disktest.Open: nil} {
		fs := newCopiedDirectory(t)
		fs.SetInjector(func(operation disktest.Operation) error {
			if operation == (disktest.Operation{Kind: kind, Path: copiedDirectory + "/identity"}) {
				return syscall.EIO
			}
			return nil
		})
		_, err := disk.LockDataDirectory(fs, copiedDirectory, "volume")
		require.ErrorIs(t, err, expected, kind)
	}
}
