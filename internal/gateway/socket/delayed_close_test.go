package socket

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// retransmittingTransport is a connection whose peer has closed it, and repeats that one round trip after an
// acknowledgment.
type retransmittingTransport struct {
	genericTransport
	acknowledgmentTime time.Time
}

const peerRoundTripTime = 20 * time.Millisecond

func (*retransmittingTransport) GetAcknowledgment() (bool, time.Duration, error) {
	return true, peerRoundTripTime, nil
}

func (r *retransmittingTransport) SendAcknowledgment() {
	r.acknowledgmentTime = time.Now()
}

func (r *retransmittingTransport) IsDisconnected() bool {
	return !r.acknowledgmentTime.IsZero() && time.Since(r.acknowledgmentTime) >= peerRoundTripTime
}

func TestCloseArrivesDuringTheWaitAfterAnOldRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn, peer := newPipe(t)
		conn.transport = &retransmittingTransport{genericTransport: genericTransport{conn.transport}}
		go func() { _, _ = peer.Read(make([]byte, 1)) }()
		_, err := conn.Write([]byte{0})
		require.NoError(t, err)

		startTime := time.Now()
		conn.WaitForClose()
		require.Zero(t, time.Since(startTime), "a request that follows its previous response at once")

		time.Sleep(minRetransmissionTimeout)
		require.False(t, conn.IsDisconnected())
		conn.WaitForClose()
		require.True(t, conn.IsDisconnected())
	})
}
