package repair

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
)

func TestOverlapIsScannedOnlyIfItCanHaveChanged(t *testing.T) {
	ids := map[protocol.VolumeID]bool{1: true, 2: true}
	scanned, repaired := missingReplicas{unreadableIDs: ids, replicaCount: 100}, missingReplicas{unreadableIDs: ids, replicaCount: 50}
	disjoint, overlapping := &overlapScan{missingReplicas: scanned}, &overlapScan{missingReplicas: scanned, overlapCount: 1}
	require.True(t, disjoint.isValidFor(repaired))
	require.True(t, overlapping.isValidFor(scanned))
	require.False(t, overlapping.isValidFor(repaired))
	require.False(t, disjoint.isValidFor(missingReplicas{unreadableIDs: ids, replicaCount: 50, damagedCount: 1}))
	require.False(t, disjoint.isValidFor(missingReplicas{unreadableIDs: ids, replicaCount: 101}))
	require.False(t, disjoint.isValidFor(missingReplicas{unreadableIDs: map[protocol.VolumeID]bool{1: true, 3: true}, replicaCount: 50}))
}

func TestOverlapScanEndsWhenTheVolumesReturn(t *testing.T) {
	runWithSlowStore(t, func(t *testing.T, s *slowStore) {
		counter := &Counter{Store: s.Store, Liveness: s.newTracker(), Logger: s.logger}
		readsPerScan := s.readCount.Swap(0)
		time.AfterFunc(3*time.Second, func() { s.reportLive(counter.Liveness, 1, 2, 3) })
		ctx, cancel := context.WithTimeout(t.Context(), 2*s.scanDuration)
		defer cancel()
		counter.Run(ctx)
		require.Positive(t, s.readCount.Load())
		require.Less(t, s.readCount.Load(), readsPerScan/2)
	})
}
