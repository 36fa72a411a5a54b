package disk_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/zalvora/zalstore/internal/base/disk"
)

// Closing any descriptor of a file releases the process's lock on it.
func TestKernelHoldsTheLockOfADataDirectory(t *testing.T) {
	directory := t.TempDir()
	for range 2 {
		lock, err := disk.LockDataDirectory(disk.OS, directory, "volume")
		require.NoError(t, err)
		file, err := os.Open(filepath.Join(directory, "LOCK"))
		require.NoError(t, err)
		conflict := unix.Flock_t{Type: unix.F_WRLCK}
		require.NoError(t, unix.FcntlFlock(file.Fd(), unix.F_OFD_GETLK, &conflict))
		require.EqualValues(t, unix.F_WRLCK, conflict.Type)
		require.NoError(t, file.Close())
		require.NoError(t, lock.Close())
	}
}
