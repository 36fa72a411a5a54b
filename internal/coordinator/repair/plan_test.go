package repair

import (
	"slices"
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
		sources := listSources(livenesstest.ParseSnapshot("a b:down c"), chunk, chunk.Replicas[0])
		require.Len(t, sources, 2)
		require.Equal(t, []string{"volume-3", "volume-1"}, []string{sources[0].Address, sources[1].Address})
	}
}

func TestRebalanceMovesOnlyToNewVolumesAndWithinFailureDomains(t *testing.T) {
	before, after := livenesstest.ParseSnapshot("a b c a b c"), livenesstest.ParseSnapshot("a b:down c a b c c b a")
	const keyCount = 3000
	moveCount := 0
	for index := range keyCount {
		owner := &protocol.Owner{Bucket: "photos", Key: strconv.Itoa(index)}
		volumeIDs := before.SelectWritable(owner, nil, nil)
		require.Empty(t, planRebalance(before, owner, newChunk(volumeIDs...)))
		for _, step := range planRebalance(after, owner, newChunk(volumeIDs...)) {
			require.Greater(t, int(step.destinationID), len(before.Volumes))
			require.True(
				t,
				after.GetVolume(step.destinationID).SharesFailureDomain(after.GetVolume(step.replica.VolumeId)),
			)
			volumeIDs[slices.Index(volumeIDs, step.replica.VolumeId)] = step.destinationID
			moveCount++
		}
		require.Empty(t, planRebalance(after, owner, newChunk(volumeIDs...)))
	}
	require.InEpsilon(t, keyCount, moveCount, 0.1, "a third of the replicas belongs on the new volumes")
}
