package tcp

import (
	"cmp"
	"math"
	"time"

	"golang.org/x/sys/unix"
)

// GetAcknowledgment reports whether the peer's machine has acknowledged all written bytes, the lowest recent
// round-trip time, which leaves out the samples that a partition has delayed, and the time since data last arrived.
// minRoundTripTime is 0 if it is unknown.
func (c *Conn) GetAcknowledgment() (isAcknowledged bool, minRoundTripTime, idleTime time.Duration, err error) {
	var info *unix.TCPInfo
	controlError := c.rawConn.Control(func(descriptor uintptr) {
		info, err = unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	})
	if err = cmp.Or(controlError, err); err != nil {
		return false, 0, 0, err
	}
	return info.Unacked == 0 && info.Notsent_bytes == 0, getMinRoundTripTime(info),
		time.Duration(info.Last_data_recv) * time.Millisecond, nil
}

// getMinRoundTripTime returns 0 for a connection without a sample, such as one from a SYN cookie without timestamps.
func getMinRoundTripTime(info *unix.TCPInfo) time.Duration {
	if info.Min_rtt == math.MaxUint32 {
		return 0
	}
	return time.Duration(info.Min_rtt) * time.Microsecond
}

// SendAcknowledgment sends an acknowledgment that the kernel is delaying. The next read reports any error.
func (c *Conn) SendAcknowledgment() {
	_ = c.rawConn.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 1)
	})
}
