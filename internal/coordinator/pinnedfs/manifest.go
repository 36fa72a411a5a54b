package pinnedfs

import (
	"bytes"
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// No descriptor keeps the content of a truncated file. Tables are too large for a copy in memory, but a manifest is
// not, and without it no table can be used. Pebble only appends to a manifest.
const (
	manifestPrefix = "MANIFEST-"
	// readBackBytes exceeds the longest run of zeros that ends a write, so a hole before the next write changes them.
	readBackBytes = 512
)

// beginManifest precedes the first write to an empty file.
func (w *writer) beginManifest() {
	w.fs.mutex.Lock()
	defer w.fs.mutex.Unlock()
	w.isManifest, w.pin.content = true, []byte{}
}

// appendToManifest reads the preceding bytes back, because a write gives a truncated file its expected size again.
func (w *writer) appendToManifest(file vfs.File, data []byte) (int, error) {
	count, err := w.appendData(file, bytes.Clone(data)) // A vfs.File may modify its argument.
	w.fs.mutex.Lock()
	previous := *w.pin
	w.pin.content = append(w.pin.content, data[:count]...)
	w.fs.mutex.Unlock()
	if err != nil || previous.path == "" {
		return count, err
	}
	offset := max(len(previous.content)-readBackBytes, 0)
	actual := make([]byte, len(previous.content)-offset)
	if _, err := previous.file.ReadAt(actual, int64(offset)); err != nil && !errors.Is(err, io.EOF) {
		return count, err
	}
	w.fs.mutex.Lock()
	defer w.fs.mutex.Unlock()
	w.pin.hasHole = w.pin.hasHole || !bytes.Equal(actual, previous.content[offset:])
	return count, nil
}
