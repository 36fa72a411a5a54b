package socket

import (
	"errors"
	"io"
	"os"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/base/tcp"
)

const (
	// tryWriteTimeout is how long a peer can make TryWrite hold its caller's buffer.
	tryWriteTimeout = 50 * time.Millisecond
	// maxRecordBytes is the content of one TLS record.
	maxRecordBytes = 16 << 10
)

// TryWrite writes all of prefix and as much of data as the peer accepts within tryWriteTimeout, and returns that
// count. session is c, or the TLS connection on top of it. What must be accepted but cannot be sent, the rest of prefix
// or of one batch of records, is kept in a backlog until the next write or Flush.
func (c *Conn) TryWrite(session io.Writer, prefix, data []byte) (acceptedBytes int, err error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if c.writeError != nil {
		return 0, c.writeError
	}
	c.writeTime = time.Now()
	c.tryDeadline = c.writeTime.Add(tryWriteTimeout)
	defer func() { c.tryDeadline = time.Time{} }()
	if len(c.backlog) > 0 {
		if _, err := c.sendUntilTryDeadline(nil, nil); err != nil || len(c.backlog) > 0 && len(prefix) == 0 {
			return 0, err
		} else if len(c.backlog) > 0 {
			data = nil
		}
	}
	if session == io.Writer(c) {
		return c.sendUntilTryDeadline(prefix, data)
	}
	storage := buffer.Get(maxUnsentBytes + 2*maxRecordBytes) // A batch, the prefix and the records' overhead.
	defer storage.Release()
	for isFirst := true; isFirst ||
		err == nil && acceptedBytes < len(data) && len(c.backlog) == 0; isFirst, prefix = false, nil {
		content := data[acceptedBytes:]
		content = content[:min(len(content), c.selectBatchBytes(len(content)))]
		var records []byte
		if records, err = c.encryptRecords(storage.Bytes(), session, prefix, content); err == nil {
			_, err = c.sendUntilTryDeadline(records, nil)
			acceptedBytes += len(content)
		}
	}
	return acceptedBytes, err
}

// selectBatchBytes returns the content for one system call: one record, or as many as the kernel has room for.
func (c *Conn) selectBatchBytes(remainingBytes int) int {
	conn, isTCP := c.transport.(*tcp.Conn)
	if !isTCP || remainingBytes <= maxRecordBytes {
		return maxRecordBytes
	}
	return max(conn.EstimateSendRoom(maxUnsentBytes)/maxRecordBytes, 1) * maxRecordBytes
}

// encryptRecords returns, in storage, what session writes for prefix and content. It releases writeMutex meanwhile.
func (c *Conn) encryptRecords(storage []byte, session io.Writer, prefix, content []byte) (records []byte, err error) {
	c.records = storage[:0]
	c.writeMutex.Unlock()
	if _, err = session.Write(prefix); err == nil {
		_, err = session.Write(content)
	}
	c.writeMutex.Lock()
	records, c.records = c.records, nil
	return records, err
}

// sendUntilTryDeadline sends the backlog, required and optional. It keeps the rest of the first two in the backlog, and
// returns the sent bytes of optional.
func (c *Conn) sendUntilTryDeadline(required, optional []byte) (int, error) {
	if len(c.backlog) > 0 {
		required, c.backlog = append(c.backlog, required...), nil
	}
	var err error
	sentBytes := c.sendWithoutWaiting(required, optional)
	if sentBytes < len(required)+len(optional) {
		var byteCount int
		byteCount, err = c.sendRemainder(required, optional, sentBytes, c.tryDeadline)
		sentBytes += byteCount
	}
	switch {
	case !errors.Is(err, os.ErrDeadlineExceeded):
		c.stallTime = time.Time{}
	case sentBytes > 0 || c.stallTime.IsZero():
		c.stallTime, err = time.Now(), nil
	case time.Since(c.stallTime) < c.idleTimeout:
		err = nil
	}
	if err == nil && sentBytes < len(required) {
		c.backlog = slices.Clone(required[sentBytes:])
	}
	return max(0, sentBytes-len(required)), c.recordWriteError(err)
}

// Flush sends the backlog, under the idle timeout.
func (c *Conn) Flush() error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	return c.sendBacklog()
}

func (c *Conn) sendBacklog() error {
	if c.writeError != nil || len(c.backlog) == 0 {
		return c.writeError
	}
	_, err := c.sendUntilIdle(nil, c.backlog)
	c.backlog, c.stallTime = nil, time.Time{}
	return c.recordWriteError(err)
}

// WaitUntilWritable returns when the kernel has room for about half of maxUnsentBytes, or when another TryWrite is due
// to find out whether the peer has made less progress than that.
func (c *Conn) WaitUntilWritable() error {
	conn, isPollable := c.transport.(syscall.Conn)
	if err := c.Flush(); err != nil || !isPollable {
		return err
	}
	// The next write reports any failure.
	_ = c.transport.SetWriteDeadline(time.Now().Add(c.idleTimeout / attemptsPerTimeout))
	if rawConn, err := conn.SyscallConn(); err == nil {
		_ = rawConn.Write(func(descriptor uintptr) bool {
			readyCount, err := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLOUT}}, 0)
			return readyCount > 0 || err != nil
		})
	}
	return nil
}
