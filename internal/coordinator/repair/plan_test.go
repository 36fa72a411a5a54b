package repair

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/coordinator/liveness/livenesstest"
	"github.com/zalvora/zalstore/internal/protocol"
)

var testOwner = &protocol.Owner{Bucket: "photos", Key: "k"}

func newChunk(volumeIDs ...protocol.VolumeID) *protocol.Chunk {
	chunk := &protocol.Chunk{Size: 1}
	for _, id := range volumeIDs {
		chunk.Replicas = append(chunk.Replicas, &protocol.Replica{VolumeId: id, TransactionId: 1})
	}
	return chunk
}

func TestSecondCopyIsPlannedOnlyForOneReadableReplica(t *testing.T) {
	chunk := newChunk(1, 2, 3)
	for volumes, expected := range map[string][]move{
		"a b:lost c:lost": {{replica: chunk.Replicas[1]}, {replica: chunk.Replicas[2]}},
		"a b:down c:lost": {{replica: chunk.Replicas[2]}},
		"a b c:lost":      nil,
		"a b:down c:down": nil,
	} {
		require.Equal(t, expected, planSecondCopy(livenesstest.ParseSnapshot(volumes), testOwner, chunk), volumes)
	}
}

func TestDestinationKeepsVolumesAndFailureDomainsDistinct(t *testing.T) {
	chunk := newChunk(1, 2, 3)
	step := move{replica: chunk.Replicas[2]}
	for volumes, expectedID := range map[string]protocol.VolumeID{"a b c:lost a b c": 6, "a b c:lost a": 4, "a b c": 3} {
		require.Equal(
			t,
			expectedID,
			selectDestination(livenesstest.ParseSnapshot(volumes), testOwner, chunk, step).VolumeId,
			volumes,
		)
	}
	require.Nil(t, selectDestination(livenesstest.ParseSnapshot("a b c:lost d:full"), testOwner, chunk, step))
}

func TestOwnVolumeIsAvoidedOnlyIfThatCostsNoFailureDomain(t *testing.T) {
	chunk := newChunk(1, 2, 3)
	step := move{replica: chunk.Replicas[2], avoidsOwnVolume: true}
	for volumes, expectedID := range map[string]protocol.VolumeID{"a b c c": 4, "a b c a d": 5, "a b c a": 3, "a b c": 3} {
		for index := range 20 {
			owner := &protocol.Owner{Bucket: "photos", Key: strconv.Itoa(index)}
			require.Equal(
				t,
				expectedID,
				selectDestination(livenesstest.ParseSnapshot(volumes), owner, chunk, step).VolumeId,
				volumes,
			)
		}
	}
}

func TestReplacedReplicaIsTheLastSource(t *testing.T) {
	chunk := newChunk(1, 2, 3)
	for range 20 {
		sources := listSources(livenesstest.ParseSnapshot("a b:down c"), chunk.Replicas, chunk.Replicas[0])
		require.Len(t, sources, 2)
		require.Equal(t, []string{"volume-3", "volume-1"}, []string{sources[0].Address, sources[1].Address})
	}
}

func TestOnlyUrgentCopiesUseTheSpaceAbove90Percent(t *testing.T) {
	chunk := newChunk(1, 2, 3)
	hasDestination := func(description string, step move, storedPercent int64) bool {
		volumes := livenesstest.ParseSnapshot(description)
		for _, volume := range volumes.Volumes {
			volume.Space.StoredBytes, volume.Space.FreeBytes = storedPercent, 100-storedPercent
		}
		return selectDestination(volumes, testOwner, chunk, step) != nil
	}
	lost, damaged := move{replica: chunk.Replicas[2]}, move{replica: chunk.Replicas[2], isDamaged: true}
	require.True(t, hasDestination("a b c:lost d", lost, 89))
	require.False(t, hasDestination("a b c:lost d", lost, 90))
	require.True(t, hasDestination("a b:down c:lost d", lost, 99))
	require.False(t, hasDestination("a b:down c:lost d", lost, 100))
	require.True(t, hasDestination("a b c", damaged, 99))
	require.False(t, hasDestination("a b c:draining d", damaged, 99))
	require.True(t, hasDestination("a b:down c:draining d", damaged, 99))
}
