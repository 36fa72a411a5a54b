package benchmarks_test

import (
	"context"
	"flag"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/admin/bench"
	"github.com/zalvora/zalstore/test/testcluster"
)

const (
	peakConnectionCount  = 256
	largeConnectionCount = 2048
	closedLoopDuration   = 3 * time.Second
	overloadFactor       = 2
	recoveryFactor       = 0.5
	recoveryDuration     = 3 * time.Second
)

var (
	serverCoreCount  = flag.Int("server-cores", 4, "number of cores of the cluster in BenchmarkOverload; the generator gets the others")
	overloadDuration = flag.Duration("overload-duration", 14*time.Second, "duration of the excess load in BenchmarkOverload")
)

func runForOverloadSizes(b *testing.B, run func(*scenario)) {
	b.Run("4KB", func(b *testing.B) { run(startPinnedScenario(b, 4000)) })
	b.Run("400KB", func(b *testing.B) { run(startPinnedScenario(b, 400_000)) })
}

func BenchmarkOverload(b *testing.B) {
	runForOverloadSizes(b, func(s *scenario) {
		peak := s.measureClosedLoop("peak", peakConnectionCount)
		overload, recovery := s.measureOverloadAndRecovery(peak.Rate)
		s.b.ReportMetric(peak.Rate, "peak-ops/s")
		s.reportOverload(peak, overload)
		s.b.ReportMetric(1000*(overload.Seconds-overloadDuration.Seconds()), "drained-ms")
		s.b.ReportMetric(countSecondsUntilLimitsHold(recovery.Timeline), "recovered-s")
		s.b.ReportMetric(s.getMaxResidentBytes()/(1<<20), "max-process-MiB")
		s.verifyKeys()
	})
}

// measureOverloadAndRecovery lowers the load in one step, while the requests of the overload are still in flight. Those
// that the generator has not sent by then are dropped, because sending them would prolong the overload.
func (s *scenario) measureOverloadAndRecovery(peakRate float64) (overload, recovery *bench.Report) {
	s.b.Helper()
	finishOverload := s.startPhase("overload", bench.Load{Rate: overloadFactor * peakRate, Concurrency: *connectionCount, Duration: *overloadDuration})
	time.Sleep(*overloadDuration)
	recovery = s.startPhase("recovery", bench.Load{Rate: recoveryFactor * peakRate, Concurrency: *connectionCount, Duration: recoveryDuration})()
	return finishOverload(), recovery
}

// BenchmarkClosedLoop requires that clients that wait for their answers are not refused, however long the queue.
func BenchmarkClosedLoop(b *testing.B) {
	runForOverloadSizes(b, func(s *scenario) {
		s.b.ReportMetric(s.measureClosedLoop("load", largeConnectionCount).Rate, "ops/s")
	})
}

func (s *scenario) measureClosedLoop(phase string, connectionCount int) *bench.Report {
	s.b.Helper()
	report := s.startPhase(phase, bench.Load{Concurrency: connectionCount, Warmup: warmupDuration, Duration: closedLoopDuration})()
	s.requireNoErrors(report)
	return report
}

// startPhase sends no request after the duration of load. finish waits for the last answer.
func (s *scenario) startPhase(phase string, load bench.Load) (finish func() *bench.Report) {
	for _, server := range s.GetNodes() {
		load.Processes = append(load.Processes, bench.Process{Role: string(server.Role), PID: server.PID})
	}
	reports := make(chan *bench.Report, 1)
	go func() {
		ctx, cancel := context.WithTimeout(s.b.Context(), load.Warmup+load.Duration)
		defer cancel()
		report, _ := s.generator.Measure(ctx, load) // The only error is that of ctx.
		reports <- report
	}()
	return func() *bench.Report {
		s.b.Helper()
		report := <-reports
		require.Zero(s.b, report.WrongCount, "wrong answers: %v", report.ErrorMessages)
		s.saveReport(report, phase)
		return report
	}
}

