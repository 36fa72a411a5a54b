package disk

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// ResidentReader reads the pages of a file that are in the page cache, and never waits for the disk. A nil reader finds
// no page.
type ResidentReader struct {
	file syscall.RawConn
}

// NewResidentReader returns nil unless file belongs to the operating system. It is valid until file is closed.
func NewResidentReader(file SparseFile) *ResidentReader {
	dual, isOS := file.(dualFile)
	// An update of the access time may wait for the file system's journal. openDirect has already turned readahead off.
	if !isOS || dual.invokeSystemCall("fcntl", disableAccessTime) != nil {
		return nil
	}
	connection, _ := dual.SyscallConn() // It fails only for a nil file.
	return &ResidentReader{file: connection}
}

func disableAccessTime(descriptor int) error {
	flags, err := unix.FcntlInt(uintptr(descriptor), unix.F_GETFL, 0)
	if err == nil {
		_, err = unix.FcntlInt(uintptr(descriptor), unix.F_SETFL, flags|unix.O_NOATIME)
	}
	return err
}

// TryRead fills destination from offset on, and reports whether it has. It fails if a page is absent, and before Linux
// 6.5. Its system calls are raw, because others wake the runtime's monitor thread (journal/inline-reads.md).
func (r *ResidentReader) TryRead(destination []byte, offset int64) (isComplete bool) {
	if r == nil || len(destination) == 0 {
		return false
	}
	_ = r.file.Control(func(descriptor uintptr) { // A closed file leaves isComplete false.
		// For an absent page, RWF_NOWAIT alone would start a disk read, and could wait for a block of the extent tree.
		isComplete = isResident(descriptor, offset, len(destination)) &&
			readWithoutWaiting(descriptor, destination, offset)
	})
	return isComplete
}

func isResident(descriptor uintptr, offset int64, sizeBytes int) bool {
	request, status := unix.CachestatRange{Off: uint64(offset), Len: uint64(sizeBytes)}, unix.Cachestat_t{}
	_, _, errno := unix.RawSyscall6(unix.SYS_CACHESTAT, descriptor,
		uintptr(unsafe.Pointer(&request)), uintptr(unsafe.Pointer(&status)), 0, 0, 0)
	pageBytes := uint64(unix.Getpagesize())
	return errno == 0 && status.Cache == (request.Off+request.Len-1)/pageBytes-request.Off/pageBytes+1
}

func readWithoutWaiting(descriptor uintptr, destination []byte, offset int64) bool {
	vector := unix.Iovec{Base: &destination[0]}
	vector.SetLen(len(destination))
	// A 64-bit kernel ignores the high half of the offset, which the low argument already has.
	count, _, errno := unix.RawSyscall6(unix.SYS_PREADV2, descriptor, uintptr(unsafe.Pointer(&vector)), 1,
		uintptr(offset), uintptr(offset>>32), unix.RWF_NOWAIT)
	return errno == 0 && int(count) == len(destination)
}
