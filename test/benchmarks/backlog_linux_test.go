package benchmarks_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/admin/bench"
	"github.com/zalvora/zalstore/internal/base/tcp"
)

// BenchmarkBacklog compares the throughput of a gateway on one core with few and with thousands of requests in flight.
// Each closed loop opens its own connections during the measurement, as the backlog of a failover does.
func BenchmarkBacklog(b *testing.B) {
	tcp.GrowDescriptorTable()
	cores := getOwnCores(b, 4)
	serverCores, generatorCores := cores[1:len(cores)*3/4], cores[len(cores)*3/4:]
	s := startPinnedScenario(b, scenarioOptions{
		disablesCache: true, adjustWorkload: func(workload *bench.Workload) { workload.IsUniform = true },
	}, serverCores, generatorCores)
	gateway := s.Gateways[0]
	setProcessCores(b, gateway.PID, cores[:1])
	time.Sleep(coreChangeDelay)
	for _, concurrency := range []int{85, 1000, 4000} {
		report, err := s.generator.Measure(b.Context(), bench.Load{
			Concurrency: concurrency, Duration: closedLoopDuration,
			Processes: []bench.Process{{Role: "gateway", PID: gateway.PID}},
		})
		require.NoError(b, err)
		require.Zero(b, report.WrongCount, "wrong answers: %v", report.ErrorMessages)
		cpuMicros := 1e6 * report.Usage["gateway"].CPUSeconds / (report.Rate * report.Seconds)
		b.ReportMetric(report.Rate, fmt.Sprint("ops/s-", concurrency))
		b.ReportMetric(cpuMicros, fmt.Sprint("cpu-us/op-", concurrency))
		b.ReportMetric(float64(report.ErrorCount), fmt.Sprint("errors-", concurrency))
	}
	s.verifyKeys()
}
