package disk

import (
	"errors"
	"math"
	"unsafe"
)

// ioMode selects a row of directThresholds at link time, to compare them:
//
//	go build -ldflags "-X github.com/zalvora/zalstore/internal/disk.ioMode=direct" ./cmd/zalstore
var ioMode = "buffered"

// directThresholds holds the sizes from which a write and a read bypass the page cache.
var directThresholds = map[string]struct{ writeBytes, readBytes int }{
	"buffered":            {writeBytes: math.MaxInt, readBytes: math.MaxInt},
	"direct":              {writeBytes: 0, readBytes: 0},
	"direct-writes":       {writeBytes: 0, readBytes: math.MaxInt},
	"direct-large":        {writeBytes: 128 << 10, readBytes: 128 << 10},
	"direct-large-writes": {writeBytes: 128 << 10, readBytes: math.MaxInt},
}[ioMode]

// dualFile is a file that is open for both buffered and direct I/O.
type dualFile struct {
	osFile
	direct osFile
}

func (f dualFile) selectFile(minDirectBytes int, offset int64, buffers ...[]byte) osFile {
	totalBytes, alignmentBits := 0, uintptr(offset)
	for _, buffer := range buffers {
		totalBytes += len(buffer)
		alignmentBits |= uintptr(len(buffer)) | uintptr(unsafe.Pointer(unsafe.SliceData(buffer)))
	}
	if totalBytes >= minDirectBytes && alignmentBits%PageBytes == 0 {
		return f.direct
	}
	return f.osFile
}

func (f dualFile) ReadAt(destination []byte, offset int64) (int, error) {
	return f.selectFile(directThresholds.readBytes, offset, destination).ReadAt(destination, offset)
}

func (f dualFile) WritePages(offset int64, buffers ...[]byte) error {
	return f.selectFile(directThresholds.writeBytes, offset, buffers...).WritePages(offset, buffers...)
}

func (f dualFile) Close() error {
	return errors.Join(f.osFile.Close(), f.direct.Close())
}
