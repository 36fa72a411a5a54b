package benchmarks_test

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/zalvora/zalstore/internal/admin/bench"
	"github.com/zalvora/zalstore/internal/admin/cell"
	"github.com/zalvora/zalstore/internal/base/async"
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
	termSum, stopProbe := s.sumCellTerms(), s.startSyncProbe()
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
	s.reportMillis(stopProbe(), phase+"-disk-sync-max")
	s.b.ReportMetric(float64(s.sumCellTerms()-termSum), phase+"-terms")
	s.reportP99Latencies(phase, report)
	s.b.ReportMetric(report.Total[bench.OperationPut].MaxMillis, phase+"-put-max-ms")
	return duration
}

// sumCellTerms returns a number that rises with each election in either cell.
func (s *scenario) sumCellTerms() (sum uint64) {
	for number := range 2 {
		state, err := cell.GetMoveState(s.b.Context(), s.NewCellOperator(number))
		require.NoError(s.b, err)
		sum += state.Term
	}
	return sum
}

// startSyncProbe syncs a small file on the nodes' disk, so that a stall of that disk can be told from one of the
// cluster. stop returns the longest sync.
func (s *scenario) startSyncProbe() (stop func() time.Duration) {
	file, err := os.Create(filepath.Join(s.b.TempDir(), "probe"))
	require.NoError(s.b, err)
	var maxDuration time.Duration
	stopProbe := async.StartPeriodic(s.b.Context(), 20*time.Millisecond, func(context.Context) {
		startTime := time.Now()
		_, err := file.WriteAt(make([]byte, 4096), 0)
		assert.NoError(s.b, errors.Join(err, file.Sync()))
		maxDuration = max(maxDuration, time.Since(startTime))
	})
	return func() time.Duration {
		stopProbe()
		require.NoError(s.b, file.Close())
		return maxDuration
	}
}
