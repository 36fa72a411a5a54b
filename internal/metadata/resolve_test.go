package metadata

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
)

func TestAuditedReplicaIsDeadUnlessMarkedQueuedOrUndecided(t *testing.T) {
	f := newFixture(t, testLimits)
	owner := &protocol.Owner{Bucket: testBucket, Key: "a"}
	queuedID, id := f.putObject("a").TransactionId, f.putObject("a").TransactionId
	chunk, err := f.GetChunk(owner)
	require.NoError(t, err)
	volumeID := chunk.Replicas[0].VolumeId
	resolve := func(volumeID protocol.VolumeID, id protocol.TransactionID) protocol.Resolution {
		resolutions, err := f.Resolve(volumeID, []*protocol.OwnedReplica{
			{TransactionId: id, IsAuditedWithoutOwner: true},
		})
		require.NoError(t, err)
		return resolutions[0]
	}
	require.Equal(t, protocol.Resolution_RESOLUTION_DEAD, resolve(volumeID, id))

	mark := &protocol.MarkDamaged{
		VolumeId: volumeID, Replicas: []*protocol.OwnedReplica{{TransactionId: id, Owner: owner}},
	}
	f.applyEntries(f.appendEntry(&protocol.Command{Operation: &protocol.Command_MarkDamaged{MarkDamaged: mark}}))
	require.Equal(t, protocol.Resolution_RESOLUTION_PENDING, resolve(volumeID, id))
	require.Equal(t, protocol.Resolution_RESOLUTION_PENDING, resolve(volumeID, id+1))
	queuedCount := 0
	for _, volume := range f.ListVolumes() {
		if resolve(volume.VolumeId, queuedID) == protocol.Resolution_RESOLUTION_PENDING {
			queuedCount++
		}
	}
	require.Equal(t, protocol.ReplicaCount, queuedCount)
}
