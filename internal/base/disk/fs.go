// Package disk is the file system layer of all roles: data directories, small state files and sparse files.
package disk

import (
	"errors"
	"io"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// PageBytes is the unit of allocation, of hole punching and of direct I/O.
const PageBytes = 4096

// FS is a Pebble file system that also provides sparse files.
type FS interface {
	vfs.FS
	// OpenSparseFile opens name for reading and writing, and creates it if it does not exist.
	OpenSparseFile(name string) (SparseFile, error)
	// CountInodes returns zeros if the file system that holds path has no fixed number of inodes.
	CountInodes(path string) (totalCount, freeCount uint64, err error)
	// RetainsHoles reports whether the file system that holds path is known to free an extent only as a whole.
	RetainsHoles(path string) bool
}

// SparseFile is a file with positional I/O and explicit allocation. It is safe for concurrent use.
type SparseFile interface {
	io.ReaderAt
	io.Closer
	// ReadUncached is ReadAt into the concatenation of buffers, from the device even if the page cache holds the range.
	// The offset and each length and address should be multiples of PageBytes; other reads use the cache.
	ReadUncached(offset int64, buffers ...[]byte) (int, error)
	// WritePages writes the concatenation of buffers at offset. The offset and each length are multiples of PageBytes.
	WritePages(offset int64, buffers ...[]byte) error
	// Sync makes all completed writes and the file's size durable.
	Sync() error
	// Allocate reserves disk space for a range and extends the file to cover it. New bytes read as zeros.
	Allocate(offset, length int64) error
	// PunchHole frees a page-aligned range, which then reads as zeros.
	PunchHole(offset, length int64) error
	Truncate(size int64) error
	// GetSize returns the length of the file and the disk space that it occupies.
	GetSize() (size, allocatedBytes int64, err error)
}

// IsFull reports whether err means that the file system or a quota has no space left.
func IsFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// IgnoreFull returns err unless IsFull accepts it.
func IgnoreFull(err error) error {
	if IsFull(err) {
		return nil
	}
	return err
}

// IsDamaged reports whether err means that stored bytes are wrong or that the disk cannot read them.
func IsDamaged(err error) bool {
	return errors.Is(err, ErrCorrupt) ||
		slices.ContainsFunc(damageErrors, func(code error) bool { return errors.Is(err, code) })
}

// SyncDirectory makes the creation, renaming and removal of the entries of directory durable.
func SyncDirectory(fs vfs.FS, directory string) error {
	file, err := fs.OpenDir(directory)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
