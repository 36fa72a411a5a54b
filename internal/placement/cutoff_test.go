package placement

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
)

func TestInitialCutoffChangesNoRanking(t *testing.T) {
	for _, size := range []struct{ volumeCount, domainCount int }{{3, 3}, {6, 2}, {300, 3}, {300, 30}} {
		table := NewTable(makeCandidates(size.volumeCount, size.domainCount))
		for index := range uint64(2000) {
			// With few accepted volumes, too few are below the cutoff.
			divisor, keyHash := protocol.VolumeID(index%7+1), mixBits(index)
			accepts := func(candidate *volume) bool { return candidate.id%divisor == 0 }
			require.Equal(t, table.rankBelowCutoff(nil, keyHash, 3, math.Inf(1), accepts),
				table.rankDomains(nil, keyHash, 3, accepts))
		}
	}
}
