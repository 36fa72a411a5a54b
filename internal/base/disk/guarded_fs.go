package disk

import (
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// GuardDirectory returns a view of fs that creates, opens for writing, renames and removes nothing once directory has
// been removed, moved or mounted over, because its paths may then name the files of another node. Those calls fail
// with an error that wraps ErrUnlinked. The caller has locked directory with LockDataDirectory.
func GuardDirectory(fs FS, directory string) (FS, error) {
	lock, err := NewLink(fs, fs.PathJoin(directory, lockFileName))
	return guardedFS{FS: fs, lock: lock}, err
}

type guardedFS struct {
	FS
	lock Link
}

func (g guardedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := g.lock.Check(); err != nil {
		return nil, err
	}
	return g.FS.Create(name, category)
}

func (g guardedFS) OpenReadWrite(
	name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption,
) (vfs.File, error) {
	if err := g.lock.Check(); err != nil {
		return nil, err
	}
	return g.FS.OpenReadWrite(name, category, options...)
}

func (g guardedFS) OpenSparseFile(name string) (SparseFile, error) {
	if err := g.lock.Check(); err != nil {
		return nil, err
	}
	return g.FS.OpenSparseFile(name)
}

func (g guardedFS) MkdirAll(directory string, mode os.FileMode) error {
	return g.runIfLinked(func() error { return g.FS.MkdirAll(directory, mode) })
}

func (g guardedFS) Rename(oldName, newName string) error {
	return g.runIfLinked(func() error { return g.FS.Rename(oldName, newName) })
}

func (g guardedFS) Remove(name string) error {
	return g.runIfLinked(func() error { return g.FS.Remove(name) })
}

func (g guardedFS) RemoveAll(name string) error {
	return g.runIfLinked(func() error { return g.FS.RemoveAll(name) })
}

func (g guardedFS) runIfLinked(operation func() error) error {
	if err := g.lock.Check(); err != nil {
		return err
	}
	return operation()
}
