package benchmarks_test

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/admin/bench"
)

const (
	narrowLinkRate = "1gbit"
	// narrowLinkQueueBytes is 20 ms of the link.
	narrowLinkQueueBytes      = 2_500_000
	narrowLinkConnectionCount = 32
)

// BenchmarkNarrowLink offers a gateway twice the load that its link carries. It changes the loopback interface, so it
// runs only in a network namespace of its own: go test -exec 'unshare --net --map-root-user'.
func BenchmarkNarrowLink(b *testing.B) {
	requireEmptyNetworkNamespace(b)
	runCommand(b, "ip link set lo up mtu 9000")
	for _, putPercent := range []float64{100, 12} {
		b.Run(fmt.Sprintf("%g%%-puts", putPercent), func(b *testing.B) {
			s := startScenario(b, scenarioOptions{
				meanBytes: 400_000, disablesCache: true,
				adjustWorkload: func(workload *bench.Workload) { workload.PutPercent = putPercent },
			})
			s.limitGatewayLink()
			s.measureOverload(narrowLinkConnectionCount, 2)
		})
	}
}

// limitGatewayLink limits each direction of the first gateway's traffic with clients and volumes. Ports cannot tell its
// calls to coordinators from those of other nodes, so these pass freely.
func (s *scenario) limitGatewayLink() {
	const sentClass, receivedClass = "1:1", "1:2"
	runCommand(s.b, "tc qdisc add dev lo root handle 1: htb")
	s.b.Cleanup(func() { runCommand(s.b, "tc qdisc del dev lo root") })
	for _, class := range []string{sentClass, receivedClass} {
		runCommand(s.b, "tc class add dev lo parent 1: classid %s htb rate %s burst 256k cburst 256k", class, narrowLinkRate)
		runCommand(s.b, "tc qdisc add dev lo parent %s bfifo limit %d", class, narrowLinkQueueBytes)
	}
	classifyPort := func(server *node, sourceClass, destinationClass string) {
		_, port, err := net.SplitHostPort(server.Address)
		require.NoError(s.b, err)
		const format = "tc filter add dev lo parent 1: protocol ip prio 1 u32 match ip %s %s 0xffff flowid %s"
		runCommand(s.b, format, "sport", port, sourceClass)
		runCommand(s.b, format, "dport", port, destinationClass)
	}
	classifyPort(s.Gateways[0], sentClass, receivedClass)
	for _, volume := range s.Volumes {
		classifyPort(volume, receivedClass, sentClass)
	}
}

// requireEmptyNetworkNamespace skips a benchmark that would otherwise change the machine's network.
func requireEmptyNetworkNamespace(b *testing.B) {
	ownNamespace, err := os.Readlink("/proc/self/ns/net")
	require.NoError(b, err)
	if interfaces, err := net.InterfaceAddrs(); err != nil || len(interfaces) > 0 {
		b.Skipf("the network namespace %s has addresses, expected a new one", ownNamespace)
	}
}

func runCommand(b *testing.B, format string, values ...any) {
	b.Helper()
	arguments := strings.Fields(fmt.Sprintf(format, values...))
	output, err := exec.Command(arguments[0], arguments[1:]...).CombinedOutput()
	require.NoError(b, err, "%s: %s", arguments, output)
}
