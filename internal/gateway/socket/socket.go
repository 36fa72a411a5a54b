// Package socket provides TCP connections for an HTTP server whose writes time out when they stall, however long they
// take in total. It sits below TLS, which cannot resume a write after a timeout, and hides the progress of a read
// within a record.
package socket

import (
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/zalvora/zalstore/internal/base/disconnect"
	"github.com/zalvora/zalstore/internal/base/tcp"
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
	if _, isTCP := conn.(*net.TCPConn); !isTCP {
		return &Conn{transport: genericTransport{conn}, idleTimeout: l.IdleTimeout}, nil
	}
	tcpConn := tcp.NewConn(conn)
	limitUnsentBytes(tcpConn.TCPConn)
	return &Conn{transport: tcpConn, idleTimeout: l.IdleTimeout, reads: readHistory{lastTime: time.Now()}}, nil
}

// limitUnsentBytes ignores errors: they mean that the peer has reset the connection, which the first read reports.
func limitUnsentBytes(conn *net.TCPConn) {
	if rawConn, err := conn.SyscallConn(); err == nil {
		_ = rawConn.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
		})
	}
}

// transport is implemented by *tcp.Conn.
type transport interface {
	net.Conn
	disconnect.Detector
	WriteWithPrefix(prefix, data []byte) (int, error)
}

// genericTransport adapts a connection of another network than TCP.
type genericTransport struct {
	net.Conn
}

func (t genericTransport) WriteWithPrefix(prefix, data []byte) (int, error) {
	return t.Write(slices.Concat(prefix, data))
}

// IsDisconnected is always false for a connection that is no disconnect.Detector.
func (t genericTransport) IsDisconnected() bool {
	detector, ok := t.Conn.(disconnect.Detector)
	return ok && detector.IsDisconnected()
}

// Conn is a connection that manages its own write deadline.
type Conn struct {
	transport
	idleTimeout time.Duration

	// writeMutex serializes writes: TLS also writes from the goroutine that reads.
	writeMutex sync.Mutex
	// writeError fails all writes after the first failure, so that TLS does not wait again to send its closing alert.
	writeError error
	// backlog precedes all further bytes. tryDeadline is zero outside TryWrite, and stallTime unless the last one timed
	// out. All three require writeMutex.
	backlog                []byte
	tryDeadline, stallTime time.Time
	// writeTime is the start of the last write that had bytes to send. It requires writeMutex.
	writeTime time.Time
	// records, unless nil, collects the writes of TLS for TryWrite. It requires writeMutex.
	records []byte
	// writeDeadline is nil unless the caller has set one.
	writeDeadline atomic.Pointer[time.Time]
	// readIdleTimeout and reads belong to the goroutine that reads.
	readIdleTimeout time.Duration
	reads           readHistory
}

// SetReadIdleTimeout makes each following read set its own deadline, unless timeout is 0. It must not be called during
// a read.
func (c *Conn) SetReadIdleTimeout(timeout time.Duration) {
	c.readIdleTimeout = timeout
}

func (c *Conn) Read(destination []byte) (int, error) {
	if c.readIdleTimeout > 0 {
		_ = c.SetReadDeadline(time.Now().Add(c.readIdleTimeout)) // The read reports a closed socket too.
	}
	count, err := c.transport.Read(destination)
	if count > 0 {
		c.reads.recordRead(time.Now())
	}
	return count, err
}

// SetWriteDeadline bounds the following writes in addition to the idle timeout. TLS sets it for its closing alert.
func (c *Conn) SetWriteDeadline(deadline time.Time) error {
	if deadline.IsZero() {
		c.writeDeadline.Store(nil)
	} else {
		c.writeDeadline.Store(&deadline)
	}
	return nil
}

func (c *Conn) Write(data []byte) (int, error) {
	return c.WriteWithPrefix(nil, data)
}

// WriteWithPrefix sends prefix and data in one system call, and returns how many bytes of data it sent.
func (c *Conn) WriteWithPrefix(prefix, data []byte) (int, error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if c.records != nil {
		c.records = append(append(c.records, prefix...), data...)
		return len(data), nil
	}
	if err := c.sendBacklog(); err != nil {
		return 0, err
	}
	sentBytes, err := c.sendUntilIdle(prefix, data)
	c.stallTime = time.Time{}
	return max(0, sentBytes-len(prefix)), c.recordWriteError(err)
}

func (c *Conn) recordWriteError(err error) error {
	if err != nil {
		c.writeError = fmt.Errorf("%w: %w", ErrWriteFailed, err)
	}
	return c.writeError
}

// sendWithoutWaiting spares the writes that fit the socket the update of a timer. The next attempt repeats any error,
// or clears it if it is the expiry of an earlier write's deadline.
func (c *Conn) sendWithoutWaiting(prefix, data []byte) (sentBytes int) {
	if conn, isTCP := c.transport.(*tcp.Conn); isTCP && c.writeDeadline.Load() == nil {
		sentBytes, _ = conn.TryWrite(prefix, data)
	}
	return sentBytes
}

// sendRemainder sends what follows the first sentBytes of prefix and data, until deadline.
func (c *Conn) sendRemainder(prefix, data []byte, sentBytes int, deadline time.Time) (int, error) {
	if err := c.transport.SetWriteDeadline(deadline); err != nil {
		return 0, err
	}
	defer func() { _ = c.transport.SetWriteDeadline(time.Time{}) }() // The next write reports a closed socket.
	return c.transport.WriteWithPrefix(prefix[min(sentBytes, len(prefix)):], data[max(sentBytes-len(prefix), 0):])
}

func (c *Conn) sendUntilIdle(prefix, data []byte) (sentBytes int, err error) {
	c.writeTime = time.Now()
	if sentBytes = c.sendWithoutWaiting(prefix, data); sentBytes == len(prefix)+len(data) {
		return sentBytes, nil
	}
	for idleAttemptCount := 0; idleAttemptCount < attemptsPerTimeout; {
		c.writeTime = time.Now()
		deadline := c.writeTime.Add(c.idleTimeout / attemptsPerTimeout)
		if limit := c.writeDeadline.Load(); limit != nil && limit.Before(deadline) {
			deadline = *limit
		}
		var byteCount int
		byteCount, err = c.sendRemainder(prefix, data, sentBytes, deadline)
		sentBytes += byteCount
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
	if conn, ok := c.transport.(*tcp.Conn); ok {
		return conn.CloseWrite()
	}
	return nil
}