func (s *scenario) reportOverload(peak, overload *bench.Report) {
	s.b.ReportMetric(100*overload.Rate/peak.Rate, "goodput-%")
	var sentCount float64
	for operation, statistics := range overload.Total {
		sentCount += float64(statistics.Count + statistics.ErrorCount)
		peakRate := float64(peak.Total[operation].Count) / peak.Seconds
		s.b.ReportMetric(100*float64(statistics.Count)/overload.Seconds/peakRate, string(operation)+"-goodput-%")
		s.b.ReportMetric(statistics.MaxMillis, "max-"+string(operation)+"-ms")
	}
	s.b.ReportMetric(100*(1-sentCount/overload.TargetRate/overloadDuration.Seconds()), "unsent-%")
	settled := s.extractSettledPeriod(overload)
	s.b.ReportMetric(100*settled.Rate/peak.Rate, "settled-goodput-%")
	for operation, statistics := range settled.Total {
		s.b.ReportMetric(statistics.P50Millis, "settled-"+string(operation)+"-p50-ms")
	}
	otherErrorCount := overload.ErrorCount
	for message, count := range overload.ErrorMessages {
		if strings.HasSuffix(message, "503 SlowDown") {
			otherErrorCount -= count
		}
	}
	s.b.ReportMetric(float64(otherErrorCount), "errors-not-SlowDown")
	s.reportMillis(s.failures.getMaxDuration(), "max-refusal")
}

// extractSettledPeriod returns the last third of the excess load, which omits the backlog from before the first refusal.
func (s *scenario) extractSettledPeriod(overload *bench.Report) *bench.Report {
	s.b.Helper()
	secondCount := int(overloadDuration.Seconds())
	intervals := overload.Timeline[secondCount*2/3 : secondCount]
	reports := make([]*bench.Report, len(intervals))
	for index, interval := range intervals {
		reports[index] = &bench.Report{Version: overload.Version, Seconds: float64(len(intervals)), Total: interval}
	}
	settled, err := bench.MergeReports(reports)
	require.NoError(s.b, err)
	return settled
}

// getMaxResidentBytes returns the highest resident memory that any node has had.
func (s *scenario) getMaxResidentBytes() (maxBytes float64) {
	for _, server := range s.GetNodes() {
		maxBytes = max(maxBytes, float64(readProcessStatus(s.b, server.PID).VmHWM))
	}
	return maxBytes
}

func readProcessStatus(b *testing.B, pid int) procfs.ProcStatus {
	b.Helper()
	process, err := procfs.NewProc(pid)
	require.NoError(b, err)
	status, err := process.NewStatus()
	require.NoError(b, err)
	return status
}

// startPinnedScenario gives the cluster and the generator separate cores. On shared cores, generating twice the load
// would itself lower the cluster's capacity.
func startPinnedScenario(b *testing.B, meanBytes int) *scenario {
	b.Helper()
	cores := readProcessStatus(b, os.Getpid()).CpusAllowedList
	require.Greater(b, len(cores), *serverCoreCount, "-server-cores must leave a core to the generator")
	testcluster.GetExecutable(b) // The build uses all cores.
	b.Cleanup(func() { setOwnCores(b, cores) })
	setOwnCores(b, cores[:*serverCoreCount]) // The nodes inherit them.
	s := startScenario(b, scenarioOptions{meanBytes: meanBytes})
	setOwnCores(b, cores[*serverCoreCount:])
	return s
}

func setOwnCores(b *testing.B, cores []uint64) {
	b.Helper()
	names := make([]string, len(cores))
	for index, core := range cores {
		names[index] = strconv.FormatUint(core, 10)
	}
	output, err := exec.Command("taskset", "--all-tasks", "--cpu-list", "--pid", strings.Join(names, ","), strconv.Itoa(os.Getpid())).CombinedOutput()
	require.NoError(b, err, "%s", output)
	runtime.SetDefaultGOMAXPROCS()
}
