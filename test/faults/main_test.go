// Package faults_test injects faults into clusters of real processes under a recorded workload, and checks each
// history and end state against docs/guarantees.md.
package faults_test

import (
	"flag"
	"runtime"
	"testing"

	"github.com/zalvora/zalstore/test/testcluster"
)

// loadSlots bounds the clusters that are under load. A cluster that only waits for reclamation needs no slot.
var loadSlots = make(chan struct{}, min(max(runtime.GOMAXPROCS(0), 3), 8))

var isFullSuite = flag.Bool("full", false, "run all mixtures and large writes also with fewer than 4 cores")

// isReducedSuite reports whether the suite must save CPU time to end within the timeout of go test.
func isReducedSuite() bool {
	return !*isFullSuite && runtime.GOMAXPROCS(0) < 4
}

func TestMain(m *testing.M) {
	// The default of one test per core would leave the cores idle.
	if err := flag.Set("test.parallel", "16"); err != nil {
		panic(err)
	}
	testcluster.Main(m)
}
