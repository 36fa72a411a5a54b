package http1

import (
	"net"
	"time"
)

// timedReader reads a socket under either a total or an idle timeout. It ignores the error of SetReadDeadline, which
// means that the socket is closed, because the read reports that too.
type timedReader struct {
	socket net.Conn
	// idleTimeout is 0 while a total timeout applies.
	idleTimeout time.Duration
}

// setTotalTimeout bounds all following reads together.
func (r *timedReader) setTotalTimeout(timeout time.Duration) {
	r.idleTimeout = 0
	_ = r.socket.SetReadDeadline(time.Now().Add(timeout))
}

// setIdleTimeout bounds each following read of the socket. A deadline for each read of a body would not do, because
// the decoder of the chunked encoding keeps reading until its destination is full, however slowly bytes arrive.
func (r *timedReader) setIdleTimeout(timeout time.Duration) {
	r.idleTimeout = timeout
}

func (r *timedReader) Read(destination []byte) (int, error) {
	if r.idleTimeout > 0 {
		_ = r.socket.SetReadDeadline(time.Now().Add(r.idleTimeout))
	}
	return r.socket.Read(destination)
}
