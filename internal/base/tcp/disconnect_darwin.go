package tcp

import "golang.org/x/sys/unix"

// stateEstablished is TCPS_ESTABLISHED of netinet/tcp_fsm.h.
const stateEstablished = 4

// hasPeerClosed reads the connection's state, because this system has no POLLRDHUP.
func hasPeerClosed(descriptor uintptr) bool {
	info, err := unix.GetsockoptTCPConnectionInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONNECTION_INFO)
	return err != nil || info.State != stateEstablished
}
