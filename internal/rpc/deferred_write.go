package rpc

// WithDeferredWrite returns a peer whose requests stay queued until Call.Flush or any other write of their connection,
// so that several share a write.
func (p Peer) WithDeferredWrite() Peer {
	p.sendMode = sendOnFlush
	return p
}

// Flush has all queued requests of the call's connection written, as in Reply.WithDirectWrite.
func (c Call) Flush() {
	if c.connection != nil {
		c.connection.writer.mutex.Lock()
		c.connection.writer.unlockAndFlush()
	}
}
