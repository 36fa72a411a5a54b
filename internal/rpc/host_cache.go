package rpc

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"
)

const (
	// lookupTimeout is independent of dialTimeout, because a resolver waits 5 s for each dead name server by default.
	lookupTimeout = 30 * time.Second
	// staleAddressDelay is how long a lookup may run before dials use the host's last known addresses.
	staleAddressDelay = 200 * time.Millisecond
)

type lookupFunc func(ctx context.Context, host string) ([]net.IPAddr, error)

// hostCache remembers the addresses of each host for the time in which DNS is slow or fails. It never saves a lookup,
// so a name that has moved is followed as soon as DNS answers.
type hostCache struct {
	lookupIPs lookupFunc

	mutex sync.Mutex
	// lookups has the latest lookup of each host.
	lookups map[string]*hostLookup
}

type hostLookup struct {
	startTime      time.Time
	staleAddresses []net.IPAddr
	// done is closed after addresses and err are set. After a failure of DNS, addresses is staleAddresses.
	done      chan struct{}
	addresses []net.IPAddr
	err       error
}

func newHostCache(lookupIPs lookupFunc) *hostCache {
	return &hostCache{lookupIPs: lookupIPs, lookups: map[string]*hostLookup{}}
}

// resolveHost returns the addresses of host. With an error it returns the last known ones, if any. The lookup continues
// after ctx has ended, so that a later call has its result.
func (c *hostCache) resolveHost(ctx context.Context, host string) ([]net.IPAddr, error) {
	lookup := c.startLookup(ctx, host)
	var useStale <-chan time.Time
	if len(lookup.staleAddresses) > 0 {
		useStale = time.After(staleAddressDelay - time.Since(lookup.startTime))
	}
	select {
	case <-lookup.done:
		return lookup.addresses, lookup.err
	case <-useStale:
	case <-ctx.Done():
	}
	return lookup.staleAddresses, fmt.Errorf("DNS has not resolved %q after %v",
		host, time.Since(lookup.startTime).Round(time.Millisecond))
}

// startLookup returns the lookup of host that is in progress, or starts one.
func (c *hostCache) startLookup(ctx context.Context, host string) *hostLookup {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var staleAddresses []net.IPAddr
	if previous := c.lookups[host]; previous != nil {
		select {
		case <-previous.done:
			staleAddresses = previous.addresses
		default:
			return previous
		}
	}
	lookup := &hostLookup{startTime: time.Now(), staleAddresses: staleAddresses, done: make(chan struct{})}
	c.lookups[host] = lookup
	go lookup.run(context.WithoutCancel(ctx), c.lookupIPs, host)
	return lookup
}

func (l *hostLookup) run(ctx context.Context, lookupIPs lookupFunc, host string) {
	defer close(l.done)
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	addresses, err := lookupIPs(ctx, host)
	if err == nil && len(addresses) > 0 {
		l.addresses = addresses
		return
	}
	if err == nil {
		err = &net.DNSError{Err: "no address", Name: host, IsNotFound: true}
	}
	// The result does not wrap err, whose timeout a caller would take for that of its own context.
	l.err = fmt.Errorf("DNS did not resolve %q: %s", host, err.Error())
	if dnsErr, ok := errors.AsType[*net.DNSError](err); !ok || !dnsErr.IsNotFound {
		l.addresses = l.staleAddresses
	}
}
