package tcp

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// hasPeerClosed costs one system call, which does not block and so does not notify the scheduler. POLLRDHUP is set by
// the peer's FIN, and the other two by its RST.
func hasPeerClosed(descriptor uintptr) bool {
	request, timeout := unix.PollFd{Fd: int32(descriptor), Events: unix.POLLRDHUP}, unix.Timespec{}
	for {
		_, _, errno := unix.RawSyscall6(unix.SYS_PPOLL,
			uintptr(unsafe.Pointer(&request)), 1, uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
		if errno != unix.EINTR {
			return errno != 0 || request.Revents&(unix.POLLRDHUP|unix.POLLHUP|unix.POLLERR) != 0
		}
	}
}
