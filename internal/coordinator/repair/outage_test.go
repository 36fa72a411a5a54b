package repair

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/coordinator/liveness"
	"github.com/zalvora/zalstore/internal/coordinator/liveness/livenesstest"
	"github.com/zalvora/zalstore/internal/protocol"
)

func TestMassOutageCountsOnlyVolumesThatAreExpectedBack(t *testing.T) {
	holdsOne := func(protocol.VolumeID) uint64 { return 1 }
	isOverdue := func(*liveness.Volume) bool { return false }
	for volumes, expected := range map[string]bool{
		"a:down b:lost c":                           false,
		"a:down b:lost c:down d e f g h":            true,
		"a:down b:lost c:down d e f g h i":          false,
		"a:down b:lost c:down d e f g h i:draining": true,
	} {
		require.Equal(t, expected, isMassOutage(livenesstest.ParseSnapshot(volumes), holdsOne, isOverdue), volumes)
	}

	snapshot := livenesstest.ParseSnapshot("a:lost b:lost c:lost d e f")
	require.True(t, isMassOutage(snapshot, holdsOne, isOverdue))
	require.False(t, isMassOutage(snapshot, holdsOne, func(v *liveness.Volume) bool { return v.VolumeId == 1 }), "overdue")
	getReplicaCount := func(id protocol.VolumeID) uint64 { return uint64(id - 1) }
	require.False(t, isMassOutage(snapshot, getReplicaCount, isOverdue), "repaired")
	snapshot.Volumes[5].Address = snapshot.Volumes[0].Address
	require.False(t, isMassOutage(liveness.NewSnapshot(snapshot.Volumes), holdsOne, isOverdue), "replaced")
}

func TestSeparationCopiesOnlyToGainADomain(t *testing.T) {
	chunk := newChunk(1, 2, 3)
	first := move{replica: chunk.Replicas[0], mustGainDomain: true}
	third := move{replica: chunk.Replicas[2], mustGainDomain: true}
	for volumes, expected := range map[string][]move{
		"a b a c":        {third, first},
		"a:down b a c":   {first, third},
		"a b a c:full b": nil,
		"a b:lost a c":   nil,
		"a b c d":        nil,
	} {
		snapshot := livenesstest.ParseSnapshot(volumes)
		require.Equal(t, expected, planSeparation(snapshot, testOwner, chunk), volumes)
		for _, step := range expected {
			require.EqualValues(t, 4, selectDestination(snapshot, testOwner, chunk, step).VolumeId, volumes)
		}
	}
}

func TestDestinationKeepsReplicasThatAreNotLostInTwoDomains(t *testing.T) {
	chunk := newChunk(1, 2, 3)
	step := move{replica: chunk.Replicas[1]}
	require.Nil(t, selectDestination(livenesstest.ParseSnapshot("a b:draining c:lost a"), testOwner, chunk, step))
	destination := selectDestination(
		livenesstest.ParseSnapshot("a b:draining c:lost a a a a c"),
		testOwner,
		chunk,
		step,
	)
	require.EqualValues(t, 8, destination.VolumeId)
}
