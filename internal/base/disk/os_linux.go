package disk

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// openDirect opens buffered again for direct I/O, if the file system supports it.
func openDirect(buffered *os.File) (*os.File, error) {
	// Readahead could cache a page while a direct write to it is in progress.
	if err := unix.Fadvise(int(buffered.Fd()), 0, 0, unix.FADV_RANDOM); err != nil {
		return nil, err
	}
	direct, err := os.OpenFile(buffered.Name(), os.O_RDWR|unix.O_DIRECT, 0)
	if errors.Is(err, unix.EINVAL) {
		return os.OpenFile(buffered.Name(), os.O_RDWR, 0)
	}
	return direct, err
}

func (f osFile) Allocate(offset, length int64) error {
	return f.invokeSystemCall("fallocate", func(descriptor int) error {
		return unix.Fallocate(descriptor, 0, offset, length)
	})
}

func (f osFile) PunchHole(offset, length int64) error {
	return f.invokeSystemCall("punch hole", func(descriptor int) error {
		return unix.Fallocate(descriptor, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, length)
	})
}

// ext4 and XFS report damaged metadata as EUCLEAN or EBADMSG, and the block layer a medium error as ENODATA.
var damageErrors = []error{unix.EIO, unix.EUCLEAN, unix.EBADMSG, unix.ENODATA}

func (osFS) RetainsHoles(path string) bool {
	var status unix.Statfs_t
	return unix.Statfs(path, &status) == nil && uint32(status.Type) == unix.BTRFS_SUPER_MAGIC
}
