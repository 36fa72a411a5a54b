package pebbleguard

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"
)

// sampleBytes of each end of a table cover its first rows with their sequence numbers, and its properties.
const sampleBytes = 4 << 10

// tableFingerprint tells a table from the others. Block checksums do not, because they depend on no table's identity.
type tableFingerprint struct {
	size               int64
	headHash, tailHash uint64
}

// tableSizeFS refuses to read a table whose fingerprint has changed since it was written or first seen. Pebble compares
// only sizes with its manifest, and only at the start, so it would read another table that has been copied over one.
type tableSizeFS struct {
	vfs.FS
	// reportDamage fails the store, and returns its error.
	reportDamage func(error) error
	// fingerprints maps a table's path to a tableFingerprint.
	fingerprints sync.Map
}

// IsTablePath reports whether path names one of Pebble's tables.
func IsTablePath(path string) bool {
	return strings.HasSuffix(path, ".sst")
}

func (fs *tableSizeFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(path, category)
	if err != nil || !IsTablePath(path) {
		return file, err
	}
	return &writtenTable{File: file, fs: fs, path: path}, nil
}

// Stat records the tables that Pebble's check at the start accepts.
func (fs *tableSizeFS) Stat(path string) (vfs.FileInfo, error) {
	if _, isKnown := fs.fingerprints.Load(path); !isKnown && IsTablePath(path) {
		// The first read of the table reports an I/O error.
		if file, err := fs.Open(path); err == nil {
			_ = file.Close() // It was only read.
		}
	}
	return fs.FS.Stat(path)
}

func (fs *tableSizeFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(path, options...)
	if err != nil || !IsTablePath(path) {
		return file, err
	}
	table := &openedTable{File: file, fs: fs, path: path}
	if err := table.checkFingerprint(); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return table, nil
}

func (fs *tableSizeFS) Remove(path string) error {
	fs.fingerprints.Delete(path)
	return fs.FS.Remove(path)
}

func (fs *tableSizeFS) Unwrap() vfs.FS {
	return fs.FS
}

type openedTable struct {
	vfs.File
	fs   *tableSizeFS
	path string
	// checkedTime is the modification time at which the fingerprint was last correct.
	checkedTime atomic.Pointer[time.Time]
}

// ReadAt checks after the read, because a write changes the modification time before the content.
func (t *openedTable) ReadAt(destination []byte, offset int64) (int, error) {
	byteCount, err := t.File.ReadAt(destination, offset)
	if err := t.checkFingerprint(); err != nil {
		return 0, err
	}
	return byteCount, err
}

// checkFingerprint reads the table only if its modification time has changed, which by itself is no damage.
func (t *openedTable) checkFingerprint() error {
	info, err := t.Stat()
	if checked := t.checkedTime.Load(); err != nil || checked != nil && checked.Equal(info.ModTime()) {
		return err
	}
	length := min(info.Size(), sampleBytes)
	head, tail := make([]byte, length), make([]byte, length)
	if _, err = t.File.ReadAt(head, 0); err == nil {
		_, err = t.File.ReadAt(tail, info.Size()-length)
	}
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	actual := tableFingerprint{info.Size(), xxh3.Hash(head), xxh3.Hash(tail)}
	if expected, _ := t.fs.fingerprints.LoadOrStore(t.path, actual); expected != actual {
		return t.fs.reportDamage(fmt.Errorf("%s has the fingerprint %+v, expected %+v", t.path, actual, expected))
	}
	t.checkedTime.Store(new(info.ModTime()))
	return nil
}

type writtenTable struct {
	vfs.File
	fs         *tableSizeFS
	path       string
	size       int64
	head, tail []byte
}

// Write samples content first, because a vfs.File may modify it. Pebble reads no table after a failed write.
func (t *writtenTable) Write(content []byte) (int, error) {
	t.size += int64(len(content))
	t.head = append(t.head, content[:min(len(content), sampleBytes-len(t.head))]...)
	t.tail = append(t.tail, content[max(len(content)-sampleBytes, 0):]...)
	t.tail = t.tail[max(len(t.tail)-sampleBytes, 0):]
	return t.File.Write(content)
}

func (t *writtenTable) Close() error {
	t.fs.fingerprints.Store(t.path, tableFingerprint{t.size, xxh3.Hash(t.head), xxh3.Hash(t.tail)})
	return t.File.Close()
}
