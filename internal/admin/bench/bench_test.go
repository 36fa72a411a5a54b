package bench

import (
	"bytes"
	"compress/flate"
	"context"
	"encoding/json"
	"io"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// memoryStore is a queue with one server and a service time of 1 ms, with optional defects.
type memoryStore struct {
	ignoresOverwrites, ignoresDeletes, losesObjects, corruptsReads bool

	mutex    sync.Mutex
	objects  map[string][]byte
	idleTime time.Time
}

func (s *memoryStore) serveRequest(apply func()) error {
	s.mutex.Lock()
	apply()
	delay := max(time.Until(s.idleTime), 0) + time.Millisecond
	s.idleTime = time.Now().Add(delay)
	s.mutex.Unlock()
	time.Sleep(delay)
	return nil
}

func (s *memoryStore) CreateBucket(context.Context) error {
	return s.serveRequest(func() {
		if s.objects == nil {
			s.objects = map[string][]byte{}
		}
	})
}

func (s *memoryStore) Put(_ context.Context, key string, content []byte) error {
	return s.serveRequest(func() {
		if !s.losesObjects && (s.objects[key] == nil || !s.ignoresOverwrites) {
			s.objects[key] = bytes.Clone(content)
		}
	})
}

func (s *memoryStore) Get(_ context.Context, key string, output io.Writer) (bool, error) {
	var content []byte
	_ = s.serveRequest(func() { content = bytes.Clone(s.objects[key]) })
	if content != nil && s.corruptsReads {
		content[len(content)/2] ^= 1
	}
	_, err := output.Write(content)
	return content != nil, err
}

func (s *memoryStore) GetRange(ctx context.Context, key string, offset, length int, output io.Writer) error {
	var content bytes.Buffer
	_, _ = s.Get(ctx, key, &content)
	_, err := output.Write(content.Bytes()[offset:][:length])
	return err
}

func (s *memoryStore) Delete(_ context.Context, key string) error {
	return s.serveRequest(func() {
		if !s.ignoresDeletes {
			delete(s.objects, key)
		}
	})
}

func (s *memoryStore) Close() error { return nil }

var mixedWorkload = Workload{
	MeanBytes: 400, SizeSigma: 1, PutPercent: 20, DeletePercent: 10, OverwritePercent: 70, KeyCount: 5,
}

func preloadGenerator(t *testing.T, workload Workload, store Store) *Generator {
	generator, err := NewGenerator(workload, []Store{store})
	require.NoError(t, err)
	require.NoError(t, generator.Preload(t.Context()))
	return generator
}

func measureLoad(t *testing.T, generator *Generator, load Load) *Report {
	report, err := generator.Measure(t.Context(), load)
	require.NoError(t, err)
	return report
}

func TestOnlyDefectiveStoresGiveWrongAnswers(t *testing.T) {
	for name, store := range map[string]*memoryStore{
		"correct": {}, "stale": {ignoresOverwrites: true}, "undeleted": {ignoresDeletes: true},
		"lost": {losesObjects: true}, "corrupt": {corruptsReads: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				generator := preloadGenerator(t, mixedWorkload, store)
				report := measureLoad(t, generator, Load{Concurrency: 8, Duration: 3 * time.Second})
				require.Zero(t, report.ErrorCount)
				if name != "correct" {
					require.Positive(t, report.WrongCount)
					require.ErrorIs(t, generator.VerifyKeys(t.Context()), errWrongAnswer)
					return
				}
				require.Zero(t, report.WrongCount)
				require.InEpsilon(t, 1000, report.Rate, 0.01)
				require.NoError(t, generator.VerifyKeys(t.Context()))
				require.NoError(t, generator.DeleteKeys(t.Context()))
				require.Empty(t, store.objects)
			})
		})
	}
}

func TestRefusalsOutsideAMeasurementAreRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		refusal, callCount := &statusError{statusCode: 503, body: "<Code>SlowDown</Code>"}, 0
		require.ErrorIs(t, repeatWhileRefused(t.Context(), func() error {
			if callCount++; callCount < 3 {
				return refusal
			}
			return errWrongAnswer
		}), errWrongAnswer)
		require.Equal(t, 3, callCount)
		require.ErrorIs(t, repeatWhileRefused(t.Context(), func() error { return refusal }), refusal)
	})
}

func TestRangeReadsAreVerified(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, isCorrupt := range []bool{false, true} {
			workload := Workload{MeanBytes: 400, SizeSigma: 1, RangeBytes: 150, KeyCount: 20}
			generator := preloadGenerator(t, workload, &memoryStore{corruptsReads: isCorrupt})
			report := measureLoad(t, generator, Load{Concurrency: 8, Duration: time.Second})
			require.Zero(t, report.ErrorCount)
			require.Equal(t, isCorrupt, report.WrongCount > 0)
		}
	})
}

func TestOriginReadsFailWithoutTheGatewaysMetrics(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		generator, err := NewGenerator(mixedWorkload, []Store{&memoryStore{}})
		require.NoError(t, err)
		err = generator.Run(t.Context(), Plan{
			Load:                Load{Concurrency: 1, Duration: time.Second, GatewayMetricsURLs: []string{"unsupported:"}},
			RequiresOriginReads: true, OnProgress: func(string) {}, OnResult: func(Result) error { return nil },
		})
		require.ErrorContains(t, err, "cannot count the gateways' cache hits")
	})
}

