package http1

import (
	"errors"
	"io"
	"net/http"
	"time"

	"github.com/zalvora/zalstore/internal/base/disconnect"
)

const (
	// MaxProbeAge is how long an acknowledged probe shows that its receiver is connected, in addition to a round trip.
	MaxProbeAge = time.Second
	// statusPrefix begins every response, so its bytes can be sent before the status is known.
	statusPrefix = "HTTP/1.1 "
	// The kernel does not signal an acknowledgment, so it is polled.
	minPollInterval = 100 * time.Microsecond
	maxPollInterval = 100 * time.Millisecond
)

// ErrSenderSilent means that the sender of a request may or may not have closed its connection.
var ErrSenderSilent = errors.New("the client's machine did not acknowledge the start of the response")

// acknowledgingTransport is a connection that knows what its peer's machine has received.
type acknowledgingTransport interface {
	disconnect.Detector
	// GetAcknowledgment reports whether all writes are acknowledged, the start of the last one, and an upper estimate of
	// the round-trip time.
	GetAcknowledgment() (isAcknowledged bool, writeTime time.Time, roundTripTime time.Duration)
}

// ConfirmSender returns nil if the client still had its connection open maxAge and a round trip ago, even if the
// network delays its close (R23). A closed socket acknowledges no new data, so an acknowledged write shows that.
// Without a recent one, ConfirmSender sends one byte of the response as a probe, which after the header is a space.
// Once statusPrefix is used up, it notices only a close that has arrived.
func ConfirmSender(writer http.ResponseWriter, maxAge, timeout time.Duration) error {
	r, ok := writer.(*response)
	if !ok {
		return nil
	}
	transport, ok := getTransport(r.connection.socket).(acknowledgingTransport)
	if !ok {
		return nil
	}
	for startTime, hasProbed := time.Now(), false; r.senderError == nil; {
		waitTime := time.Since(startTime)
		switch isAcknowledged, writeTime, roundTripTime := transport.GetAcknowledgment(); {
		case isAcknowledged && time.Since(writeTime) < maxAge+roundTripTime:
			return nil
		case transport.IsDisconnected():
			r.senderError = disconnect.ErrDisconnected
		case isAcknowledged && r.sendProbe():
			startTime, hasProbed, maxAge = time.Now(), true, MaxProbeAge
		case isAcknowledged && !hasProbed:
			return r.senderError
		case isAcknowledged || waitTime > timeout+roundTripTime:
			r.senderError = ErrSenderSilent
		default:
			time.Sleep(min(max(waitTime/4, minPollInterval), maxPollInterval))
		}
	}
	return r.senderError
}

// sendProbe reports whether it has sent a byte.
func (r *response) sendProbe() bool {
	var err error
	switch c := r.connection; {
	case r.content != nil:
		_, _ = io.WriteString(r, " ") // The flush repeats any error.
		err = r.FlushError()
	case c.probeCount < len(statusPrefix):
		_, err = io.WriteString(c.socket, statusPrefix[c.probeCount:][:1])
		c.probeCount++
	default:
		return false
	}
	if err != nil {
		r.senderError = disconnect.ErrDisconnected
	}
	return err == nil
}

// takeStatusPrefix returns the part of statusPrefix that the next response still lacks.
func (c *connection) takeStatusPrefix() string {
	unsent := statusPrefix[c.probeCount:]
	c.probeCount = 0
	return unsent
}
