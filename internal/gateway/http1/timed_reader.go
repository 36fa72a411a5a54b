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
	// transport is set while it enforces the idle timeout instead.
	transport idleTransport
}

// idleTransport is a connection that applies an idle timeout below TLS, where a read does not wait for a whole record.
type idleTransport interface {
	SetReadIdleTimeout(timeout time.Duration)
}

// setTotalTimeout bounds all following reads together.
func (r *timedReader) setTotalTimeout(timeout time.Duration) {
	r.timeout, r.isTotal = timeout, true
	if r.transport != nil {
		r.transport.SetReadIdleTimeout(0)
		r.transport = nil
	}
}

// setIdleTimeout bounds each following read of the socket. A deadline for each read of a body would not do, because
// the decoder of the chunked encoding keeps reading until its destination is full, however slowly bytes arrive.
func (r *timedReader) setIdleTimeout(timeout time.Duration) {
	r.timeout, r.isTotal = timeout, false
	if transport, ok := getTransport(r.socket).(idleTransport); ok {
		transport.SetReadIdleTimeout(timeout)
		r.timeout, r.transport = 0, transport
	}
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
