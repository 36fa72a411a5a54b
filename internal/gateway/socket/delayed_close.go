package socket

import "time"

const (
	// minRetransmissionTimeout is that of Linux.
	minRetransmissionTimeout = 200 * time.Millisecond
	// The wait for a close is two round trips and closeWaitMargin.
	closeWaitMargin = 5 * time.Millisecond
	maxCloseWait    = 2 * time.Second
	// A signature is old from minOldSignatureAge, of which up to 1 s is the truncation of its date.
	minOldSignatureAge = 2 * time.Second
	// oldRequestCloseWait covers a proxy that resumes, and forwards a request before it notices its client's close.
	oldRequestCloseWait = 100 * time.Millisecond
	// stalledRequestCloseWait covers a slower route, or two retransmissions of the close on a short one.
	stalledRequestCloseWait = time.Second
	minStallDuration        = time.Second
)

// acknowledgingTransport is implemented by *tcp.Conn on Linux.
type acknowledgingTransport interface {
	GetAcknowledgment() (isAcknowledged bool, minRoundTripTime, idleTime time.Duration, err error)
	SendAcknowledgment()
}

// readHistory notices stalls: times of minStallDuration without data, in which the link may have been down.
type readHistory struct {
	lastTime, stallEndTime time.Time
}

func (h *readHistory) recordRead(now time.Time) {
	if now.Sub(h.lastTime) >= minStallDuration {
		h.stallEndTime = now
	}
	h.lastTime = now
}

// selectMinCloseWait returns how long after its last byte a request with signingTime may still be followed by an
// earlier close. A slow clock looks like a delay, so signingTime must never cause a refusal.
func (h *readHistory) selectMinCloseWait(signingTime, acknowledgedWriteTime time.Time) time.Duration {
	switch {
	case time.Since(signingTime) < minOldSignatureAge:
		return 0
	case h.stallEndTime.After(acknowledgedWriteTime):
		return stalledRequestCloseWait
	default:
		return oldRequestCloseWait
	}
}

// WaitForClose follows the last byte of a request, and waits for a close that the peer may have sent long before (R23).
// After a partition, TCP retransmits the request first, and the close only once that is acknowledged. There is no wait
// if the peer has acknowledged a recent write, which a closed socket does not do. signingTime is the date of the
// request's signature, or zero if it has none.
func (c *Conn) WaitForClose(signingTime time.Time) {
	conn, ok := c.transport.(acknowledgingTransport)
	if !ok {
		return
	}
	c.writeMutex.Lock()
	writeTime := c.writeTime
	c.writeMutex.Unlock()
	isAcknowledged, roundTripTime, idleTime, err := conn.GetAcknowledgment()
	if !isAcknowledged {
		writeTime = time.Time{}
	}
	if err == nil && time.Since(writeTime) >= minRetransmissionTimeout {
		conn.SendAcknowledgment()
		minWait := c.reads.selectMinCloseWait(signingTime, writeTime) - idleTime
		time.Sleep(max(minWait, min(2*roundTripTime+closeWaitMargin, maxCloseWait)))
	}
}
