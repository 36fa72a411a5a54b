// Package socket provides TCP connections for an HTTP server whose writes time out when they stall, however long they
// take in total. It sits below TLS, which cannot resume a write after a timeout.
package socket

import (
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// The kernel wakes a blocked writer only after a large fraction of the send buffer has drained. Smaller progress
	// shows only in a new attempt, so the idle timeout is divided among several.
	attemptsPerTimeout = 4
	// maxUnsentBytes bounds what the kernel queues beyond the peer's window. By default a stalled download holds 4 MiB,
	// and a few thousand exhaust the TCP memory of the whole machine. Bytes in flight are not limited.
	maxUnsentBytes = 128 << 10
)

// ErrWriteFailed is wrapped by every error of a write: the peer has disconnected or has stopped reading.
var ErrWriteFailed = errors.New("write to the client failed")

// Listener accepts connections of type *Conn.
type Listener struct {
	net.Listener
	// IdleTimeout is how long a write may make no progress.
	IdleTimeout time.Duration
}

// Accept implements net.Listener.
func (l *Listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	if tcpConn, ok := conn.(*net.TCPConn); ok {
		limitUnsentBytes(tcpConn)
	}
	return &Conn{Conn: conn, idleTimeout: l.IdleTimeout}, nil
}

// limitUnsentBytes ignores errors: they mean that the peer has reset the connection, which the first read reports.
func limitUnsentBytes(conn *net.TCPConn) {
	if rawConn, err := conn.SyscallConn(); err == nil {
		_ = rawConn.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
		})
	}
}

// Conn is a connection that manages its own write deadline.
type Conn struct {
	net.Conn
	idleTimeout time.Duration

	// writeMutex serializes writes: TLS also writes from the goroutine that reads.
	writeMutex sync.Mutex
	// vector and its storage are fields so that a write does not allocate.
	vector        net.Buffers
	vectorStorage [2][]byte
}

func (c *Conn) Write(data []byte) (int, error) {
	return c.WriteWithPrefix(nil, data)
}

// WriteWithPrefix sends prefix and data in one system call, and returns how many bytes of data it sent.
func (c *Conn) WriteWithPrefix(prefix, data []byte) (int, error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.vector = c.vectorStorage[:0]
	if len(prefix) > 0 {
		c.vector = append(c.vector, prefix)
	}
	c.vector = append(c.vector, data)
	sentBytes, err := c.sendVector()
	sentBytes = max(0, sentBytes-len(prefix))
	clear(c.vectorStorage[:])
	if err != nil {
		err = fmt.Errorf("%w: %w", ErrWriteFailed, err)
	}
	return sentBytes, err
}

func (c *Conn) sendVector() (sentBytes int, err error) {
	for idleAttemptCount := 0; idleAttemptCount < attemptsPerTimeout; {
		if err := c.SetWriteDeadline(time.Now().Add(c.idleTimeout / attemptsPerTimeout)); err != nil {
			return sentBytes, err
		}
		var byteCount int64
		byteCount, err = c.vector.WriteTo(c.Conn)
		sentBytes += int(byteCount)
		switch {
		case !errors.Is(err, os.ErrDeadlineExceeded):
			return sentBytes, err
		case byteCount > 0:
			idleAttemptCount = 0
		default:
			idleAttemptCount++
		}
	}
	return sentBytes, err
}

// CloseWrite lets the server deliver an error response to a client that is still sending its body.
func (c *Conn) CloseWrite() error {
	if conn, ok := c.Conn.(*net.TCPConn); ok {
		return conn.CloseWrite()
	}
	return nil
}
