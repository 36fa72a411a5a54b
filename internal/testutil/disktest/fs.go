// Package disktest provides an in-memory disk.FS that simulates power loss, full and stalled disks, I/O errors and
// bit rot. It works inside a testing/synctest bubble.
package disktest

import (
	"errors"
	"io"
	"maps"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/zalvora/zalstore/internal/base/disk"
)

const defaultCapacityBytes = 1 << 40

// FS is one simulated disk. Relative paths start at its root.
type FS struct {
	injector atomic.Pointer[Injector]

	// mutex guards the following fields and all inodes.
	mutex         sync.Mutex
	root          *inode
	capacityBytes int64
	// inodeLimit is 0 if there is none.
	inodeLimit int
}

var _ disk.FS = (*FS)(nil)

// New returns an empty disk of 1 TiB.
func New() *FS {
	return &FS{root: newDirectory(), capacityBytes: defaultCapacityBytes}
}

// runOperation consults the injector and then runs action under the mutex.
func (fs *FS) runOperation(kind OperationKind, name string, action func() error) error {
	var err error
	if injector := fs.injector.Load(); injector != nil && *injector != nil {
		err = (*injector)(Operation{Kind: kind, Path: name})
	}
	if err == nil {
		fs.mutex.Lock()
		defer fs.mutex.Unlock()
		err = action()
	}
	if err != nil {
		return &os.PathError{Op: string(kind), Path: name, Err: err}
	}
	return nil
}

func splitPath(name string) []string {
	return strings.FieldsFunc(path.Clean("/"+name), func(character rune) bool { return character == '/' })
}

func (fs *FS) findInode(name string) (*inode, error) {
	node := fs.root
	for _, component := range splitPath(name) {
		if node = node.children[component]; node == nil {
			return nil, syscall.ENOENT
		}
	}
	return node, nil
}

func (fs *FS) findParent(name string) (*inode, error) {
	parent, err := fs.findInode(path.Dir(path.Clean(name)))
	if err == nil && !parent.isDirectory() {
		return nil, syscall.ENOTDIR
	}
	return parent, err
}

// setEntry makes name refer to node, or removes it if node is nil.
func (fs *FS) setEntry(name string, node *inode) error {
	parent, err := fs.findParent(name)
	if err == nil {
		parent.changeEntries(entryChange{path.Base(name): node})
	}
	return err
}

// Create implements vfs.FS.
func (fs *FS) Create(name string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	node := newFile()
	err := fs.runOperation(Create, name, func() error {
		if fs.lacksInode() {
			return syscall.ENOSPC
		}
		return fs.setEntry(name, node)
	})
	if err != nil {
		return nil, err
	}
	return &file{fs: fs, name: name, node: node}, nil
}

// Open implements vfs.FS.
func (fs *FS) Open(name string, _ ...vfs.OpenOption) (vfs.File, error) {
	opened := &file{fs: fs, name: name}
	err := fs.runOperation(Open, name, func() (err error) {
		opened.node, err = fs.findInode(name)
		return err
	})
	if err != nil {
		return nil, err
	}
	return opened, nil
}

// OpenReadWrite implements vfs.FS.
func (fs *FS) OpenReadWrite(name string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	opened, err := fs.Open(name)
	if errors.Is(err, os.ErrNotExist) {
		return fs.Create(name, category)
	}
	return opened, err
}

// OpenSparseFile implements disk.FS.
func (fs *FS) OpenSparseFile(name string) (disk.SparseFile, error) {
	opened, err := fs.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	return opened.(*file), nil
}

// OpenDir implements vfs.FS.
func (fs *FS) OpenDir(name string) (vfs.File, error) {
	return fs.Open(name)
}

// Link implements vfs.FS.
func (fs *FS) Link(oldName, newName string) error {
	return fs.runOperation(Create, newName, func() error {
		node, err := fs.findInode(oldName)
		if err != nil {
			return err
		}
		if _, err := fs.findInode(newName); err == nil {
			return syscall.EEXIST
		}
		return fs.setEntry(newName, node)
	})
}

