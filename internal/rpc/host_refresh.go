package rpc

import (
	"context"
	"net"
	"net/netip"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
)

const (
	hostCheckInterval = time.Second
	// A host is looked up again after hostRefreshInterval, or after hostRetryInterval if it has no known address.
	hostRefreshInterval = 5 * time.Minute
	hostRetryInterval   = 10 * time.Second
)

// resolvingNetwork is a Network that remembers the addresses of host names.
type resolvingNetwork interface {
	// refreshHost does not block.
	refreshHost(ctx context.Context, host string)
}

// ResolvesNames reports whether KeepHostsResolved has an effect.
func (c *Client) ResolvesNames() bool {
	_, isResolving := c.network.(resolvingNetwork)
	return isResolving
}

// KeepHostsResolved looks up the host names in the result of listAddresses until ctx ends, so that even the first dial
// of one succeeds while DNS is down.
func (c *Client) KeepHostsResolved(ctx context.Context, listAddresses func() []string) {
	network, isResolving := c.network.(resolvingNetwork)
	if !isResolving {
		return
	}
	async.RunPeriodically(ctx, hostCheckInterval, func() {
		for _, address := range listAddresses() {
			if host, _, isName := splitHostName(address); isName {
				network.refreshHost(ctx, host)
			}
		}
	})
}

// splitHostName also reports whether address needs DNS.
func splitHostName(address string) (host, port string, isName bool) {
	host, port, err := net.SplitHostPort(address)
	_, parseErr := netip.ParseAddr(host)
	return host, port, err == nil && host != "" && parseErr != nil
}

func (c *hostCache) refreshHost(ctx context.Context, host string) {
	c.mutex.Lock()
	last := c.lookups[host]
	c.mutex.Unlock()
	if last == nil || last.isOutdated() {
		c.startLookup(ctx, host)
	}
}

func (l *hostLookup) isOutdated() bool {
	select {
	case <-l.done:
		age := time.Since(l.startTime)
		return age >= hostRefreshInterval || age >= hostRetryInterval && len(l.addresses) == 0
	default:
		return false
	}
}
