package disk

import "golang.org/x/sys/unix"

func (f osFile) Sync() error {
	return f.invokeSystemCall("fdatasync", unix.Fdatasync)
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
