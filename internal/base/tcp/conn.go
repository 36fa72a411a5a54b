//go:build unix

package tcp

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
)

// Conn is a net.Conn with the deadlines and errors of the connection that it wraps.
type Conn struct {
	*net.TCPConn
	rawConn       syscall.RawConn
	input, output transfer
	// tryOutput is the call of TryWrite in progress.
	tryOutput transfer
}

// transfer is the call in progress in one direction. It is kept in the Conn so that a call does not allocate.
type transfer struct {
	mutex sync.Mutex
	// attempt reports whether the transfer has ended. If not, it runs again when the socket is ready.
	attempt          func(descriptor uintptr) bool
	prefix, data     []byte
	transferredBytes int
	err              error
}

// NewConn wraps connection, which must be a *net.TCPConn from a successful Dial or Accept.
func NewConn(connection net.Conn) *Conn {
	c := &Conn{TCPConn: connection.(*net.TCPConn)}
	c.rawConn, _ = c.SyscallConn() // It fails only for a zero TCPConn.
	c.input.attempt, c.output.attempt = c.input.attemptRead, c.output.attemptWrite
	c.tryOutput.attempt = attemptOnce(c.tryOutput.attemptWrite)
	return c
}

func (c *Conn) Read(destination []byte) (int, error) {
	if len(destination) == 0 {
		return 0, nil
	}
	readBytes, err := c.input.run(c.rawConn.Read, nil, destination)
	if readBytes == 0 && err == nil {
		return 0, io.EOF
	}
	return readBytes, c.wrapError("read", err)
}

func (c *Conn) Write(data []byte) (int, error) {
	return c.WriteWithPrefix(nil, data)
}

// WriteWithPrefix writes prefix and then data, in one system call if the socket has room. The count includes prefix.
func (c *Conn) WriteWithPrefix(prefix, data []byte) (int, error) {
	writtenBytes, err := c.output.run(c.rawConn.Write, prefix, data)
	return writtenBytes, c.wrapError("write", err)
}

// TryWrite is WriteWithPrefix that returns a short count without an error instead of waiting for the socket.
func (c *Conn) TryWrite(prefix, data []byte) (int, error) {
	writtenBytes, err := c.tryOutput.run(c.rawConn.Write, prefix, data)
	return writtenBytes, c.wrapError("write", err)
}

// attemptOnce returns an argument for syscall.RawConn.Write that never waits for the socket.
func attemptOnce(attempt func(descriptor uintptr) bool) func(uintptr) bool {
	return func(descriptor uintptr) bool {
		attempt(descriptor)
		return true
	}
}

func (c *Conn) wrapError(operation string, err error) error {
	if err == nil {
		return nil
	}
	if pollError, ok := errors.AsType[*net.OpError](err); ok {
		err = pollError.Err
	}
	return &net.OpError{Op: operation, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: err}
}

func (t *transfer) run(poll func(attempt func(uintptr) bool) error, prefix, data []byte) (int, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.prefix, t.data, t.transferredBytes, t.err = prefix, data, 0, nil
	if err := poll(t.attempt); err != nil {
		t.err = err
	}
	t.prefix, t.data = nil, nil
	return t.transferredBytes, t.err
}

func (t *transfer) attemptRead(descriptor uintptr) bool {
	for {
		switch readBytes, errno := readSocket(descriptor, t.data); errno {
		case 0:
			t.transferredBytes = readBytes
			return true
		case syscall.EINTR:
		default:
			return t.recordFailure("read", errno)
		}
	}
}

func (t *transfer) attemptWrite(descriptor uintptr) bool {
	for len(t.prefix)+len(t.data) > 0 {
		switch writtenBytes, errno := writeSocket(descriptor, t.prefix, t.data); errno {
		case 0:
			prefixBytes := min(writtenBytes, len(t.prefix))
			t.prefix, t.data = t.prefix[prefixBytes:], t.data[writtenBytes-prefixBytes:]
			t.transferredBytes += writtenBytes
		case syscall.EINTR:
		default:
			return t.recordFailure("write", errno)
		}
	}
	return true
}

// recordFailure reports whether errno ends the transfer.
func (t *transfer) recordFailure(systemCall string, errno syscall.Errno) bool {
	if errno != syscall.EAGAIN {
		t.err = os.NewSyscallError(systemCall, errno)
	}
	return t.err != nil
}
