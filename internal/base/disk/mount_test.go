package disk_test

import (
	"os"
	"path"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
)

const (
	rootMount = "1 0 8:1 / / rw - ext4 /dev/sda1 rw\n"
	diskMount = `2 1 8:17 / /disks/ssd\0401 rw - xfs /dev/sdb1 rw` + "\n"
)

func writeText(t *testing.T, fs disk.FS, name, text string) {
	require.NoError(t, fs.MkdirAll(path.Dir(name), 0o700))
	file, err := fs.Create(name, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write([]byte(text))
	require.NoError(t, err)
	require.NoError(t, file.Close())
}

func TestNewDirectoryNeedsItsMount(t *testing.T) {
	fs := disktest.New()
	writeText(t, fs, "/etc/fstab", "#/dev/sdc1 /disks xfs defaults\r\n/dev/sda2 none swap sw\r\n\r\n"+
		`LABEL=photos /disks/ssd\0401/ xfs nofail 0 2`+"\r\n")
	writeText(t, fs, "/proc/self/mountinfo", rootMount)
	for _, directory := range []string{"/disks/ssd 1", "/disks/ssd 1/zalstore"} {
		_, err := disk.LockDataDirectory(fs, directory, "volume")
		require.ErrorContains(t, err, "lists LABEL=photos at /disks/ssd 1/, which is not mounted")
	}
	_, err := fs.Stat("/disks")
	require.ErrorIs(t, err, os.ErrNotExist)
	_, err = disk.LockDataDirectory(fs, "/disks/ssd 10", "volume")
	require.NoError(t, err)

	writeText(t, fs, "/proc/self/mountinfo", rootMount+diskMount)
	_, err = disk.LockDataDirectory(fs, "/disks/ssd 1/zalstore", "volume")
	require.NoError(t, err)
}

func TestLocateDirectory(t *testing.T) {
	const directory = "/disks/ssd 1/zalstore"
	const bindMount = `3 1 8:1 /host/ssd /disks/ssd\0401 rw - ext4 /dev/sda1 rw` + "\n"
	for mountTable, expected := range map[string]string{
		"": "", rootMount: directory, rootMount + diskMount: "/zalstore",
		rootMount + diskMount + bindMount: "/host/ssd/zalstore",
	} {
		fs := disktest.New()
		writeText(t, fs, "/proc/self/mountinfo", mountTable)
		_, actual := disk.LocateDirectory(fs, directory+"/")
		require.Equal(t, expected, actual)
	}
}
