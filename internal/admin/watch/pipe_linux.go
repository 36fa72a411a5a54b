package watch

import "golang.org/x/sys/unix"

// minimizeCapacity leaves a pipe one buffer, so that it becomes writable exactly when it is empty.
func (p *pipe) minimizeCapacity() {
	_, _ = unix.FcntlInt(uintptr(p.descriptor), unix.F_SETPIPE_SZ, 1) // waitUntilEmpty otherwise polls.
}

func (p *pipe) countUnreadBytes() (int, error) {
	request := uint(unix.TIOCINQ)
	if p.isSocket {
		request = unix.SIOCOUTQ
	}
	count, err := unix.IoctlGetUint32(p.descriptor, request)
	return int(count), err
}
