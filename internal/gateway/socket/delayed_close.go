package socket

import "time"

const (
	// minRetransmissionTimeout is that of Linux.
	minRetransmissionTimeout = 200 * time.Millisecond
	// The wait for a close is two round trips and closeWaitMargin.
	closeWaitMargin = 5 * time.Millisecond
	maxCloseWait    = 2 * time.Second
)

// acknowledgingTransport is implemented by *tcp.Conn on Linux.
type acknowledgingTransport interface {
	GetAcknowledgment() (isAcknowledged bool, minRoundTripTime time.Duration, err error)
	SendAcknowledgment()
}

// WaitForClose follows the last byte of a request, and waits for a close that the peer may have sent long before (R23).
// After a partition, TCP retransmits the request first, and the close only once that is acknowledged. There is no wait
// if the peer has acknowledged a recent write, which a closed socket does not do.
func (c *Conn) WaitForClose() {
	conn, ok := c.transport.(acknowledgingTransport)
	if !ok {
		return
	}
	c.writeMutex.Lock()
	writeTime := c.writeTime
	c.writeMutex.Unlock()
	isAcknowledged, roundTripTime, err := conn.GetAcknowledgment()
	if err == nil && (!isAcknowledged || time.Since(writeTime) >= minRetransmissionTimeout) {
		conn.SendAcknowledgment()
		time.Sleep(min(2*roundTripTime+closeWaitMargin, maxCloseWait))
	}
}
