package stripes

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/testutil/knownbug"
)

func TestChunkWithIntactFormerReplicasIsNotLost(t *testing.T) {
	const failure = "fsck calls a chunk lost that has intact former replicas"
	knownbug.ExpectFailure(t, knownbug.Bug{
		Title: "Former replicas do not replace a lost stripe", Failure: failure,
	})
	runWithVolumes(t, 6, 6, func(t *testing.T, f *fixture) {
		f.putPhotos(1)
		replicas := f.ListReplicas("photo-0")
		f.convert(1)
		nodes := f.listFragmentNodes("photo-0")
		// A 3+2 stripe needs 3 fragments. Only fragments are removed, so all 3 former replicas remain.
		for index, fragment := range f.ListReplicas("photo-0")[:3] {
			require.False(t, slices.ContainsFunc(replicas, fragment.EqualVT))
			require.NoError(t, f.Cluster.LoseReplicas(nodes[index].Address, fragment.TransactionId))
		}
		require.EqualValues(t, 1, f.getStatus().Stripes.Counts.FormerChunkCount)
		require.Zero(t, f.runFsck().LostKeyCount, failure)
		f.requireContents()
	})
}
