package benchmarks_test

import (
	"flag"
	"runtime"
	"testing"

	"github.com/zalvora/zalstore/test/testcluster"
)

// gcHeadroomBytes keeps the load generator's garbage collections out of the measured latencies.
const gcHeadroomBytes = 512 << 20

var (
	loadRate        = flag.Float64("rate", 2000, "operations per second of the open loop")
	meanBytes       = flag.Int("size", 4000, "mean object size in bytes")
	connectionCount = flag.Int("connections", 12_000, "limit on the open loop's requests in flight")
	gatewayCount    = flag.Int("gateways", 1, "number of gateways that receive the load")
	maxCoreCount    = flag.Int("max-cores", 0, "--max-cores of each node")
	executable      = flag.String("executable", "", "`path` of another zalstore binary to measure")
	reportDirectory = flag.String("report-directory", "",
		"`directory` for each load's JSON report, which has a per-second timeline")
)

func TestMain(m *testing.M) {
	defer runtime.KeepAlive(make([]byte, gcHeadroomBytes))
	testcluster.Main(m)
}
