package disk_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
)

func TestRaisedDirectoryIsRefusedAtTheFirstVersion(t *testing.T) {
	fs := disktest.New()
	lock, err := disk.LockDataDirectory(fs, "/data", "volume")
	require.NoError(t, err)
	require.NoError(t, disk.RaiseDirectoryVersion(fs, "/data", 0))
	_, err = disk.ReadStateFile(fs, "/data/ROLE", 1)
	require.NoError(t, err)

	require.ErrorContains(t, disk.RaiseDirectoryVersion(fs, "/data", 2), "cluster version is 2")
	require.NoError(t, disk.RaiseDirectoryVersion(fs, "/data", 1))
	require.NoError(t, disk.RaiseDirectoryVersion(fs, "/data", 0), "a lower version changes nothing")
	require.NoError(t, lock.Close())
	fs = fs.Crash(nil)
	_, err = disk.ReadStateFile(fs, "/data/ROLE", 1)
	require.ErrorContains(t, err, "format version is 2")
	require.NoError(t, disk.CheckRole(fs, "/data", "volume"))

	require.NoError(t, disk.WriteStateFile(fs, "/data/ROLE", 3, []byte("volume")))
	_, err = disk.LockDataDirectory(fs, "/data", "volume")
	require.ErrorContains(t, err, "format version is 3")
}
