package disk

import (
	"cmp"
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// syncedFile is open with O_DSYNC. Unlike the RWF_DSYNC of a request, that flag has its effect in every implementation
// of AIO.
type syncedFile struct {
	osFile
}

// OpenDurableWriter fails if the file system has no direct I/O, or the file's path names another file by now.
func (f dualFile) OpenDurableWriter() (DurableWriter, error) {
	file, err := os.OpenFile(f.Name(), os.O_WRONLY|unix.O_DIRECT|unix.O_DSYNC, 0)
	if err != nil {
		return nil, err
	}
	expected, expectedErr := f.Stat()
	actual, actualErr := file.Stat()
	if !os.SameFile(expected, actual) {
		return nil, errors.Join(cmp.Or(expectedErr, actualErr, ErrUnlinked), file.Close())
	}
	return syncedFile{osFile{File: file}}, nil
}

func (f syncedFile) TryWrite(offset int64, buffers ...[]byte) (isDurable bool, err error) {
	totalBytes, isAligned := measureBuffers(offset, buffers)
	if !isAligned {
		return false, nil
	}
	writtenBytes, err := f.tryWriteAsync(offset, buffers)
	if errors.Is(err, unix.EINVAL) { // The request is not aligned to the device's sectors.
		return false, nil
	}
	return writtenBytes == totalBytes, err
}
