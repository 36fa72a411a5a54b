//go:build linux || darwin

package tcp

// IsDisconnected implements disconnect.Detector. A connection that this process has closed counts as disconnected.
func (c *Conn) IsDisconnected() bool {
	isClosed := true
	_ = c.rawConn.Control(func(descriptor uintptr) { isClosed = hasPeerClosed(descriptor) })
	return isClosed
}
