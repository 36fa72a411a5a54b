// Package socket provides TCP connections for an HTTP server whose writes time out when they stall, however long they
// take in total, and can be coalesced. It sits below TLS, which cannot resume a write after a timeout.
package socket

import (
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/zalvora/zalstore/internal/buffer"
)

const (
	// maxBatchBytes holds one TLS record. Larger writes are not copied.
	maxBatchBytes = 20 << 10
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
	isBatching bool
	batch      *buffer.Buffer
	batchBytes int
	// vector and its storage are fields so that a write does not allocate.
	vector        net.Buffers
	vectorStorage [2][]byte
}

// BeginBatch defers small writes until a large write or EndBatch. The server flushes after the first 4 KiB of every
// response, which would otherwise cost a second system call and a second packet.
func (c *Conn) BeginBatch() {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.isBatching = true
}

// EndBatch sends the deferred writes.
func (c *Conn) EndBatch() error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.isBatching = false
	if c.batch == nil {
		return nil
	}
	_, err := c.sendBatch(nil)
	return err
}

func (c *Conn) Write(data []byte) (int, error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if !c.isBatching || c.batchBytes+len(data) > maxBatchBytes {
		return c.sendBatch(data)
	}
	if c.batch == nil {
		c.batch = buffer.Get(maxBatchBytes)
	}
	c.batchBytes += copy(c.batch.Bytes()[c.batchBytes:], data)
	return len(data), nil
}

// sendBatch sends the deferred writes followed by data, and returns how many bytes of data it sent.
func (c *Conn) sendBatch(data []byte) (int, error) {
	c.vector = c.vectorStorage[:0]
	if c.batchBytes > 0 {
		c.vector = append(c.vector, c.batch.Bytes()[:c.batchBytes])
	}
	if len(data) > 0 {
		c.vector = append(c.vector, data)
	}
	sentBytes, err := c.sendVector()
	sentBytes = max(0, sentBytes-c.batchBytes)
	c.batch.Release()
	c.batch, c.batchBytes, c.vectorStorage = nil, 0, [2][]byte{}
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
