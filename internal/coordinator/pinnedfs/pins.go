package pinnedfs

import (
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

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
	// content is what the process has written to a manifest that it created, and nil for any other file.
	content []byte
	// hasHole means that a write has followed a truncation of such a file.
	hasHole bool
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

// statLink returns an error that wraps disk.ErrUnlinked unless the pinned file is at its path, with all of its content.
func (fs *FS) statLink(held pin) (vfs.FileInfo, error) {
	info, err := disk.NewLinkTo(fs.FS, held.path, held.info).Stat()
	if err == nil && (held.hasHole || info.Size() < int64(len(held.content))) {
		return nil, fmt.Errorf("%s was truncated: %w", held.path, disk.ErrUnlinked)
	}
	return info, err
}
