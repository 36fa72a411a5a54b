package rpc

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFirstDialOfARefreshedHostNeedsNoDNS(t *testing.T) {
	runDialerTest(t, func(t *testing.T, f *dialerFixture) {
		client := NewClient(&tlsNetwork{hostCache: f.dialer.hosts})
		defer client.Close()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		outage := &fakeAnswer{err: errors.New("server failure")}
		f.answer.Store(outage)
		go client.KeepHostsResolved(ctx, func() []string { return []string{"volume:1", "volume:2", secondIP + ":1"} })
		time.Sleep(hostRetryInterval / 2)
		f.answer.Store(&fakeAnswer{ips: []string{firstIP}})
		time.Sleep(hostRefreshInterval / 2)
		require.EqualValues(t, 2, f.lookupCount.Load())

		f.answer.Store(outage)
		time.Sleep(2 * hostRefreshInterval)
		connection, err := f.dialer.dial(ctx, "volume:1")
		require.NoError(t, err)
		require.Equal(t, fakeConnection{address: firstIP + ":1"}, connection)
	})
}
