package transition

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
)

func TestConcurrencyGrowsWithTheVolumeCount(t *testing.T) {
	for _, test := range []struct {
		chunkBytes                 uint32
		volumeCount, expectedCount int
	}{
		{400_000, 0, 20}, {400_000, 12, 20}, {400_000, 48, 83}, {400_000, 300, 167}, {64 << 10, 300, 256},
		{protocol.MaxChunkBytes, 6, 2}, {protocol.MaxChunkBytes, 300, 8},
	} {
		require.EqualValues(t, test.expectedCount, windowBytes/computeWeight(test.chunkBytes, test.volumeCount), "%+v", test)
	}
}
