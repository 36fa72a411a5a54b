package tcp

import (
	"cmp"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// WritePages is WriteWithPrefix that passes the pages of data to the socket instead of a copy. data must not change
// until the peer has read it, even if the write fails or the connection is closed.
func (c *Conn) WritePages(prefix, data []byte) (int, error) {
	return c.splicePages(prefix, data, true)
}

// TryWritePages is WritePages that returns a short count without an error instead of waiting for the socket.
func (c *Conn) TryWritePages(prefix, data []byte) (int, error) {
	return c.splicePages(prefix, data, false)
}

func (c *Conn) splicePages(prefix, data []byte, mayWait bool) (int, error) {
	write := spliceWrite{pipe: acquirePipe(), prefix: prefix, data: data}
	attempt, writeCopy := write.attempt, c.WriteWithPrefix
	if !mayWait {
		attempt, writeCopy = attemptOnce(attempt), c.TryWrite
	}
	if write.pipe == nil {
		return writeCopy(prefix, data)
	}
	pollErr := c.rawConn.Write(attempt)
	if write.pipedBytes == 0 {
		emptyPipes.Put(write.pipe)
	} else {
		write.pipe.close()
	}
	writtenBytes := len(prefix) + len(data) - write.countRemainingBytes()
	if err := cmp.Or(pollErr, write.err); err != nil || !write.isRefused {
		return writtenBytes, c.wrapError("write", err)
	}
	copiedBytes, err := writeCopy(nil, write.data)
	return writtenBytes + copiedBytes, err
}

// spliceWrite is what remains of a call of WritePages: prefix, the content of pipe, and data.
type spliceWrite struct {
	pipe         *pipe
	prefix, data []byte
	pipedBytes   int
	// isRefused means that vmsplice has failed, and only data remains.
	isRefused bool
	err       error
}

func (w *spliceWrite) countRemainingBytes() int {
	return len(w.prefix) + w.pipedBytes + len(w.data)
}

// attempt reports whether the write has ended. It ends early without an error if vmsplice fails, which the seccomp
// profiles of some container runtimes cause.
func (w *spliceWrite) attempt(socket uintptr) bool {
	for w.countRemainingBytes() > 0 {
		var errno syscall.Errno
		switch {
		case len(w.prefix) > 0:
			errno = w.sendPrefix(socket)
		case w.pipedBytes > 0:
			errno = w.drainPipe(socket)
		case w.fillPipe() != 0:
			w.isRefused = true
			return true
		}
		if errno == unix.EAGAIN {
			return false
		} else if errno != 0 && errno != unix.EINTR {
			w.err = os.NewSyscallError("splice", errno)
			return true
		}
	}
	return true
}

func (w *spliceWrite) sendPrefix(socket uintptr) syscall.Errno {
	count, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, socket,
		uintptr(unsafe.Pointer(&w.prefix[0])), uintptr(len(w.prefix)), unix.MSG_NOSIGNAL|unix.MSG_MORE, 0, 0)
	if errno == 0 {
		w.prefix = w.prefix[count:]
	}
	return errno
}

func (w *spliceWrite) fillPipe() syscall.Errno {
	vector := unix.Iovec{Base: &w.data[0]}
	vector.SetLen(len(w.data))
	count, _, errno := unix.RawSyscall6(unix.SYS_VMSPLICE, uintptr(w.pipe.descriptors[1]),
		uintptr(unsafe.Pointer(&vector)), 1, unix.SPLICE_F_NONBLOCK, 0, 0)
	if errno == 0 {
		w.data, w.pipedBytes = w.data[count:], int(count)
	}
	return errno
}

func (w *spliceWrite) drainPipe(socket uintptr) syscall.Errno {
	count, _, errno := unix.RawSyscall6(unix.SYS_SPLICE, uintptr(w.pipe.descriptors[0]), 0, socket, 0,
		uintptr(w.pipedBytes), unix.SPLICE_F_NONBLOCK)
	if errno == 0 {
		w.pipedBytes -= int(count)
	}
	return errno
}
