package routing

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/zalvora/zalstore/internal/base/retry"
)

func TestReadsSpreadEvenlyOverTrustedMembers(t *testing.T) {
	// Member 0 leads, and the last members are suspected.
	for name, test := range map[string]struct {
		suspectedCount int
		expectedShares []float64
	}{
		"one member":          {0, []float64{1}},
		"three members":       {0, []float64{0.33, 0.33, 0.33}},
		"two of three":        {1, []float64{0.5, 0.5, 0}},
		"five members":        {0, []float64{0, 0.25, 0.25, 0.25, 0.25}},
		"four of five":        {1, []float64{0, 0.33, 0.33, 0.33, 0}},
		"three of five":       {2, []float64{0.33, 0.33, 0.33, 0, 0}},
		"all three suspected": {3, []float64{0.33, 0.33, 0.33}},
	} {
		members := &memberList{}
		for index := range test.expectedShares {
			health := retry.NewHealth(time.Hour, nil)
			if index >= len(test.expectedShares)-test.suspectedCount {
				health.MarkSuspected()
			}
			members.addresses, members.healths = append(members.addresses, fmt.Sprint(index)),
				append(members.healths, health)
		}
		const keyCount = 100_000
		shares := make([]float64, len(test.expectedShares))
		for key := range keyCount {
			shares[members.selectReader(xxh3.HashString(fmt.Sprint(key)), "0")] += 1.0 / keyCount
		}
		require.InDeltaSlice(t, test.expectedShares, shares, 0.02, name)
	}
}
