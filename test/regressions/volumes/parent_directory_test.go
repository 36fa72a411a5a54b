package volumes

import (
	"os"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
)

// searchOnlyParentFS refuses to open /mnt, as Linux does for a directory of another user with mode 0711.
type searchOnlyParentFS struct {
	vfs.FS
}

func (fs searchOnlyParentFS) OpenDir(name string) (vfs.File, error) {
	if name == "/mnt" {
		return nil, &os.PathError{Op: "open", Path: name, Err: syscall.EACCES}
	}
	return fs.FS.OpenDir(name)
}

func TestExistingDataDirectoryNeedsNoReadableParent(t *testing.T) {
	fs := disktest.New()
	require.NoError(t, disk.CreateDirectory(fs, "/mnt/volume"))
	lock, err := disk.LockDataDirectory(searchOnlyParentFS{fs}, "/mnt/volume", "volume")
	if assert.NoError(t, err) {
		require.NoError(t, lock.Close())
	}
}

// A later start would take the directory for an existing one, although its entry may not be durable.
func TestDirectoryThatCannotBeSyncedIsNotLeftBehind(t *testing.T) {
	fs := disktest.New()
	require.NoError(t, disk.CreateDirectory(fs, "/mnt"))
	for range 2 {
		require.ErrorIs(t, disk.CreateDirectory(searchOnlyParentFS{fs}, "/mnt/volume"), os.ErrPermission)
	}
}