// Remove implements vfs.FS.
func (fs *FS) Remove(name string) error {
	return fs.runOperation(Remove, name, func() error {
		node, err := fs.findInode(name)
		if err != nil {
			return err
		}
		if len(node.children) > 0 {
			return syscall.ENOTEMPTY
		}
		return fs.setEntry(name, nil)
	})
}

// RemoveAll implements vfs.FS.
func (fs *FS) RemoveAll(name string) error {
	err := fs.runOperation(Remove, name, func() error { return fs.setEntry(name, nil) })
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return err
}

// Rename implements vfs.FS. It is atomic across a crash only within one directory.
func (fs *FS) Rename(oldName, newName string) error {
	return fs.runOperation(Rename, newName, func() error {
		node, err := fs.findInode(oldName)
		if err != nil {
			return err
		}
		newParent, err := fs.findParent(newName)
		if err != nil {
			return err
		}
		if replaced := newParent.children[path.Base(newName)]; replaced != nil && len(replaced.children) > 0 {
			return syscall.ENOTEMPTY
		}
		if oldParent, _ := fs.findParent(oldName); oldParent != newParent {
			return errors.Join(fs.setEntry(newName, node), fs.setEntry(oldName, nil))
		}
		change := entryChange{path.Base(oldName): nil}
		change[path.Base(newName)] = node
		newParent.changeEntries(change)
		return nil
	})
}

// ReuseForWrite implements vfs.FS.
func (fs *FS) ReuseForWrite(oldName, newName string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	if err := fs.Rename(oldName, newName); err != nil {
		return nil, err
	}
	return fs.Open(newName)
}

// MkdirAll implements vfs.FS.
func (fs *FS) MkdirAll(directory string, _ os.FileMode) error {
	return fs.runOperation(Create, directory, func() error {
		node := fs.root
		for _, component := range splitPath(directory) {
			if node.children[component] == nil {
				if fs.lacksInode() {
					return syscall.ENOSPC
				}
				node.changeEntries(entryChange{component: newDirectory()})
			}
			if node = node.children[component]; !node.isDirectory() {
				return syscall.ENOTDIR
			}
		}
		return nil
	})
}

// Lock implements vfs.FS. The disks that Clone and Crash return hold no locks.
func (fs *FS) Lock(name string) (io.Closer, error) {
	opened, err := fs.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	lock := opened.(*file)
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	if holder := lock.node.lockHolder; holder != nil && !holder.isClosed {
		return nil, syscall.EAGAIN
	}
	lock.node.lockHolder = lock
	return lock, nil
}

// List implements vfs.FS.
func (fs *FS) List(directory string) (names []string, err error) {
	err = fs.runOperation(Open, directory, func() error {
		node, err := fs.findInode(directory)
		if err == nil {
			names = slices.Sorted(maps.Keys(node.children))
		}
		return err
	})
	return names, err
}

// Stat implements vfs.FS.
func (fs *FS) Stat(name string) (vfs.FileInfo, error) {
	opened, err := fs.Open(name)
	if err != nil {
		return nil, err
	}
	return opened.Stat()
}

// GetDiskUsage implements vfs.FS.
func (fs *FS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	usedBytes := fs.root.sumAllocatedBytes()
	return vfs.DiskUsage{
		AvailBytes: uint64(max(fs.capacityBytes-usedBytes, 0)),
		TotalBytes: uint64(fs.capacityBytes),
		UsedBytes:  uint64(usedBytes),
	}, nil
}

// PathBase implements vfs.FS.
func (*FS) PathBase(name string) string { return path.Base(name) }

// PathJoin implements vfs.FS.
func (*FS) PathJoin(components ...string) string { return path.Join(components...) }

// PathDir implements vfs.FS.
func (*FS) PathDir(name string) string { return path.Dir(name) }

// Unwrap implements vfs.FS.
func (*FS) Unwrap() vfs.FS { return nil }

// RetainsHoles implements disk.FS.
func (*FS) RetainsHoles(string) bool { return false }
