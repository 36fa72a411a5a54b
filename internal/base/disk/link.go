package disk

import (
	"errors"
	"fmt"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrUnlinked is wrapped by the error for an open file that a restart would not find. Writes and syncs of such a file
// still succeed, and its content is freed when the process exits.
var ErrUnlinked = errors.New("file was unlinked, moved or replaced while it was open")

// Link is the association of a path with the file that it named at one time.
type Link struct {
	fs   vfs.FS
	path string
	info vfs.FileInfo
}

// NewLink records the file at path. The caller has just opened that file and keeps it open, so that no other file can
// get its inode number.
func NewLink(fs vfs.FS, path string) (Link, error) {
	info, err := fs.Stat(path)
	return Link{fs: fs, path: path, info: info}, convertMissingFile(path, err)
}

// NewLinkTo is NewLink for the open file that info describes.
func NewLinkTo(fs vfs.FS, path string, info vfs.FileInfo) Link {
	return Link{fs: fs, path: path, info: info}
}

// Check returns an error that wraps ErrUnlinked unless the path still names the recorded file. Unlike a link count,
// that also detects a moved directory and a mount over it.
func (l Link) Check() error {
	_, err := l.Stat()
	return err
}

// Stat is Check that also returns the current description of the file.
func (l Link) Stat() (vfs.FileInfo, error) {
	info, err := l.fs.Stat(l.path)
	if err == nil && !IsSameFile(l.info, info) {
		return nil, fmt.Errorf("%s: %w", l.path, ErrUnlinked)
	}
	return info, convertMissingFile(l.path, err)
}

func convertMissingFile(path string, err error) error {
	if errors.Is(err, os.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		return fmt.Errorf("%s: %w", path, ErrUnlinked)
	}
	return err
}

// IsSameFile reports whether two results of Stat on one FS describe the same inode.
func IsSameFile(left, right vfs.FileInfo) bool {
	leftStatus, isLeftNative := left.Sys().(*syscall.Stat_t)
	rightStatus, isRightNative := right.Sys().(*syscall.Stat_t)
	if isLeftNative && isRightNative {
		return leftStatus.Dev == rightStatus.Dev && leftStatus.Ino == rightStatus.Ino
	}
	return left.Sys() == right.Sys()
}