func TestHistoryRejectsReadThatGoesBackInTime(t *testing.T) {
	var key keyHistory
	older, newer := fingerprint{hash: 1, size: 100}, fingerprint{hash: 2, size: 100}
	key.endWrite(key.beginWrite(older))
	key.beginWrite(newer)
	concurrentFloor := key.beginRead()
	require.True(t, key.verifyRead(key.beginRead(), older))
	require.True(t, key.verifyRead(key.beginRead(), newer))
	require.True(t, key.verifyRead(concurrentFloor, older))
	require.False(t, key.verifyRead(key.beginRead(), older))
}

func TestClosedLoopEndsAfterOperationCount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		generator := preloadGenerator(t, mixedWorkload, &memoryStore{})
		report := measureLoad(t, generator, Load{Concurrency: 1, Duration: time.Minute, OperationCount: 500})
		correctCount, _, _ := report.Total.sumCounts()
		require.EqualValues(t, 500, correctCount)
		require.InDelta(t, 0.5, report.Seconds, 0.01)
	})
}

func TestOpenLoopCountsLatencyFromScheduledTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &memoryStore{}
		generator := preloadGenerator(t, mixedWorkload, store)
		store.idleTime = time.Now().Add(3 * time.Second)
		report := measureLoad(t, generator, Load{Rate: 200, Concurrency: 1, Duration: 4 * time.Second})
		require.Greater(t, report.Total[OperationGet].P50Millis, 500.0)
		require.Empty(t, report.Timeline[1])
	})
}

func TestOpenLoopDropsItsBacklogAfterMaxLateness(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		load := Load{Rate: 3000, Concurrency: 10, Duration: 2 * time.Second, MaxLateness: 100 * time.Millisecond}
		// The number of arrivals is random, with a standard deviation of 77 per run, so the limit applies to a sum.
		const runCount = 10
		var unsentCount float64
		for range runCount {
			report := measureLoad(t, preloadGenerator(t, mixedWorkload, &memoryStore{}), load)
			require.InDelta(t, 2.11, report.Seconds, 0.01)
			require.InEpsilon(t, 2100, report.Rate*report.Seconds, 0.02)
			unsentCount += float64(report.ErrorMessages[ErrNotSent.Error()])
		}
		require.InEpsilon(t, 3900*runCount, unsentCount, 0.05)
	})
}

func TestSearchFindsCapacity(t *testing.T) {
	for _, initialRate := range []float64{300, 2000} {
		synctest.Test(t, func(t *testing.T) {
			options := SearchOptions{
				Limits: Limits{PutP99: 100 * time.Millisecond, GetP99: 25 * time.Millisecond}, MaxWrittenBytes: 1 << 30,
				OnStep: func(SearchStep) {},
			}
			load := Load{Rate: initialRate, Concurrency: 100, Duration: 5 * time.Second}
			result, err := preloadGenerator(t, mixedWorkload, &memoryStore{}).SearchRate(t.Context(), load, options)
			require.NoError(t, err)
			require.True(t, result.HasConverged)
			require.InDelta(t, 850, result.Best.Rate, 150)
		})
	}
}

func TestMergeCombinesReportsThroughJSON(t *testing.T) {
	var reports []*Report
	for _, concurrency := range []int{1, 50} {
		synctest.Test(t, func(t *testing.T) {
			generator := preloadGenerator(t, mixedWorkload, &memoryStore{})
			encoded, err := json.Marshal(measureLoad(t, generator, Load{Concurrency: concurrency, Duration: 2 * time.Second}))
			require.NoError(t, err)
			reports = append(reports, &Report{})
			require.NoError(t, json.Unmarshal(encoded, reports[len(reports)-1]))
		})
	}
	merged, err := MergeReports(reports)
	require.NoError(t, err)
	require.InEpsilon(t, 2000, merged.Rate, 0.02)
	require.InEpsilon(t, 50, merged.Total[OperationGet].P99Millis, 0.01)

	reports[1].StartTime = reports[1].StartTime.Add(time.Minute)
	_, err = MergeReports(reports)
	require.ErrorContains(t, err, "1m0s apart")
}

func TestSizesHaveConfiguredMean(t *testing.T) {
	workload := Workload{MeanBytes: 400_000, SizeSigma: 1}
	totalBytes, maxBytes := 0, 0
	for sequence := range uint64(100_000) {
		size := workload.computeSize(sequence)
		totalBytes, maxBytes = totalBytes+size, max(maxBytes, size)
	}
	require.InEpsilon(t, 400_000, totalBytes/100_000, 0.005)
	require.Equal(t, 8_000_000, maxBytes)
}

func TestContentIsIncompressible(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &memoryStore{}
		preloadGenerator(t, Workload{MeanBytes: 1000, KeyCount: 200}, store)
		var compressed bytes.Buffer
		compressor, err := flate.NewWriter(&compressed, flate.BestCompression)
		require.NoError(t, err)
		for _, content := range store.objects {
			_, err = compressor.Write(content)
			require.NoError(t, err)
		}
		require.NoError(t, compressor.Close())
		require.GreaterOrEqual(t, compressed.Len(), 200*1000)
	})
}
