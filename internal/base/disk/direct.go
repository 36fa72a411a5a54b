package disk

import (
	"errors"
	"syscall"
	"unsafe"
)

// MinDirectWriteBytes is the size from which a write bypasses the page cache (journal/direct-io.md).
const MinDirectWriteBytes = 128 << 10

// dualFile is a file that is also open for direct I/O, which it uses for large writes and uncached reads.
type dualFile struct {
	osFile
	direct osFile
}

// measureBuffers returns the size of buffers, and whether direct I/O can transfer them at offset.
func measureBuffers(offset int64, buffers [][]byte) (totalBytes int, isAligned bool) {
	alignmentBits := uintptr(offset)
	for _, buffer := range buffers {
		totalBytes += len(buffer)
		alignmentBits |= uintptr(len(buffer)) | uintptr(unsafe.Pointer(unsafe.SliceData(buffer)))
	}
	return totalBytes, alignmentBits%PageBytes == 0
}

func (f dualFile) WritePages(offset int64, buffers ...[]byte) error {
	totalBytes, isAligned := measureBuffers(offset, buffers)
	if totalBytes < MinDirectWriteBytes || !isAligned {
		return f.osFile.WritePages(offset, buffers...)
	}
	asyncBytes, err := f.direct.tryWriteAsync(offset, buffers)
	if err != nil || asyncBytes == totalBytes {
		return err
	}
	return f.direct.WritePages(offset+int64(asyncBytes), skipBytes(buffers, asyncBytes)...)
}

func (f dualFile) ReadUncached(offset int64, buffers ...[]byte) (int, error) {
	asyncBytes := f.direct.tryReadAsync(offset, buffers)
	readBytes, err := f.direct.readBuffers(offset+int64(asyncBytes), skipBytes(buffers, asyncBytes))
	if errors.Is(err, syscall.EINVAL) { // The request is not aligned to the device's sectors.
		return f.readBuffers(offset, buffers)
	}
	return asyncBytes + readBytes, err
}

func (f dualFile) Close() error {
	return errors.Join(f.osFile.Close(), f.direct.Close())
}
