package tcp

import "net"

// Conn leaves reads and writes to package net, because Windows has no readiness polling.
type Conn struct {
	*net.TCPConn
}

// NewConn wraps connection, which must be a *net.TCPConn from a successful Dial or Accept.
func NewConn(connection net.Conn) *Conn {
	return &Conn{connection.(*net.TCPConn)}
}

// WriteWithPrefix writes prefix and then data. The count includes prefix.
func (c *Conn) WriteWithPrefix(prefix, data []byte) (int, error) {
	buffers := net.Buffers{prefix, data}
	writtenBytes, err := buffers.WriteTo(c.TCPConn)
	return int(writtenBytes), err
}

// TryWrite writes nothing, because every write may wait.
func (c *Conn) TryWrite(_, _ []byte) (int, error) {
	return 0, nil
}
