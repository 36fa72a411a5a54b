package rpc

import (
	"encoding/binary"
	"net"

	"github.com/zalvora/zalstore/internal/base/tcp"
)

// recordHeaderBytes is the size of a TLS record's header, which ends with the uint16 size of its body (RFC 8446, 5.1).
const recordHeaderBytes = 5

// recordCursor finds the ends of TLS records. crypto/tls buffers all that a read returns, so a read must not continue
// past a record, which payload may follow.
type recordCursor struct {
	header             [recordHeaderBytes]byte
	headerBytes        int
	remainingBodyBytes int
}

// consumeBytes returns the length of the prefix of data that belongs to the current record, and moves past it.
func (c *recordCursor) consumeBytes(data []byte) int {
	headerBytes := copy(c.header[c.headerBytes:], data)
	if c.headerBytes += headerBytes; c.headerBytes < recordHeaderBytes {
		return headerBytes
	}
	if headerBytes > 0 {
		c.remainingBodyBytes = int(binary.BigEndian.Uint16(c.header[recordHeaderBytes-2:]))
	}
	bodyBytes := min(len(data)-headerBytes, c.remainingBodyBytes)
	if c.remainingBodyBytes -= bodyBytes; c.remainingBodyBytes == 0 {
		c.headerBytes = 0
	}
	return headerBytes + bodyBytes
}

func (c *tlsConnection) readRaw(destination []byte) (int, error) {
	s := c.socket
	s.readBytes = 0 // The next payload should not pass through the socket's buffer.
	if s.input == nil {
		return s.Conn.Read(destination)
	}
	return s.takeInput(destination), nil
}

func (c *tlsConnection) writeRaw(data []byte) (int, error) {
	return c.socket.Write(data)
}

func (c *tlsConnection) writeRawPages(data []byte) (int, error) {
	s := c.socket
	connection, isTCP := s.Conn.(*tcp.Conn)
	if !isTCP {
		return c.writeRaw(data)
	}
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	records := s.output.Bytes()[:s.outputBytes]
	s.outputBytes = 0
	if s.directSocket != nil {
		return s.sendOrKeep(connection.TryWritePages, records, data)
	}
	writtenBytes, err := connection.WritePages(records, data)
	return max(writtenBytes-len(records), 0), err
}

// WrapSocket replaces the socket below the TLS session of connection, which a TLS network has dialed and nothing uses
// yet. A wrapper around the connection itself would miss the payload that bypasses the session.
func WrapSocket(connection net.Conn, wrap func(socket net.Conn) net.Conn) {
	socket := connection.(*tlsConnection).socket
	socket.Conn = wrap(socket.Conn)
}
