package benchmarks_test

import (
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/admin/bench"
	"github.com/zalvora/zalstore/internal/protocol"
)

func runForOutageFaults(b *testing.B, options scenarioOptions, run func(*scenario, outageFault)) {
	for _, fault := range outageFaults {
		b.Run(fault.name, func(b *testing.B) { run(startScenario(b, options), fault) })
	}
}

func BenchmarkLeaderOutage(b *testing.B) {
	runForOutageFaults(b, scenarioOptions{}, func(s *scenario, fault outageFault) {
		load := s.startLoad()
		leader := s.WaitForLeader()
		faultTime := time.Now()
		fault.inject(leader)
		s.waitForService()
		s.reportMillis(time.Since(faultTime), "served")
		time.Sleep(observationDuration)
		s.reportLatencies(load.finish())
	})
}

func BenchmarkVolumeOutage(b *testing.B) {
	measureOutage := func(s *scenario, fault outageFault) {
		load := s.startLoad()
		fault.inject(s.Volumes[0])
		time.Sleep(observationDuration)
		s.reportLatencies(load.finish())
	}
	b.Run("cache-on", func(b *testing.B) { runForOutageFaults(b, scenarioOptions{}, measureOutage) })
	b.Run("cache-off", func(b *testing.B) {
		runForOutageFaults(b, scenarioOptions{disablesCache: true}, func(s *scenario, fault outageFault) {
			measureOutage(s, fault)
			require.Zero(s.b, s.readMetric(s.Gateways[0], "zalstore_client_cache_hits_total"))
		})
	})
}

func addDeletes(workload *bench.Workload) {
	workload.DeletePercent = 3
}

func BenchmarkNoMajority(b *testing.B) {
	runForOutageFaults(b, scenarioOptions{adjustWorkload: addDeletes}, func(s *scenario, fault outageFault) {
		// The leader stays, because it accepts requests until it notices that it is alone.
		_, followers := s.findLeader()
		s.measureRefusals(fault, followers)
	})
}

func BenchmarkTooFewVolumes(b *testing.B) {
	runForOutageFaults(b, scenarioOptions{adjustWorkload: addDeletes}, func(s *scenario, fault outageFault) {
		s.measureRefusals(fault, s.Volumes[protocol.ReplicaCount-1:])
	})
}

// measureRefusals reports the slowest refusal while targets are out, and the time from their return to the next put.
func (s *scenario) measureRefusals(fault outageFault, targets []*node) {
	load := s.startLoad()
	for _, target := range targets {
		fault.inject(target)
	}
	const key, expectedError = "refused", "StatusCode: 503"
	require.ErrorContains(s.b, s.s3.PutBytes(s.b.Context(), bucket, key, []byte("content")), expectedError)
	_, err := s.s3.DeleteObject(s.b.Context(), &s3.DeleteObjectInput{Bucket: new(bucket), Key: new(key)})
	require.ErrorContains(s.b, err, expectedError)

	healTime := time.Now()
	for _, target := range targets {
		fault.heal(target)
	}
	s.waitForService()
	s.reportMillis(time.Since(healTime), "resumed")
	time.Sleep(steadyDuration)
	report := load.finish()
	require.Positive(s.b, report.Total[bench.OperationPut].ErrorCount)
	require.Positive(s.b, report.Total[bench.OperationDelete].ErrorCount)
	for message := range report.ErrorMessages {
		require.Contains(s.b, message, "HTTP status 503")
	}
	s.reportMillis(s.failures.getMaxDuration(), "max-refusal")
}
