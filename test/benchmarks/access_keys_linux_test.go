package benchmarks_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/zalvora/zalstore/client"
)

const (
	// The cluster has one further access key, which completes the limit.
	createdAccessKeyCount = 9999
	grantsPerAccessKey    = 1000
	settlingDuration      = 15 * time.Second
	// An idle Go program collects garbage once in collectionPeriod.
	collectionPeriod = 2 * time.Minute
)

// BenchmarkAccessKeys measures an idle cluster before and after it gets the most access keys and grants that it allows.
func BenchmarkAccessKeys(b *testing.B) {
	s := startScenario(b, scenarioOptions{})
	s.measureIdleCores("before", 10*time.Second)
	grants := make([]client.Grant, grantsPerAccessKey)
	for index := range grants {
		grants[index].Bucket = fmt.Sprintf("customer-%04d", index)
	}
	var creations errgroup.Group
	creations.SetLimit(16)
	administrator, load := s.NewClient(), s.warmUpLoad()
	for index := range createdAccessKeyCount {
		creations.Go(func() error {
			_, err := administrator.CreateAccessKey(b.Context(), fmt.Sprint("key-", index), grants)
			return err
		})
	}
	require.NoError(b, creations.Wait())
	s.requireNoErrors(load.stop())
	s.measureIdleCores("after", collectionPeriod)
	b.ReportMetric(float64(readProcessStatus(b, s.Gateways[0].PID).VmRSS)/(1<<20), "gateway-MiB")

	s.Gateways[0].Stop()
	startTime := time.Now()
	s.Gateways[0].Start()
	s.waitForService()
	s.reportMillis(time.Since(startTime), "gateway-start")
}

// measureIdleCores reports the share of one core that each role uses, after a pause for the work in progress.
func (s *scenario) measureIdleCores(phase string, idleDuration time.Duration) {
	time.Sleep(settlingDuration)
	before := s.readCPUSeconds()
	time.Sleep(idleDuration)
	for role, seconds := range s.readCPUSeconds() {
		s.b.ReportMetric(100*(seconds-before[role])/idleDuration.Seconds(), phase+"-"+role+"-core-%")
	}
}

func (s *scenario) readCPUSeconds() map[string]float64 {
	seconds := map[string]float64{}
	for _, server := range slices.Concat(s.Coordinators, s.Gateways) {
		seconds[string(server.Role)] += s.readNodeCPUSeconds(server)
	}
	return seconds
}

func (s *scenario) readNodeCPUSeconds(server *node) float64 {
	process, err := procfs.NewProc(server.PID)
	require.NoError(s.b, err)
	statistics, err := process.Stat()
	require.NoError(s.b, err)
	return statistics.CPUTime()
}
