package routing

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/zalvora/zalstore/internal/rpc/retry"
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
			members.addresses = append(members.addresses, fmt.Sprint(index))
			members.healths = append(members.healths, health)
			members.pendingReadCounts = append(members.pendingReadCounts, new(atomic.Int64))
		}
		const keyCount = 100_000
		shares := make([]float64, len(test.expectedShares))
		for key := range keyCount {
			shares[members.selectReader(xxh3.HashString(fmt.Sprint(key)), len(shares), "0")] += 1.0 / keyCount
		}
		require.InDeltaSlice(t, test.expectedShares, shares, 0.02, name)
	}
}

func TestReadsLeaveOnlyTheLoadedMember(t *testing.T) {
	const memberCount, keyCount = 5, 10_000
	members := &memberList{}
	for index := range memberCount {
		members.addresses = append(members.addresses, fmt.Sprint(index))
		members.healths = append(members.healths, retry.NewHealth(time.Hour, nil))
		members.pendingReadCounts = append(members.pendingReadCounts, new(atomic.Int64))
		members.pendingReadCounts[index].Store(20)
	}
	shares := make([]float64, memberCount)
	for key := range keyCount {
		affinity := xxh3.HashString(fmt.Sprint(key))
		members.pendingReadCounts[1].Store(25)
		before := members.selectReader(affinity, memberCount, "0")
		members.pendingReadCounts[1].Store(40)
		after := members.selectReader(affinity, memberCount, "0")
		require.True(t, before == after || before == 1)
		shares[after] += 1.0 / keyCount
	}
	require.InDeltaSlice(t, []float64{0, 0, 0.33, 0.33, 0.33}, shares, 0.02)
}
