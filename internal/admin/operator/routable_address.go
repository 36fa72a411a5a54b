package operator

import (
	"context"
	"net"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
)

// routeLookupTimeout bounds the resolution of one coordinator's name.
const routeLookupTimeout = time.Second

// HasWildcardHost reports whether address listens on all interfaces.
func HasWildcardHost(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	return host == "" || net.ParseIP(host).IsUnspecified()
}

// FindRoutableAddress replaces a wildcard host in listenAddress with the local IP address of the route to one of
// coordinators. Unlike the host name of a container, that needs no DNS entry. It waits for a route until ctx ends, and
// then returns listenAddress.
func FindRoutableAddress(ctx context.Context, listenAddress string, coordinators []string) string {
	if !HasWildcardHost(listenAddress) {
		return listenAddress
	}
	_, port, _ := net.SplitHostPort(listenAddress)
	for {
		if host := findLocalHost(ctx, coordinators); host != "" {
			return net.JoinHostPort(host, port)
		}
		if !async.Sleep(ctx, routeLookupTimeout) {
			return listenAddress
		}
	}
}

// findLocalHost returns "" if no coordinator has a route. If all routes are loopback ones, it returns the host of such
// a coordinator, which names this machine and may resolve to another address elsewhere.
func findLocalHost(ctx context.Context, coordinators []string) (host string) {
	dialer := net.Dialer{Timeout: routeLookupTimeout}
	for _, address := range coordinators {
		// Connecting a UDP socket selects a route, and sends nothing.
		connection, err := dialer.DialContext(ctx, "udp", address)
		if err != nil {
			continue
		}
		local := connection.LocalAddr().(*net.UDPAddr).IP
		_ = connection.Close()
		if !local.IsLoopback() {
			return local.String()
		}
		host, _, _ = net.SplitHostPort(address)
	}
	return host
}
