package benchmarks_test

import (
	"bytes"
	"flag"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/zalvora/zalstore/internal/admin/bench"
	"github.com/zalvora/zalstore/internal/admin/cell"
	"github.com/zalvora/zalstore/internal/protocol"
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
	s.reportP99Latencies("steady", s.startLoad().stop())
	s.reportMillis(s.runMove("first", slot.NewRange(0, 0), backupDirectory), "first")
	seconds := s.runMove("move", slots, backupDirectory).Seconds()
	b.ReportMetric(float64(objectCount)/seconds, "objects/s")
	b.ReportMetric(float64(objectCount*objectBytes)/1e6/seconds, "moved-MB/s")
	s.verifyKeys()
}

// runMove returns the time until cell 1 owns slots. The latencies cover the whole command, which ends with the drop.
func (s *scenario) runMove(phase string, slots slot.Set, backupDirectory string) (duration time.Duration) {
	destination, load, startTime := s.NewCellOperator(1), s.warmUpLoad(), time.Now()
	var poller sync.WaitGroup
	poller.Go(func() {
		for ; duration == 0 && s.b.Context().Err() == nil; time.Sleep(pollInterval) {
			state, err := cell.GetMoveState(s.b.Context(), destination)
			if err == nil && slots.Subtract(state.SlotTable.SelectSlots(protocol.SlotPhase.IsReadable)).IsEmpty() {
				duration = time.Since(startTime)
			}
		}
	})
	s.MustRun("cell", "move", "--slots", slots.String(), "--to", "1", "--backup-dir", backupDirectory, "--yes")
	s.reportMillis(time.Since(startTime), phase+"-with-drop")
	poller.Wait()
	report := load.stop()
	s.reportP99Latencies(phase, report)
	s.b.ReportMetric(report.Total[bench.OperationPut].MaxMillis, phase+"-put-max-ms")
	return duration
}
