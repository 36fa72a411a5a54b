package expiry

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/metadata"
	"github.com/zalvora/zalstore/internal/metadata/lifecycle"
	"github.com/zalvora/zalstore/internal/protocol"
)

const testUnixMillis = 1000 * protocol.MillisPerDay

// testSchedule gives each bucket one daily scan.
type testSchedule struct {
	schedule
	t            *testing.T
	revisions    map[string]uint64
	lastRevision uint64
	// loadCount counts the buckets whose rules were read.
	loadCount int
}

func newTestSchedule(t *testing.T, bucketCount int) *testSchedule {
	s := &testSchedule{schedule: newSchedule(), t: t, revisions: map[string]uint64{}}
	for index := range bucketCount {
		s.setRules(fmt.Sprint("bucket-", index))
	}
	s.poll()
	return s
}

func (s *testSchedule) setRules(bucketName string) {
	s.lastRevision++
	s.revisions[bucketName] = s.lastRevision
}

func (s *testSchedule) poll() {
	rules := []*protocol.LifecycleRule{{NoncurrentAgeSeconds: protocol.SecondsPerDay}}
	require.NoError(s.t, s.updateBuckets(s.revisions, func(name string) ([]*metadata.LifecycleScan, error) {
		s.loadCount++
		return []*metadata.LifecycleScan{{
			Bucket: name, ID: lifecycle.ListScans(rules)[0], Progress: &protocol.LifecycleProgress{},
			Lifecycle: &protocol.Lifecycle{Revision: s.revisions[name], Rules: rules},
		}}, nil
	}))
	s.beginDueCycles(testUnixMillis)
}

// readPages returns the number of pages by bucket. A cycle ends after cyclePageCount pages.
func (s *testSchedule) readPages(maxPageCount, cyclePageCount int) map[string]int {
	pageCounts := map[string]int{}
	for range maxPageCount {
		selected := s.selectScan()
		if selected == nil {
			break
		}
		pageCounts[selected.Bucket]++
		if selected.Progress.Cursor = append(selected.Progress.Cursor, 0); len(selected.Progress.Cursor) >= cyclePageCount {
			selected.Progress.Cursor, selected.isRunning = nil, false
		}
	}
	return pageCounts
}

func TestNewRuleDoesNotWaitForOtherBuckets(t *testing.T) {
	s := newTestSchedule(t, 1000)
	s.readPages(10, 100)
	s.setRules("new")
	s.poll()

	require.Equal(t, 10, s.readPages(20, 100)["new"])
	require.Equal(t, 1000+1, s.loadCount, "only the changed bucket may be read again")
}

func TestNewRuleDoesNotStarveOtherBuckets(t *testing.T) {
	s := newTestSchedule(t, 100)

	require.Len(t, s.readPages(2*100, 1000), 100)
}

func TestEachScanRunsOneCyclePerPeriod(t *testing.T) {
	s := newTestSchedule(t, 10)
	for _, pageCount := range s.readPages(1000, 3) {
		require.Equal(t, 3, pageCount)
	}
	s.poll()
	require.Nil(t, s.selectScan())
	require.Empty(t, s.changed)

	s.beginDueCycles(testUnixMillis + protocol.MillisPerDay)
	pageCounts := s.readPages(10, 3)
	require.Len(t, pageCounts, 10)
}

func TestChangedRulesFinishTheRunningCycleAndBeginAnother(t *testing.T) {
	s := newTestSchedule(t, 1)
	s.readPages(2, 5)
	s.setRules("bucket-0")
	s.poll()
	require.Equal(t, 3, s.readPages(100, 5)["bucket-0"])

	s.poll()
	require.Equal(t, 5, s.readPages(100, 5)["bucket-0"])
}

func TestRemovedRulesEndTheirScans(t *testing.T) {
	s := newTestSchedule(t, 2)
	delete(s.revisions, "bucket-1")
	s.poll()

	require.Equal(t, map[string]int{"bucket-0": 5}, s.readPages(100, 5))
}
