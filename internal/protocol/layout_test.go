package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// eightOfEleven has 8 required and 3 redundant shards.
const eightOfEleven Layout = 7<<4 | 1

func TestZeroLayoutHasThreeReplicas(t *testing.T) {
	var layout Layout
	require.Equal(t, Replicated3, layout)
	require.Equal(t, []int{3, 1, 2}, []int{layout.CountShards(), layout.CountRequired(), layout.CountRedundant()})
	require.Equal(t, ReplicaCount, layout.CountShards())
	require.Equal(t, 3.0, layout.ComputeStorageFactor())
}

func TestLayoutsInUseFitPerShard(t *testing.T) {
	require.Equal(t, PutShardCount, PutLayout.CountShards())
	require.LessOrEqual(t, PutShardCount, MaxShardCount)
	require.LessOrEqual(t, NewStripeLayout(MaxDataFragmentCount, MaxParityFragmentCount).CountShards(), MaxShardCount)
}

func TestMarginCountsShardsBeyondTheRequiredOnes(t *testing.T) {
	for _, test := range []struct {
		layout                 Layout
		intactCount            int
		isReadable, isCritical bool
	}{
		{Replicated3, 0, false, true}, {Replicated3, 1, true, true}, {Replicated3, 2, true, false},
		{eightOfEleven, 7, false, true}, {eightOfEleven, 8, true, true}, {eightOfEleven, 9, true, false},
	} {
		margin := test.layout.ComputeMargin(test.intactCount)
		require.Equal(t, test.isReadable, margin.IsReadable(), test)
		require.Equal(t, test.isCritical, margin.IsCritical(), test)
		require.Equal(t, margin, test.layout.ComputeMarginWithout(test.layout.CountShards()-test.intactCount), test)
	}
}

func TestPerShardIsCopiedByAssignment(t *testing.T) {
	original := NewPerShard(Replicated3, 1, 2, 3)
	changed := original
	require.True(t, changed == original)
	changed.List()[1] = 4
	require.Equal(t, []int{1, 2, 3}, original.List())
	require.Equal(t, []int{1, 4, 3}, changed.List())
	require.Panics(t, func() { NewPerShard(Replicated3, 1, 2) })
}
