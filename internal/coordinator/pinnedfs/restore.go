package pinnedfs

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/base/disk"
)

const (
	// copyFileName holds a file until its copy is durable. It is in the file's own directory, which may be on another
	// file system than the root.
	copyFileName      = "restoring" + disk.TemporarySuffix
	restoreRetryDelay = time.Second
)

// ErrDirectoryReplaced is wrapped by the error for a directory whose path now leads to other files or to another file
// system, as after a mount. Nothing is restored into it.
var ErrDirectoryReplaced = errors.New("the directory was replaced while it was in use")

// restoreIfUnlinked calls Restore if path is pinned and leads to no file or to another one.
func (fs *FS) restoreIfUnlinked(path string) error {
	_, err := fs.statAndRestore(path)
	return err
}

// statAndRestore is restoreIfUnlinked that also describes a pinned file that was at its path. Otherwise info is nil.
func (fs *FS) statAndRestore(path string) (info vfs.FileInfo, err error) {
	held, isPinned := fs.getPin(path)
	if !isPinned {
		return nil, nil
	}
	if info, err = fs.statLink(held); !errors.Is(err, disk.ErrUnlinked) {
		return info, err
	}
	return nil, fs.Restore()
}

// listUnlinked returns the paths that do not lead to their pinned files, each directory before its content.
func (fs *FS) listUnlinked() (paths []string) {
	fs.mutex.Lock()
	pins := make([]pin, 0, len(fs.pins))
	for _, held := range fs.pins {
		pins = append(pins, *held)
	}
	fs.mutex.Unlock()
	for _, held := range pins {
		if _, err := fs.statLink(held); errors.Is(err, disk.ErrUnlinked) && !fs.isChangedByProcess(held) {
			paths = append(paths, held.path)
		}
	}
	slices.Sort(paths)
	return paths
}

// isChangedByProcess reports whether the process is unlinking the file of held, or has done so since that was copied.
func (fs *FS) isChangedByProcess(held pin) bool {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	current := fs.pins[held.path]
	return current == nil || current.file != held.file ||
		slices.ContainsFunc(fs.unlinkingPaths, func(root string) bool { return isInTree(held.path, root) })
}

// Restore returns once every pinned file is durable at its path. Writes and syncs wait meanwhile, and open files stay
// readable. An exit would destroy the files, so it retries after a failure, such as a full disk, until the context of
// New is done.
func (fs *FS) Restore() error {
	if len(fs.listUnlinked()) == 0 {
		return nil
	}
	_ = fs.changes.Acquire(context.Background(), math.MaxInt64)
	defer fs.changes.Release(math.MaxInt64)
	for paths := fs.listUnlinked(); len(paths) > 0; paths = fs.listUnlinked() {
		err := fs.restorePaths(paths)
		fs.onRestore(paths, err)
		if err != nil && (errors.Is(err, ErrDirectoryReplaced) || !async.Sleep(fs.ctx, restoreRetryDelay)) {
			return err
		}
	}
	return nil
}

func (fs *FS) restorePaths(paths []string) error {
	if slices.Contains(paths, fs.root) {
		if err := fs.checkRootIsVacant(); err != nil {
			return err
		}
	}
	for _, path := range paths {
		if err := fs.restorePath(path); err != nil {
			return fmt.Errorf("restore %s: %w", path, err)
		}
		fs.restoredCount.Add(1)
	}
	return nil
}

// checkRootIsVacant returns nil if the root's path leads to nothing or to an empty directory, on its own file system.
func (fs *FS) checkRootIsVacant() error {
	if names, _ := fs.FS.List(fs.root); len(names) > 0 {
		return fmt.Errorf("%s holds %d other files: %w", fs.root, len(names), ErrDirectoryReplaced)
	}
	root, _ := fs.getPin(fs.root)
	for path := fs.root; ; path = filepath.Dir(path) {
		info, err := fs.FS.Stat(path)
		switch {
		case errors.Is(err, os.ErrNotExist) && path != filepath.Dir(path):
		case err == nil && info.DeviceID() != root.info.DeviceID():
			return fmt.Errorf("%s is on another file system: %w", path, ErrDirectoryReplaced)
		default:
			return err
		}
	}
}

// restorePath changes the pin last, so that a failed attempt leaves the file unlinked.
func (fs *FS) restorePath(path string) (err error) {
	held, _ := fs.getPin(path)
	if held.info.IsDir() {
		err = disk.CreateDirectory(fs.FS, path)
	} else {
		err = fs.copyBack(held)
	}
	if err != nil {
		return err
	}
	for w := range held.writers {
		reopened, err := fs.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		_ = w.closeCopy() // The new copy has all that was written to it.
		w.current = reopened
	}
	file, info, err := fs.openPin(path)
	if err != nil {
		return err
	}
	fs.mutex.Lock()
	fs.pins[path].file, fs.pins[path].info, fs.pins[path].hasHole = file, info, false
	fs.mutex.Unlock()
	return held.file.Close()
}

func (fs *FS) copyBack(held pin) error {
	copyPath := filepath.Join(filepath.Dir(held.path), copyFileName)
	file, err := fs.FS.Create(copyPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	var source io.ReaderAt = held.file
	if held.content != nil {
		source = bytes.NewReader(held.content)
	}
	if _, err = io.Copy(file, io.NewSectionReader(source, 0, math.MaxInt64)); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = fs.FS.Rename(copyPath, held.path)
	}
	if err != nil {
		return errors.Join(err, fs.FS.RemoveAll(copyPath))
	}
	return disk.SyncDirectory(fs.FS, filepath.Dir(held.path))
}
