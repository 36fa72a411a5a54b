// Package pinnedfs keeps a process's files from being destroyed under it. Writes and syncs of an unlinked file succeed,
// and its content is lost when the process exits. This file system holds a descriptor of every file in a directory, and
// writes a file back from that descriptor if anything else unlinks or replaces it. It writes a manifest of
// Pebble back from memory, so that also survives a truncation.
package pinnedfs

import (
	"context"
	"math"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"
)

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
