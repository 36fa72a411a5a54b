package benchmarks_test

import (
	"bytes"
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/zalvora/zalstore/internal/admin/bench"
	"github.com/zalvora/zalstore/internal/slot"
	"github.com/zalvora/zalstore/test/testcluster"
)

const movedBucket = "moved"

var (
	movedSmallCount = flag.Int("moved-small", 150_000, "number of 4 KB objects that BenchmarkMove moves")
	movedPhotoCount = flag.Int("moved-photos", 8_000, "number of 400 KB objects that BenchmarkMove moves")
)

// BenchmarkMove times 'zalstore cell move' between two cells beside the load. A first move of one slot takes the
// backups and the election.
func BenchmarkMove(b *testing.B) {
	b.Run("small", func(b *testing.B) { measureMove(b, *movedSmallCount, 4000) })
	b.Run("photos", func(b *testing.B) { measureMove(b, *movedPhotoCount, 400_000) })
}

func measureMove(b *testing.B, objectCount, objectBytes int) {
	s, slots := startScenario(b, scenarioOptions{cellCount: 2}), slot.NewRange(1, slot.Count/2-1)
	store, content := s.NewClient(), testcluster.GenerateContent(objectBytes)
	require.NoError(b, store.CreateBucket(b.Context(), movedBucket))
	var writers errgroup.Group
	writers.SetLimit(128)
	for index, remainingCount := 0, objectCount; remainingCount > 0; index++ {
		if key := fmt.Sprintf("2027/%09d.jpg", index); slots.ContainsKey(movedBucket, key) {
			remainingCount--
			writers.Go(func() error {
				_, err := store.Put(b.Context(), movedBucket, key, bytes.NewReader(content), nil)
				return err
			})
		}
	}
	require.NoError(b, writers.Wait())
	backupDirectory := b.TempDir()
	runMove := func(phase, slotsText string) time.Duration {
		load, startTime := s.warmUpLoad(), time.Now()
		s.MustRun("cell", "move", "--slots", slotsText, "--to", "1", "--backup-dir", backupDirectory, "--yes")
		duration := time.Since(startTime)
		time.Sleep(100 * time.Millisecond)
		report := load.stop()
		s.reportP99Latencies(phase, report)
		b.ReportMetric(report.Total[bench.OperationPut].MaxMillis, phase+"-put-max-ms")
		return duration
	}
	s.reportP99Latencies("steady", s.startLoad().stop())
	s.reportMillis(runMove("first", "0"), "first")
	seconds := runMove("move", slots.String()).Seconds()
	b.ReportMetric(float64(objectCount)/seconds, "objects/s")
	b.ReportMetric(float64(objectCount*objectBytes)/1e6/seconds, "moved-MB/s")
	s.verifyKeys()
}
