//go:build scale

package scale

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/zalvora/zalstore/test/testcluster"
)

// limitMemory returns a command line that runs argv in a new child of the memory cgroup parentDirectory, of version 1
// or 2. The limit includes the page cache that the process fills.
func limitMemory(t *testing.T, parentDirectory string, limitBytes int64, argv []string) []string {
	directory, err := os.MkdirTemp(parentDirectory, "zalstore-")
	require.NoError(t, err)
	t.Cleanup(func() { testcluster.WaitUntil(t, func() error { return os.Remove(directory) }) })
	limitFile := filepath.Join(directory, "memory.max")
	if _, err := os.Stat(limitFile); err != nil {
		limitFile = filepath.Join(directory, "memory.limit_in_bytes")
	}
	require.FileExists(t, limitFile, "%s has no memory controller", parentDirectory)
	require.NoError(t, os.WriteFile(limitFile, fmt.Append(nil, limitBytes), 0))
	return append([]string{"sh", "-c", `echo $$ >"$0" && exec "$@"`, filepath.Join(directory, "cgroup.procs")}, argv...)
}

// evictPageCache drops the cached pages of all files under directory. A page counts against the cgroup that first
// touched it, so pages that the test has written would otherwise be free for a coordinator.
func evictPageCache(t *testing.T, directory string) {
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		return errors.Join(file.Sync(), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close())
	}))
}
