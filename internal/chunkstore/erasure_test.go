package chunkstore

import (
	"bytes"
	"encoding/binary"
	"flag"
	"io"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
)

const (
	erasureDeadline = sharedPageDelay + reclaimDeadline
	traceBytes      = 8
)

// readDurableSegments returns what a power loss leaves of each segment.
func readDurableSegments(t *testing.T, fs *disktest.FS) (contents [][]byte) {
	fs = fs.Crash(nil)
	segmentIDs, err := listSegmentIDs(fs, testDirectory)
	require.NoError(t, err)
	for _, segmentID := range segmentIDs {
		file, err := fs.Open(getSegmentPath(fs, testDirectory, segmentID))
		require.NoError(t, err)
		content, err := io.ReadAll(file)
		require.NoError(t, err)
		contents = append(contents, content)
	}
	return contents
}

// countTraces returns how many of ids have left a part of their payload, or their footer, anywhere in a segment.
func countTraces(
	t *testing.T, fs *disktest.FS, ids []protocol.TransactionID, getSize func(protocol.TransactionID) int,
) int {
	idsByTrace := map[uint64]protocol.TransactionID{}
	for _, id := range ids {
		for payload := newPayload(id, getSize(id)); len(payload) >= traceBytes; payload = payload[traceBytes:] {
			idsByTrace[binary.LittleEndian.Uint64(payload)] = id
		}
	}
	idsByKey := map[string]protocol.TransactionID{}
	for _, id := range ids {
		idsByKey[newOwner(id).Key] = id
	}
	found := map[protocol.TransactionID]bool{}
	for _, content := range readDurableSegments(t, fs) {
		for offset := range max(len(content)-traceBytes, 0) {
			if window := binary.LittleEndian.Uint64(content[offset:]); window != 0 {
				found[idsByTrace[window]] = true
			}
			// The byte before a key holds its length.
			if offset > 0 && bytes.HasPrefix(content[offset:], []byte("key-")) {
				found[idsByKey[string(content[offset:min(offset+int(content[offset-1]), len(content))])]] = true
			}
		}
	}
	delete(found, 0)
	return len(found)
}

func getSmallOrLargeSize(id protocol.TransactionID) int {
	if id%50 == 0 {
		return 70_000
	}
	return int(id*1237%6000) + 1
}

func TestRemovedRecordsLeaveNoTrace(t *testing.T) {
	for name, isCrashing := range map[string]bool{"running": false, "power losses": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const lastID, step = 600, 25
				fs := disktest.New()
				store := openStore(t, fs)
				for firstID := protocol.TransactionID(1); firstID < lastID; firstID += 100 {
					store.stageTogether(listIDs(firstID, firstID+99, 1), getSmallOrLargeSize)
				}
				// The later rounds remove the neighbours that the earlier ones have moved.
				for round := range protocol.TransactionID(3) {
					removed := listIDs(step-round, lastID, step)
					require.Equal(t, len(removed), countTraces(t, fs, removed, getSmallOrLargeSize))
					store.Remove(removed)
					store.mustSync()
					for elapsed := time.Duration(0); elapsed < erasureDeadline; elapsed += time.Minute {
						if time.Sleep(time.Minute); isCrashing {
							fs = fs.Crash(nil)
							require.NoError(t, store.stop())
							store = openStore(t, fs)
						}
					}
					require.Zero(t, countTraces(t, fs, removed, getSmallOrLargeSize))
				}
				time.Sleep(time.Minute)
				require.Zero(t, store.GetUsage().GarbageAge)
				require.EqualValues(t, lastID-3*lastID/step, store.GetUsage().ReplicaCount)
				for entry := range store.IterateReplicas(0) {
					store.requireReplica(entry.TransactionID, getSmallOrLargeSize(entry.TransactionID))
				}
			})
		})
	}
}

func TestErasureMovesOneShortChain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := disktest.New()
		store := openStore(t, fs)
		store.stageTogether(listIDs(1, 240, 1), withSize(4096))
		require.Less(t, readCounter(t, store.metrics.writtenBytes), 240*4170*1.04)
		store.Remove([]protocol.TransactionID{100})
		time.Sleep(time.Minute)
		require.Zero(t, readCounter(t, store.metrics.compactedBytes))
		require.InDelta(t, time.Minute, store.GetUsage().GarbageAge, float64(time.Second))

		time.Sleep(time.Hour)
		require.Zero(t, countTraces(t, fs, []protocol.TransactionID{100}, withSize(4096)))
		require.Less(t, readCounter(t, store.metrics.compactedBytes), float64(chainPaddingDivisor*disk.PageBytes))
	})
}

