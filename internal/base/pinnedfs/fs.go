// Package pinnedfs keeps a process's files from being destroyed under it. Writes and syncs of an unlinked file succeed,
// and its content is lost when the process exits. This file system holds a descriptor of every file in a directory, and
// writes a file back from that descriptor if anything else unlinks or replaces it.
package pinnedfs

import (
	"context"
	"errors"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"github.com/zalvora/zalstore/internal/base/disk"
)

// lockFileName is never pinned, because closing any descriptor of a file releases the process's POSIX lock on it.
const lockFileName = "LOCK"

// pin holds one file or directory. FS.mutex guards its fields.
type pin struct {
	// path is empty once the process has removed the file.
	path    string
	file    vfs.File
	info    vfs.FileInfo
	writers map[*writer]struct{}
}

// FS is a vfs.FS that pins some entries of one directory and all that is below them. The process changes those through
// no other file system. The sync of such a file returns only once the file is at its path.
type FS struct {
	vfs.FS
	root      string
	keptNames []string
	// ctx ends the attempts of a restoration that fails.
	ctx context.Context
	// onRestore receives the outcome of each attempt to restore files.
	onRestore     func(paths []string, err error)
	restoredCount atomic.Uint64

	// changes is held with weight 1 by every change, and exclusively by a restoration.
	changes *semaphore.Weighted
	// mutex is never held during I/O.
	mutex sync.Mutex
	pins  map[string]*pin
	// unlinkingPaths holds the paths that a change in progress may have unlinked without having updated pins.
	unlinkingPaths []string
}

// New pins the existing directory and its entries with keptNames. The caller calls Restore periodically, and then
// Close.
func New(
	ctx context.Context, fs vfs.FS, directory string, keptNames []string, onRestore func(paths []string, err error),
) (*FS, error) {
	pinned := &FS{
		FS: fs, root: filepath.Clean(directory), keptNames: keptNames, ctx: ctx, onRestore: onRestore,
		changes: semaphore.NewWeighted(math.MaxInt64), pins: map[string]*pin{},
	}
	if err := pinned.pinTree(pinned.root); err != nil {
		pinned.Close()
		return nil, err
	}
	return pinned, nil
}

// Close releases the descriptors.
func (fs *FS) Close() {
	fs.unpinTree(fs.root)
}

// GetRestoredCount returns the number of files and directories that have been restored.
func (fs *FS) GetRestoredCount() uint64 {
	return fs.restoredCount.Load()
}

// CountRestoredFile adds a file that its owner has restored to GetRestoredCount.
func (fs *FS) CountRestoredFile() {
	fs.restoredCount.Add(1)
}

func (fs *FS) isKept(path string) bool {
	relativePath, err := filepath.Rel(fs.root, path)
	firstName, _, _ := strings.Cut(relativePath, "/")
	return err == nil && (firstName == "." || slices.Contains(fs.keptNames, firstName)) &&
		filepath.Base(path) != lockFileName && filepath.Base(path) != copyFileName
}

// pinTree pins what is kept of path and of its content.
func (fs *FS) pinTree(path string) error {
	if !fs.isKept(path) {
		return nil
	}
	added, err := fs.addPin(path)
	if err != nil || !added.info.IsDir() {
		return err
	}
	if fs.hasOtherPath(added) {
		fs.unpinTree(path)
		return nil
	}
	names, err := fs.FS.List(path)
	for _, name := range names {
		// A file that cannot be opened is left to its owner, which may not need it.
		_ = fs.pinTree(filepath.Join(path, name))
	}
	return err
}

// hasOtherPath reports whether a directory is also pinned elsewhere, as through a symbolic link. The process's changes
// at one path would then look like deletions at the other.
func (fs *FS) hasOtherPath(directory *pin) bool {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	for _, held := range fs.pins {
		if held != directory && disk.IsSameFile(held.info, directory.info) {
			return true
		}
	}
	return false
}

func (fs *FS) openPin(path string) (vfs.File, vfs.FileInfo, error) {
	file, err := fs.FS.Open(path)
	if err != nil {
		return nil, nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, nil, errors.Join(err, file.Close())
	}
	return file, info, nil
}

// addPin pins what is at path, in place of any earlier file.
func (fs *FS) addPin(path string) (*pin, error) {
	file, info, err := fs.openPin(path)
	if err != nil {
		return nil, err
	}
	added := &pin{path: filepath.Clean(path), file: file, info: info, writers: map[*writer]struct{}{}}
	fs.mutex.Lock()
	replaced := fs.pins[added.path]
	fs.pins[added.path] = added
	fs.mutex.Unlock()
	if replaced != nil {
		fs.releasePins(replaced)
	}
	return added, nil
}

// takeTree removes the pins of path and of what is below it from the map. The caller holds the mutex.
func (fs *FS) takeTree(path string) (taken []*pin) {
	path = filepath.Clean(path)
	if held := fs.pins[path]; held != nil && !held.info.IsDir() {
		delete(fs.pins, path)
		return []*pin{held}
	}
	maps.DeleteFunc(fs.pins, func(candidate string, held *pin) bool {
		isTaken := isInTree(candidate, path)
		if isTaken {
			taken = append(taken, held)
		}
		return isTaken
	})
	return taken
}

// isInTree takes clean paths.
func isInTree(path, root string) bool {
	return path == root || root == "." || strings.HasPrefix(path, strings.TrimSuffix(root, "/")+"/")
}

// beginUnlinking keeps the search for unlinked files away from the tree at path until end is called. A restoration that
// finds nothing to do would still make every write wait for the slowest sync in progress.
func (fs *FS) beginUnlinking(path string) (end func()) {
	path = filepath.Clean(path)
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	fs.unlinkingPaths = append(fs.unlinkingPaths, path)
	return func() {
		fs.mutex.Lock()
		defer fs.mutex.Unlock()
		index := slices.Index(fs.unlinkingPaths, path)
		fs.unlinkingPaths = slices.Delete(fs.unlinkingPaths, index, index+1)
	}
}

func (fs *FS) unpinTree(path string) (wasPinned bool) {
	fs.mutex.Lock()
	taken := fs.takeTree(path)
	fs.mutex.Unlock()
	fs.releasePins(taken...)
	return len(taken) > 0
}

func (fs *FS) releasePins(released ...*pin) {
	for _, held := range released {
		fs.mutex.Lock()
		file := held.file
		held.path = ""
		fs.mutex.Unlock()
		_ = file.Close() // It was only read.
	}
}

// getPin returns a copy of the pin of path.
func (fs *FS) getPin(path string) (held pin, ok bool) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	if found := fs.pins[filepath.Clean(path)]; found != nil {
		return *found, true
	}
	return pin{}, false
}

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
	return fs.openWriter(name, func() (vfs.File, error) { return fs.FS.Create(name, category) })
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

// statLink returns an error that wraps disk.ErrUnlinked unless the pinned file is at its path.
func (fs *FS) statLink(held pin) (vfs.FileInfo, error) {
	return disk.NewLinkTo(fs.FS, held.path, held.info).Stat()
}
