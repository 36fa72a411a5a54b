//go:build !linux

package tcp

// WritePages is WriteWithPrefix. Only Linux avoids the copy.
func (c *Conn) WritePages(prefix, data []byte) (int, error) {
	return c.WriteWithPrefix(prefix, data)
}

// TryWritePages is TryWrite.
func (c *Conn) TryWritePages(prefix, data []byte) (int, error) {
	return c.TryWrite(prefix, data)
}
