package benchmarks_test

import (
	"flag"
	"testing"
	"time"

	"github.com/zalvora/zalstore/internal/admin/bench"
	"github.com/zalvora/zalstore/internal/base/tcp"
)

// failoverDuration follows the fault.
const failoverDuration = 4 * time.Second

var (
	loadPercent      = flag.Float64("load-percent", 80, "load of BenchmarkFailover, relative to the capacity")
	coordinatorCount = flag.Int("coordinators", 3, "number of coordinators of BenchmarkFailover and BenchmarkZoneOutage")
	isSkewed         = flag.Bool("skewed", false, "BenchmarkFailover has popular keys, and 30% of its puts overwrite")
)

// BenchmarkFailover stops the leader or a volume at a fraction of the measured capacity. Every get reads a volume.
// The control no-fault shows which figures the load causes by itself.
func BenchmarkFailover(b *testing.B) {
	tcp.GrowDescriptorTable()
	options := scenarioOptions{
		coordinatorCount: *coordinatorCount, disablesCache: true, adjustWorkload: func(workload *bench.Workload) {
			if workload.IsUniform = !*isSkewed; *isSkewed {
				workload.OverwritePercent = 30
			}
		},
	}
	b.Run("no-fault", func(b *testing.B) {
		startScenario(b, options).measureFailover(outageFault{inject: func(*node) {}}, func() *node { return nil })
	})
	b.Run("leader", func(b *testing.B) {
		runForOutageFaults(b, options, func(s *scenario, fault outageFault) { s.measureFailover(fault, s.WaitForLeader) })
	})
	b.Run("volume", func(b *testing.B) {
		runForOutageFaults(b, options, func(s *scenario, fault outageFault) {
			s.measureFailover(fault, func() *node { return s.Volumes[0] })
		})
	})
}

func (s *scenario) measureFailover(fault outageFault, findTarget func() *node) {
	rate, target := s.measureCapacity()**loadPercent/100, findTarget()
	load := s.startTimedLoad(rate, steadyDuration+failoverDuration)
	s.sleepAndReportCPU(steadyDuration, "before")
	faultTime := time.Now()
	fault.inject(target)
	load.waitForEnd()
	load.reportFault(faultTime, failoverDuration)
	load.verifyResults()
}
