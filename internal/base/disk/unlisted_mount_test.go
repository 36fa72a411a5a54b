package disk_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/internal/testutil/knownbug"
)

const parentMount = "2 1 8:17 / /disks rw - xfs /dev/sdb1 rw\n"

func TestNewDirectoryNeedsAMountThatOnlySystemdLists(t *testing.T) {
	fs := disktest.New()
	writeText(t, fs, "/etc/systemd/system/disks.mount", "[Mount]\nWhat=LABEL=photos\nWhere=/disks\n")
	writeText(t, fs, "/proc/self/mountinfo", rootMount)
	_, err := disk.LockDataDirectory(fs, "/disks/zalstore", "coordinator")
	require.ErrorContains(t, err, "disks.mount lists LABEL=photos at /disks, which is not mounted")

	writeText(t, fs, "/proc/self/mountinfo", rootMount+parentMount)
	_, err = disk.LockDataDirectory(fs, "/disks/zalstore", "coordinator")
	require.NoError(t, err)
}

func TestNewDirectoryNeedsAMountThatNothingLists(t *testing.T) {
	knownbug.ExpectFailure(t, knownbug.Bug{
		Title: "A missing mount is noticed only if `/etc/fstab` or a systemd unit lists it", Failure: "An error is expected",
	})
	fs := disktest.New()
	writeText(t, fs, "/proc/self/mountinfo", rootMount+parentMount)
	lock, err := disk.LockDataDirectory(fs, "/disks/zalstore", "coordinator")
	require.NoError(t, err)
	require.NoError(t, lock.Close())

	require.NoError(t, fs.RemoveAll("/disks/zalstore"))
	writeText(t, fs, "/proc/self/mountinfo", rootMount)
	_, err = disk.LockDataDirectory(fs, "/disks/zalstore", "coordinator")
	require.Error(t, err)
}
