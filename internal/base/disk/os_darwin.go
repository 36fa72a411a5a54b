package disk

import (
	"os"

	"golang.org/x/sys/unix"
)

func openDirect(buffered *os.File) (*os.File, error) {
	return os.OpenFile(buffered.Name(), os.O_RDWR, 0)
}

// Allocate only extends the file, because APFS is copy-on-write and gains nothing from a reservation.
func (f osFile) Allocate(offset, length int64) error {
	info, err := f.Stat()
	if err != nil || info.Size() >= offset+length {
		return err
	}
	return f.Truncate(offset + length)
}

func (f osFile) PunchHole(offset, length int64) error {
	return f.invokeSystemCall("punch hole", func(descriptor int) error {
		// The layout of fpunchhole_t, for which x/sys has no type, is a prefix of that of fstore_t.
		return unix.FcntlFstore(uintptr(descriptor), unix.F_PUNCHHOLE, &unix.Fstore_t{Offset: offset, Length: length})
	})
}

var damageErrors = []error{unix.EIO}

func (osFile) tryReadAsync(int64, [][]byte) int {
	return 0
}

func (osFile) tryWriteAsync(int64, [][]byte) (writtenBytes int, err error) {
	return 0, nil
}

func (osFS) RetainsHoles(string) bool { return false }
