package rpc

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	firstIP, secondIP    = "192.0.2.1", "192.0.2.2"
	silentIP, refusingIP = "192.0.2.3", "192.0.2.4"
	// deadServerDelay is how long a resolver waits for a dead name server before it asks the next one.
	deadServerDelay = 5 * time.Second
)

type fakeAnswer struct {
	delay time.Duration
	ips   []string
	err   error
}

type fakeConnection struct {
	net.Conn
	address string
}

func (fakeConnection) Close() error { return nil }

// dialerFixture opens no socket.
type dialerFixture struct {
	answer      atomic.Pointer[fakeAnswer]
	lookupCount atomic.Int64
	dialer      dialer
}

func runDialerTest(t *testing.T, test func(*testing.T, *dialerFixture)) {
	synctest.Test(t, func(t *testing.T) {
		fixture := &dialerFixture{}
		fixture.dialer = dialer{hosts: newHostCache(fixture.lookupIPs), dialIP: dialFakeIP}
		defer time.Sleep(lookupTimeout + time.Second) // Lookups outlive their dials.
		test(t, fixture)
	})
}

func (f *dialerFixture) lookupIPs(ctx context.Context, _ string) (addresses []net.IPAddr, err error) {
	f.lookupCount.Add(1)
	answer := f.answer.Load()
	select {
	case <-time.After(answer.delay):
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	for _, ip := range answer.ips {
		addresses = append(addresses, net.IPAddr{IP: net.ParseIP(ip)})
	}
	return addresses, answer.err
}

func dialFakeIP(ctx context.Context, _, address string) (net.Conn, error) {
	switch address {
	case silentIP + ":1":
		<-ctx.Done()
		return nil, ctx.Err()
	case refusingIP + ":1":
		return nil, errors.New("connection refused")
	default:
		return fakeConnection{address: address}, nil
	}
}

func (f *dialerFixture) dialNode(t *testing.T) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(t.Context(), dialTimeout)
	defer cancel()
	return f.dialer.dial(ctx, "node:1")
}

func (f *dialerFixture) requireConnection(t *testing.T, expectedIP string, expectedDelay time.Duration) {
	t.Helper()
	startTime := time.Now()
	connection, err := f.dialNode(t)
	require.NoError(t, err)
	require.Equal(t, fakeConnection{address: expectedIP + ":1"}, connection)
	require.Equal(t, expectedDelay, time.Since(startTime))
}

func (f *dialerFixture) requireDNSError(t *testing.T) {
	t.Helper()
	_, err := f.dialNode(t)
	require.ErrorContains(t, err, "DNS")
	require.NotErrorIs(t, err, context.DeadlineExceeded)
}

func TestDialUsesLastKnownAddressWhileDNSFails(t *testing.T) {
	runDialerTest(t, func(t *testing.T, f *dialerFixture) {
		f.answer.Store(&fakeAnswer{ips: []string{firstIP}})
		f.requireConnection(t, firstIP, 0)
		f.answer.Store(&fakeAnswer{err: &net.DNSError{Err: "server misbehaving", IsTemporary: true}})
		f.requireConnection(t, firstIP, 0)
		f.answer.Store(&fakeAnswer{delay: time.Hour})
		for range 3 {
			f.requireConnection(t, firstIP, staleAddressDelay)
			f.requireConnection(t, firstIP, 0)
			time.Sleep(lookupTimeout)
		}
		require.EqualValues(t, 5, f.lookupCount.Load())
	})
}

func TestLookupOutlivesTheDialTimeout(t *testing.T) {
	runDialerTest(t, func(t *testing.T, f *dialerFixture) {
		f.answer.Store(&fakeAnswer{delay: deadServerDelay, ips: []string{firstIP}})
		f.requireDNSError(t)
		f.requireConnection(t, firstIP, deadServerDelay-dialTimeout)
	})
}

func TestDialFollowsANameThatMoves(t *testing.T) {
	runDialerTest(t, func(t *testing.T, f *dialerFixture) {
		for _, ip := range []string{firstIP, secondIP} {
			f.answer.Store(&fakeAnswer{ips: []string{ip}})
			f.requireConnection(t, ip, 0)
		}
		f.answer.Store(&fakeAnswer{delay: deadServerDelay, ips: []string{firstIP}})
		f.requireConnection(t, secondIP, staleAddressDelay)
		time.Sleep(deadServerDelay)
		f.requireConnection(t, firstIP, staleAddressDelay)
	})
}

func TestDialForgetsADeletedName(t *testing.T) {
	runDialerTest(t, func(t *testing.T, f *dialerFixture) {
		f.answer.Store(&fakeAnswer{ips: []string{firstIP}})
		f.requireConnection(t, firstIP, 0)
		f.answer.Store(&fakeAnswer{err: &net.DNSError{Err: "no such host", IsNotFound: true}})
		f.requireDNSError(t)
		f.answer.Store(&fakeAnswer{delay: time.Hour})
		f.requireDNSError(t)
	})
}

func TestFailureOfLastKnownAddressMentionsDNS(t *testing.T) {
	for _, ip := range []string{silentIP, refusingIP} {
		runDialerTest(t, func(t *testing.T, f *dialerFixture) {
			f.answer.Store(&fakeAnswer{ips: []string{ip}})
			_, err := f.dialNode(t)
			require.Error(t, err)
			require.NotContains(t, err.Error(), "DNS")
			f.answer.Store(&fakeAnswer{delay: time.Hour})
			f.requireDNSError(t)
		})
	}
}

func TestDialTriesEveryAddress(t *testing.T) {
	runDialerTest(t, func(t *testing.T, f *dialerFixture) {
		f.answer.Store(&fakeAnswer{ips: []string{refusingIP, silentIP, secondIP, firstIP}})
		f.requireConnection(t, secondIP, nextAddressDelay)
	})
}

func TestDialOfAnIPAddressNeedsNoLookup(t *testing.T) {
	runDialerTest(t, func(t *testing.T, f *dialerFixture) {
		for _, address := range []string{firstIP + ":1", "[fe80::1%eth0]:1", ":1"} {
			connection, err := f.dialer.dial(t.Context(), address)
			require.NoError(t, err)
			require.Equal(t, fakeConnection{address: address}, connection)
		}
		require.Zero(t, f.lookupCount.Load())
	})
}

func TestCallReportsAFailureOfDNS(t *testing.T) {
	runDialerTest(t, func(t *testing.T, f *dialerFixture) {
		f.answer.Store(&fakeAnswer{delay: time.Hour})
		connection := &clientConnection{address: "node:1", writer: newFrameWriter(&callCounter{})}
		connection.run(t.Context(), &tlsNetwork{handshakes: handshakePool{dial: f.dialer.dial}}, time.Now())
		require.ErrorIs(t, connection.failure.Load().err, ErrNotSent)
		require.ErrorContains(t, connection.failure.Load().err, `DNS has not resolved "node" after 3s`)
	})
}
