package http1

import (
	"net"
	"time"
)

// timedReader reads a socket under either a total or an idle timeout. It ignores the error of SetReadDeadline, which
// means that the socket is closed, because the read reports that too.
type timedReader struct {
	socket net.Conn
	// timeout starts at the next read, so it costs nothing while buffered input suffices. It is 0 once a total timeout
	// has started.
	timeout time.Duration
	isTotal bool
}

// setTotalTimeout bounds all following reads together.
func (r *timedReader) setTotalTimeout(timeout time.Duration) {
	r.timeout, r.isTotal = timeout, true
}

// setIdleTimeout bounds each following read of the socket. A deadline for each read of a body would not do, because
// the decoder of the chunked encoding keeps reading until its destination is full, however slowly bytes arrive.
func (r *timedReader) setIdleTimeout(timeout time.Duration) {
	r.timeout, r.isTotal = timeout, false
}

func (r *timedReader) Read(destination []byte) (int, error) {
	if r.timeout > 0 {
		_ = r.socket.SetReadDeadline(time.Now().Add(r.timeout))
	}
	if r.isTotal {
		r.timeout = 0
	}
	return r.socket.Read(destination)
}
