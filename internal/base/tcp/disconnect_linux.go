package tcp

import "golang.org/x/sys/unix"

// hasPeerClosed costs one system call. POLLRDHUP is set by the peer's FIN, and the other two by its RST.
func hasPeerClosed(descriptor uintptr) bool {
	request := [1]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}}
	for {
		if _, err := unix.Poll(request[:], 0); err != unix.EINTR {
			return err != nil || request[0].Revents&(unix.POLLRDHUP|unix.POLLHUP|unix.POLLERR) != 0
		}
	}
}
