package pinnedfs

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// runChange calls change while no restoration runs.
func (fs *FS) runChange(change func() error) error {
	_ = fs.changes.Acquire(context.Background(), 1) // Only the context can fail it.
	defer fs.changes.Release(1)
	return change()
}

// changeEntries is runChange after the restoration of paths and of their directories.
func (fs *FS) changeEntries(change func() error, paths ...string) error {
	for _, path := range paths {
		if err := errors.Join(fs.restoreIfUnlinked(filepath.Dir(path)), fs.restoreIfUnlinked(path)); err != nil {
			return err
		}
	}
	return fs.runChange(change)
}

// Create implements vfs.FS.
func (fs *FS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.openWriter(name, func() (vfs.File, error) { return fs.FS.Create(name, category) })
	if w, isPinned := file.(*writer); isPinned && strings.HasPrefix(filepath.Base(name), manifestPrefix) {
		w.beginManifest()
	}
	return file, err
}

// OpenReadWrite implements vfs.FS.
func (fs *FS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return fs.openWriter(name, func() (vfs.File, error) { return fs.FS.OpenReadWrite(name, category, options...) })
}

// ReuseForWrite implements vfs.FS.
func (fs *FS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := fs.Rename(oldName, newName); err != nil {
		return nil, err
	}
	return fs.OpenReadWrite(newName, category)
}

// Open implements vfs.FS.
func (fs *FS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if err := fs.restoreIfUnlinked(name); err != nil {
		return nil, err
	}
	return fs.FS.Open(name, options...)
}

// OpenDir implements vfs.FS.
func (fs *FS) OpenDir(name string) (vfs.File, error) {
	if err := fs.restoreIfUnlinked(name); err != nil {
		return nil, err
	}
	restoredCount := fs.GetRestoredCount()
	file, err := fs.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return &directory{File: file, fs: fs, path: name, restoredCount: restoredCount}, nil
}

// Stat implements vfs.FS.
func (fs *FS) Stat(name string) (vfs.FileInfo, error) {
	if err := fs.restoreIfUnlinked(name); err != nil {
		return nil, err
	}
	return fs.FS.Stat(name)
}

// List implements vfs.FS.
func (fs *FS) List(name string) ([]string, error) {
	if err := fs.Restore(); err != nil {
		return nil, err
	}
	return fs.FS.List(name)
}

// GetDiskUsage implements vfs.FS.
func (fs *FS) GetDiskUsage(name string) (vfs.DiskUsage, error) {
	if err := fs.restoreIfUnlinked(name); err != nil {
		return vfs.DiskUsage{}, err
	}
	return fs.FS.GetDiskUsage(name)
}

// Link implements vfs.FS.
func (fs *FS) Link(oldName, newName string) error {
	return fs.changeEntries(func() error {
		if err := fs.FS.Link(oldName, newName); err != nil {
			return err
		}
		return fs.pinTree(newName)
	}, oldName, newName)
}

// Rename implements vfs.FS.
func (fs *FS) Rename(oldName, newName string) error {
	return fs.changeEntries(func() error {
		defer fs.beginUnlinking(oldName)()
		defer fs.beginUnlinking(newName)()
		if err := fs.FS.Rename(oldName, newName); err != nil {
			return err
		}
		if _, isPinned := fs.getPin(oldName); !isPinned || !fs.isKept(newName) {
			fs.unpinTree(oldName)
			fs.unpinTree(newName)
			return fs.pinTree(newName)
		}
		fs.mutex.Lock()
		replaced := fs.takeTree(newName)
		for _, moved := range fs.takeTree(oldName) {
			moved.path = filepath.Clean(newName) + strings.TrimPrefix(moved.path, filepath.Clean(oldName))
			fs.pins[moved.path] = moved
		}
		fs.mutex.Unlock()
		fs.releasePins(replaced...)
		return nil
	}, oldName, newName)
}

// MkdirAll implements vfs.FS.
func (fs *FS) MkdirAll(name string, mode os.FileMode) error {
	return fs.changeEntries(func() error {
		err := fs.FS.MkdirAll(name, mode)
		for path := filepath.Clean(name); err == nil && fs.isKept(path); path = filepath.Dir(path) {
			if _, isPinned := fs.getPin(path); isPinned {
				break
			}
			_, err = fs.addPin(path)
		}
		return err
	}, name)
}

// Remove implements vfs.FS.
func (fs *FS) Remove(name string) error {
	return fs.runChange(func() error {
		defer fs.beginUnlinking(name)()
		err := fs.FS.Remove(name)
		if err == nil || errors.Is(err, os.ErrNotExist) {
			if fs.unpinTree(name) {
				return nil
			}
		}
		return err
	})
}

// RemoveAll implements vfs.FS.
func (fs *FS) RemoveAll(name string) error {
	return fs.runChange(func() error {
		defer fs.beginUnlinking(name)()
		defer fs.unpinTree(name)
		return fs.FS.RemoveAll(name)
	})
}

// Unwrap implements vfs.FS.
func (fs *FS) Unwrap() vfs.FS {
	return fs.FS
}
