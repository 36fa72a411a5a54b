package rpc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/zalvora/zalstore/internal/base/tcp"
)

// nextAddressDelay is how long a connection attempt runs alone before the host's next address is tried (RFC 8305).
const nextAddressDelay = 300 * time.Millisecond

// dialer opens TCP connections to the addresses that its hostCache has for a name.
type dialer struct {
	hosts  *hostCache
	dialIP func(ctx context.Context, network, address string) (net.Conn, error)
}

func newDialer() *dialer {
	ipDialer := &net.Dialer{Control: tcp.ConfigureNodeSocket}
	return &dialer{hosts: newHostCache(net.DefaultResolver.LookupIPAddr), dialIP: ipDialer.DialContext}
}

func (d *dialer) dial(ctx context.Context, address string) (net.Conn, error) {
	host, port, isName := splitHostName(address)
	if !isName {
		return d.dialIP(ctx, "tcp", address)
	}
	addresses, lookupErr := d.hosts.resolveHost(ctx, host)
	if len(addresses) == 0 {
		return nil, lookupErr
	}
	connection, err := d.dialAny(ctx, addresses, port)
	if err == nil || lookupErr == nil {
		return connection, err
	}
	if errors.Is(err, context.DeadlineExceeded) {
		// The caller replaces an error that matches a deadline, which would hide lookupErr.
		err = errors.New(err.Error())
	}
	return nil, fmt.Errorf("%w, and its last known address failed: %w", lookupErr, err)
}

// dialAny returns the first connection to one of addresses, or else the first error.
func (d *dialer) dialAny(ctx context.Context, addresses []net.IPAddr, port string) (net.Conn, error) {
	type result struct {
		connection net.Conn
		err        error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan result, len(addresses))
	var winner net.Conn
	var firstErr error
	for pendingCount := 0; pendingCount > 0 || winner == nil && len(addresses) > 0; {
		var nextAttempt <-chan time.Time
		if winner == nil && len(addresses) > 0 {
			address := net.JoinHostPort(addresses[0].String(), port)
			addresses, nextAttempt = addresses[1:], time.After(nextAddressDelay)
			pendingCount++
			go func() {
				connection, err := d.dialIP(ctx, "tcp", address)
				results <- result{connection, err}
			}()
		}
		select {
		case <-nextAttempt:
		case attempt := <-results:
			pendingCount--
			switch {
			case attempt.err != nil:
				firstErr = cmp.Or(firstErr, attempt.err)
			case winner != nil:
				_ = attempt.connection.Close()
			default:
				winner = attempt.connection
				cancel()
			}
		}
	}
	if winner == nil {
		return nil, firstErr
	}
	return winner, nil
}
