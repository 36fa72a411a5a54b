package disk

import (
	"errors"
	"fmt"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
)

// maxConcurrentSyncs lets the files of one directory share flushes of the device.
const maxConcurrentSyncs = 16

// syncTree makes path and all below it durable. It skips what cannot be opened, which its reader meets as damage, and
// what is not this user's, such as lost+found.
func syncTree(fs vfs.FS, path string) error {
	info, err := fs.Stat(path)
	switch {
	case err != nil:
		return ignoreInaccessible(err)
	case info.Mode().IsRegular():
		return syncOpened(fs.Open(path))
	case !info.IsDir():
		return nil
	}
	names, err := fs.List(path)
	if err != nil {
		return ignoreInaccessible(err)
	}
	var children errgroup.Group
	children.SetLimit(maxConcurrentSyncs)
	for _, name := range names {
		children.Go(func() error { return syncTree(fs, fs.PathJoin(path, name)) })
	}
	if err := children.Wait(); err != nil {
		return err
	}
	return syncOpened(fs.OpenDir(path))
}

// syncAncestors makes the path to directory durable.
func syncAncestors(fs vfs.FS, directory string) error {
	for path := fs.PathJoin(directory); fs.PathDir(path) != path; path = fs.PathDir(path) {
		// A read-only file system above the mount point may not support a sync.
		err := syncOpened(fs.OpenDir(fs.PathDir(path)))
		if err != nil && !errors.Is(err, syscall.EINVAL) && !errors.Is(err, syscall.EROFS) {
			return err
		}
	}
	return nil
}

func syncOpened(file vfs.File, openErr error) error {
	if openErr != nil {
		return ignoreInaccessible(openErr)
	}
	if err := errors.Join(file.Sync(), file.Close()); err != nil {
		return fmt.Errorf("sync the data directory: %w", err)
	}
	return nil
}

func ignoreInaccessible(err error) error {
	if IsDamaged(err) || errors.Is(err, os.ErrPermission) || errors.Is(err, os.ErrNotExist) ||
		errors.Is(err, syscall.ELOOP) {
		return nil
	}
	return err
}