func TestRestartMovesNoCleanChain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := disktest.New()
		openStore(t, fs).stageTogether(listIDs(1, 200, 1), getSmallOrLargeSize)
		store := openStore(t, fs.Crash(nil))
		time.Sleep(erasureDeadline)
		require.Zero(t, readCounter(t, store.metrics.compactedBytes))
	})
}

func TestInspectionErasesWhatAnOlderSegmentBringsBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := disktest.New()
		store := openStoreWithOptions(t, Options{FS: fs, Directory: testDirectory, SegmentBytes: 1})
		store.stageTogether(listIDs(1, 49, 1), withSize(1000))
		removed := listIDs(49, 49, 1)
		_, target := store.locateReplica(49)
		original := readDurableSegments(t, fs)[0]
		store.Remove(removed)
		time.Sleep(erasureDeadline)
		require.NoError(t, target.file.WritePages(0, original))
		require.NoError(t, target.file.Sync())
		require.Equal(t, 1, countTraces(t, fs, removed, withSize(1000)))

		store.scheduleInspections(time.Now(), time.Now().Add(inspectionPeriod))
		time.Sleep(reclaimDeadline)
		require.Zero(t, countTraces(t, fs, removed, withSize(1000)))
	})
}

func TestEachSegmentIsInspectedOncePerPeriod(t *testing.T) {
	store := &Store{segments: map[uint32]*segment{}}
	for _, segmentID := range []uint32{1, 5000, 99_999} {
		store.segments[segmentID] = &segment{footerCodec: footerCodec{segmentID: segmentID}}
	}
	const step = 37 * time.Second
	startTime := time.Unix(1_800_000_000, 0)
	for elapsed := time.Duration(0); elapsed < inspectionPeriod; elapsed += step {
		store.scheduleInspections(startTime.Add(elapsed), startTime.Add(elapsed+step))
	}
	for _, target := range store.segments {
		require.Len(t, target.garbage.extents, 1)
	}
}

var scaleDivisor = flag.Int("scale-divisor", 30, "how much smaller than full size TestErasureKeepsUpWithThePeak runs")

// With -scale-divisor 1, the segment count and the rates are those of a 12 TB volume at the peak. A smaller volume has
// a slower disk in proportion. The records are tiny, so that every removal also has to move its neighbours.
func TestErasureKeepsUpWithThePeak(t *testing.T) {
	const replicasPerSegment, size, loadSeconds, checkedSeconds = 12, 40, 30 * 60, 5 * 60
	segmentCount, syncLatency := 12_000 / *scaleDivisor, time.Duration(*scaleDivisor)*20*time.Millisecond
	putsPerSecond, removalsPerSecond := protocol.TransactionID(250 / *scaleDivisor), 62 / *scaleDivisor
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		fs := disktest.New()
		store := openStoreWithOptions(t, Options{FS: fs, Directory: testDirectory, SegmentBytes: 1})
		nextID := protocol.TransactionID(1)
		stageRecords := func(count protocol.TransactionID) {
			store.stageTogether(listIDs(nextID, nextID+count-1, 1), withSize(size))
			nextID += count
		}
		for range segmentCount {
			stageRecords(replicasPerSegment)
		}
		fs.SetInjector(func(operation disktest.Operation) error {
			if operation.Kind == disktest.Sync {
				time.Sleep(syncLatency)
			}
			return nil
		})
		order := listIDs(1, nextID-1, 1)
		rand.New(rand.NewPCG(1, 1)).Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
		var maxAge time.Duration
		ticker := time.NewTicker(time.Second)
		defer ticker.Stop()
		var writer sync.WaitGroup
		writer.Go(func() {
			for startTime := time.Now(); time.Since(startTime) < loadSeconds*time.Second; time.Sleep(time.Second) {
				stageRecords(putsPerSecond)
			}
		})
		for second := range loadSeconds {
			store.Remove(order[second*removalsPerSecond:][:removalsPerSecond])
			maxAge = max(maxAge, store.GetUsage().GarbageAge)
			<-ticker.C
		}
		t.Logf("oldest garbage: %v", maxAge)
		require.Zero(t, countTraces(t, fs, order[:checkedSeconds*removalsPerSecond], withSize(size)))
		writer.Wait()
		require.NoError(t, store.stop())
	})
}

func readCounter(t *testing.T, counter prometheus.Counter) float64 {
	var metric dto.Metric
	require.NoError(t, counter.Write(&metric))
	return metric.GetCounter().GetValue()
}
