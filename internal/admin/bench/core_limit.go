package bench

import (
	"net"
	"net/url"
)

// ComputeCoreLimit returns how many of the machine's coreCount cores a generator for endpoints should use. Beside its
// servers, one with all cores spends much of its time on waking idle threads (journal/load-generator.md).
func ComputeCoreLimit(endpoints []string, coreCount int) int {
	const shareDivisor, minShare = 5, 2
	for _, endpoint := range endpoints {
		parsed, err := url.Parse(endpoint)
		if err != nil || parsed.Hostname() != "localhost" && !net.ParseIP(parsed.Hostname()).IsLoopback() {
			return coreCount
		}
	}
	return min(max(coreCount/shareDivisor, minShare), coreCount)
}
