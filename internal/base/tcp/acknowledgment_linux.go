package tcp

import (
	"cmp"
	"time"

	"golang.org/x/sys/unix"
)

// GetAcknowledgment reports whether the peer's machine has acknowledged all written bytes, and the upper estimate of
// the round-trip time from RFC 6298.
func (c *Conn) GetAcknowledgment() (isAcknowledged bool, roundTripTime time.Duration, err error) {
	var info *unix.TCPInfo
	controlError := c.rawConn.Control(func(descriptor uintptr) {
		info, err = unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	})
	if err = cmp.Or(controlError, err); err != nil {
		return false, 0, err
	}
	return info.Unacked == 0 && info.Notsent_bytes == 0, time.Duration(info.Rtt+4*info.Rttvar) * time.Microsecond, nil
}
