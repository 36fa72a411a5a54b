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
	require.NoError(t, disk.RaiseDirectoryVersion(fs, "/data", "volume", 0))
	_, err = disk.ReadStateFile(fs, "/data/ROLE", 1)
	require.NoError(t, err)

	require.ErrorContains(t, disk.RaiseDirectoryVersion(fs, "/data", "volume", 4), "cluster version is 4")
	require.NoError(t, disk.RaiseDirectoryVersion(fs, "/data", "volume", 1))
	require.NoError(t, disk.RaiseDirectoryVersion(fs, "/data", "volume", 0), "a lower version changes nothing")
	require.NoError(t, lock.Close())
	fs = fs.Crash(nil)
	_, err = disk.ReadStateFile(fs, "/data/ROLE", 1)
	require.ErrorContains(t, err, "format version is 2")
	require.NoError(t, disk.CheckRole(fs, "/data", "volume"))

	require.NoError(t, disk.WriteStateFile(fs, "/data/ROLE", 5, []byte("volume")))
	_, err = disk.LockDataDirectory(fs, "/data", "volume")
	require.ErrorContains(t, err, "format version is 5")
}

func TestRaiseReplacesADamagedRoleFile(t *testing.T) {
	fs := disktest.New()
	_, err := disk.LockDataDirectory(fs, "/data", "volume")
	require.NoError(t, err)
	for _, damage := range []func() error{
		func() error { return fs.FlipBit("/data/ROLE", 15) },
		func() error { return fs.Remove("/data/ROLE") },
	} {
		require.NoError(t, damage())
		require.NoError(t, disk.RaiseDirectoryVersion(fs, "/data", "volume", 1))
		require.NoError(t, disk.CheckRole(fs, "/data", "volume"))
		isRaised, err := disk.IsDirectoryRaised(fs, "/data")
		require.NoError(t, err)
		require.True(t, isRaised)
	}
}
