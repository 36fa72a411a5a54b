package disk_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/internal/testutil/knownbug"
)

func TestNewDirectoryNeedsAMountThatOnlySystemdLists(t *testing.T) {
	knownbug.ExpectFailure(t, knownbug.Bug{
		Title: "A missing mount is noticed only if `/etc/fstab` lists it", Failure: "An error is expected",
	})
	fs := disktest.New()
	writeText(t, fs, "/etc/systemd/system/disks.mount", "[Mount]\nWhat=LABEL=photos\nWhere=/disks\n")
	writeText(t, fs, "/proc/self/mountinfo", rootMount)
	_, err := disk.LockDataDirectory(fs, "/disks/zalstore", "coordinator")
	require.Error(t, err)
}
