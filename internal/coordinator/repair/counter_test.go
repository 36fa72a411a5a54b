package repair

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/placement"
	"github.com/zalvora/zalstore/internal/protocol"
)

func TestOverlapIsScannedOnlyIfItCanHaveChanged(t *testing.T) {
	newState := func(count uint64, ids volumeSet) missingReplicas {
		return missingReplicas{unreadableIDs: ids, unreadableCount: count}
	}
	ids := volumeSet{1: true, 2: true}
	scanned, repaired := newState(100, ids), newState(50, ids)
	disjoint, overlapping := newOverlapScan(scanned), newOverlapScan(scanned)
	overlapping.addChunk(placement.GetChunkVolumes(newChunk(0, 1, 2)))
	require.True(t, disjoint.isValidFor(repaired))
	require.True(t, overlapping.isValidFor(scanned))
	require.False(t, overlapping.isValidFor(repaired))
	require.False(t, disjoint.isValidFor(newState(101, ids)))
	require.False(t, disjoint.isValidFor(newState(50, volumeSet{1: true, 3: true})))
}

func TestOverlapOfReturnedVolumeNoLongerCounts(t *testing.T) {
	scan := newOverlapScan(missingReplicas{})
	for _, ids := range [][]protocol.VolumeID{{1, 2, 3}, {0, 1, 2}, {0, 2, 3}} {
		scan.addChunk(placement.GetChunkVolumes(newChunk(ids...)))
	}
	require.Equal(t, overlap{criticalCount: 3, unreadableCount: 1},
		scan.countOverlap(volumeSet{1: true, 2: true, 3: true}))
	require.Equal(t, overlap{criticalCount: 2}, scan.countOverlap(volumeSet{1: true, 2: true}))
}

func TestOverlapScanEndsWhenTheVolumesReturn(t *testing.T) {
	runWithSlowStore(t, func(t *testing.T, s *slowStore) {
		counter := NewCounter(s.Store, s.newTracker(), s.logger)
		s.reportLive(counter.Liveness, 1)
		readsPerScan := s.readCount.Swap(0)
		time.AfterFunc(3*time.Second, func() { s.reportLive(counter.Liveness, 1, 2, 3) })
		ctx, cancel := context.WithTimeout(t.Context(), 2*s.scanDuration)
		defer cancel()
		counter.Run(ctx)
		require.Positive(t, s.readCount.Load())
		require.Less(t, s.readCount.Load(), readsPerScan/2)
	})
}
