package fsck

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/protocol"
)

func TestLostCompletionRecordIsProblemButNoLostKey(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		f.putObject("video", protocol.MaxChunkBytes+1)
		intact := f.checkCluster(Options{})
		require.Equal(t, protocol.ReplicaCount*intact.ChunkCount, intact.StoredReplicaCount)
		report, err := InspectObject(t.Context(), f.admin, "photos", "video")
		require.NoError(t, err)
		for _, replica := range report.CompletionRecord.Replicas {
			f.dropReplica(replica)
		}
		result := f.checkCluster(Options{})
		require.Len(t, result.Problems, protocol.ReplicaCount)
		require.Contains(t, result.Problems[0].Detail, "completion-record has 0 of 3 replicas")
		require.Zero(t, result.LostKeyCount+result.UnreadableChunkCount)

		_, err = f.store.Copy(t.Context(), "photos", "video", client.CopySource{Bucket: "photos", Key: "video"}, nil)
		require.NoError(t, err)
		require.Empty(t, f.checkCluster(Options{}).Problems)
	})
}
