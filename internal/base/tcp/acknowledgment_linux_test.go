package tcp

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// A socket that has not connected has the same initial value as a connection from a SYN cookie.
func TestRoundTripTimeWithoutSampleIsZero(t *testing.T) {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0)
	require.NoError(t, err)
	defer unix.Close(descriptor)
	info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	require.NoError(t, err)
	require.Zero(t, getMinRoundTripTime(info))

	info.Min_rtt = 1500
	require.EqualValues(t, 1500, getMinRoundTripTime(info).Microseconds())
}
