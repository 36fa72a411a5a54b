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

func (*retransmittingTransport) GetAcknowledgment() (bool, time.Duration, time.Duration, error) {
	return true, peerRoundTripTime, 0, nil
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
		conn.WaitForClose(time.Now())
		require.Zero(t, time.Since(startTime), "a request that follows its previous response at once")

		time.Sleep(minRetransmissionTimeout)
		require.False(t, conn.IsDisconnected())
		conn.WaitForClose(time.Now())
		require.True(t, conn.IsDisconnected())
	})
}

func TestWaitForACloseGrowsWithTheEvidenceOfADelay(t *testing.T) {
	const shortWait = 2*peerRoundTripTime + closeWaitMargin
	for name, test := range map[string]struct{ silence, signatureAge, expected time.Duration }{
		"partition":                     {5 * time.Second, 5 * time.Second, time.Second},
		"paused proxy":                  {minRetransmissionTimeout, 5 * time.Second, 100 * time.Millisecond},
		"idle connection":               {5 * time.Second, time.Second, shortWait},
		"fast clock":                    {5 * time.Second, -time.Minute, shortWait},
		"slow clock on busy connection": {time.Millisecond, time.Minute, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			conn, peer := newPipe(t)
			conn.transport = &retransmittingTransport{genericTransport: genericTransport{conn.transport}}
			conn.reads.lastTime = time.Now()
			go func() {
				_, _ = peer.Read(make([]byte, 1))
				time.Sleep(test.silence)
				_, _ = peer.Write([]byte{0})
			}()
			_, err := conn.Write([]byte{0})
			require.NoError(t, err)
			_, err = conn.Read(make([]byte, 1))
			require.NoError(t, err)

			startTime := time.Now()
			conn.WaitForClose(startTime.Add(-test.signatureAge))
			require.Equal(t, test.expected, time.Since(startTime), name)
		})
	}
}
