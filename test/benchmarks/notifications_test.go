package benchmarks_test

import (
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/bench"
	"github.com/zalvora/zalstore/internal/testutil/webhooktest"
)

var notificationDuration = flag.Duration("notification-duration", 10*time.Second,
	"duration of each load of BenchmarkNotifications")

// BenchmarkNotifications puts new keys at -rate, into a bucket without notifications, with a consumer that verifies and
// decodes every message, and with one that answers 503 until the load has ended.
func BenchmarkNotifications(b *testing.B) {
	start := func(b *testing.B) *scenario {
		return startScenario(b, scenarioOptions{adjustWorkload: func(workload *bench.Workload) { workload.KeyCount = 1 }})
	}
	b.Run("none", func(b *testing.B) { start(b).measurePuts() })
	b.Run("live", func(b *testing.B) {
		s := start(b)
		consumer := s.startConsumer()
		s.measurePuts()
		var lags []time.Duration
		for _, record := range s.waitForAllEvents(consumer) {
			lags = append(lags, record.ArrivalTime.Sub(record.EventTime))
		}
		slices.Sort(lags)
		b.ReportMetric(lags[len(lags)/2].Seconds()*1000, "lag-p50-ms")
		b.ReportMetric(lags[len(lags)*99/100].Seconds()*1000, "lag-p99-ms")
		b.ReportMetric(lags[len(lags)-1].Seconds()*1000, "lag-max-ms")
	})
	b.Run("dead", func(b *testing.B) {
		s := start(b)
		consumer := s.startConsumer()
		consumer.SetInterceptor(func(*http.Request, []webhooktest.Record) int { return http.StatusServiceUnavailable })
		s.measurePuts()
		feed, err := s.NewClient().GetFeed(b.Context(), bucket)
		require.NoError(b, err)
		b.ReportMetric(float64(feed.Bytes)/float64(feed.EventCount), "B/event")
		consumer.SetInterceptor(nil)
		records := s.waitForAllEvents(consumer)
		duration := records[len(records)-1].ArrivalTime.Sub(records[0].ArrivalTime)
		b.ReportMetric(float64(len(records))/duration.Seconds(), "catch-up-events/s")
	})
}

func (s *scenario) startConsumer() *webhooktest.Consumer {
	consumer, secretPath := &webhooktest.Consumer{}, filepath.Join(s.b.TempDir(), "webhook.secret")
	server := httptest.NewServer(consumer)
	s.b.Cleanup(server.Close)
	require.NoError(s.b, os.WriteFile(secretPath, []byte(webhooktest.FormatSecret()), 0o600))
	s.MustRun("target", "add", "thumbnails", "--url", server.URL, "--bucket", bucket, "--allow-network", "127.0.0.0/8",
		"--signing-secret-file", secretPath)
	require.NoError(s.b, s.NewClient().SetNotifications(s.b.Context(), bucket,
		client.NotificationRule{TargetARN: "arn:zalstore:webhook:::thumbnails", Events: []string{"s3:ObjectCreated:*"}}))
	return consumer
}

// measurePuts reports the rate and the latency of the load, and the CPU time of the coordinators and of the gateways.
func (s *scenario) measurePuts() {
	sumCPUSeconds := func(nodes []*node) (sum float64) {
		for _, each := range nodes {
			sum += s.readMetric(each, "process_cpu_seconds_total")
		}
		return sum
	}
	const warmup = time.Second
	coordinatorSeconds, gatewaySeconds := sumCPUSeconds(s.Coordinators), sumCPUSeconds(s.Gateways)
	var report bench.Report
	// In the consumer's process, the load's latencies would include the consumer's garbage collections.
	s.RunJSON(&report, "bench", "--bucket", bucket, "--keys", "1", "--keep", "--put-percent", "100",
		"--rate", fmt.Sprint(*loadRate), "--size", fmt.Sprint(*meanBytes), "--concurrency", fmt.Sprint(*connectionCount),
		"--warmup", warmup.String(), "--duration", notificationDuration.String())
	putCount := *loadRate * (warmup + *notificationDuration).Seconds()
	puts := report.Total[bench.OperationPut]
	s.b.ReportMetric(report.Rate, "puts/s")
	s.b.ReportMetric(puts.P50Millis, "put-p50-ms")
	s.b.ReportMetric(puts.P99Millis, "put-p99-ms")
	s.b.ReportMetric((sumCPUSeconds(s.Coordinators)-coordinatorSeconds)*1e6/putCount, "coordinators-us/put")
	s.b.ReportMetric((sumCPUSeconds(s.Gateways)-gatewaySeconds)*1e6/putCount, "gateways-us/put")
}

// waitForAllEvents returns the first record of each key, and requires one for every key that the load has put.
func (s *scenario) waitForAllEvents(consumer *webhooktest.Consumer) []webhooktest.Record {
	s.waitUntil("the backlog is empty", func() bool {
		status, err := s.admin.GetLeaderStatus(s.b.Context())
		return err == nil && status.Notifications[0].BacklogCount == 0
	})
	isSeen := map[string]bool{}
	records := slices.DeleteFunc(consumer.ListRecords(), func(record webhooktest.Record) bool {
		isRepeated := isSeen[record.S3.Object.Key]
		isSeen[record.S3.Object.Key] = true
		return isRepeated
	})
	info, err := s.NewClient().GetBucket(s.b.Context(), bucket)
	require.NoError(s.b, err)
	require.EqualValues(s.b, info.ObjectCount-1, len(records), "keys with an event, expected all but the initial one")
	return records
}
