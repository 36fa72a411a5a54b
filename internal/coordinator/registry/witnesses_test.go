package registry

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/consensus"
	"github.com/zalvora/zalstore/internal/coordinator/liveness/livenesstest"
	"github.com/zalvora/zalstore/internal/protocol"
)

func TestSelectWitnesses(t *testing.T) {
	type ids = []protocol.VolumeID
	for name, test := range map[string]struct {
		volumes           string
		downDuration      time.Duration
		current, expected ids
		// failing holds the volumes that have not answered the leader for downDuration.
		failing ids
	}{
		"too few volumes":     {volumes: "a b"},
		"small cluster":       {volumes: "a b c d", expected: ids{1, 2, 3, 4}},
		"smallest cluster":    {volumes: "a b c", expected: ids{1, 2, 3}},
		"grown cluster":       {volumes: "a b c d e f", current: ids{4, 5, 6}, expected: ids{1, 2, 3, 4, 5, 6}},
		"new failure domains": {volumes: "a a a a a b b c", current: ids{1, 2, 3, 4, 5}, expected: ids{1, 2, 6, 7, 8}},
		"brief outage": {
			volumes: "a:down b:flapping c a b c a", downDuration: 29 * time.Second, current: ids{1, 2, 3, 4, 5, 6},
		},
		"long outage": {
			volumes: "a:down b c a b c", downDuration: 30 * time.Second, current: ids{1, 2, 3, 4, 5},
			expected: ids{2, 3, 4, 5, 6},
		},
		"lost or draining": {
			volumes: "a:lost b:draining c d e", current: ids{1, 2, 3, 4, 5}, expected: ids{3, 4, 5},
		},
		"5 domains":               {volumes: "a a b b c c d d e e", expected: ids{1, 2, 3, 4, 5, 6, 7, 9}},
		"4 domains":               {volumes: "a a b b c c d d d", expected: ids{1, 2, 3, 4, 5, 6, 7, 8}},
		"3 domains":               {volumes: "a a a a b b b c c c", expected: ids{1, 2, 3, 5, 6, 7, 8, 9, 10}},
		"2 domains":               {volumes: "a a a a a b b b b b", expected: ids{1, 2, 3, 6, 7}},
		"uneven domains":          {volumes: "a a a a a a b b c d", expected: ids{1, 2, 7, 8, 9, 10}},
		"12 volumes in 6 domains": {volumes: strings.Repeat("a b c d e f ", 2), expected: ids{1, 2, 3, 4, 5, 6}},
		"12 volumes in 2 domains": {volumes: strings.Repeat("a b ", 6), expected: ids{1, 2, 3, 4, 5}},
		"12 volumes in 1 domain":  {volumes: strings.Repeat("a ", 12), expected: ids{1, 2, 3, 4, 5, 6}},
		"12 volumes, uneven":      {volumes: "a a a a a a b b b b b c", expected: ids{1, 2, 7, 8, 12}},
		"4 volumes in 1 domain":   {volumes: "a a a a", expected: ids{1, 2, 3, 4}},
		"4 volumes in 3 domains":  {volumes: "a b c a", expected: ids{1, 2, 3}},
		"16 volumes in 4 domains": {volumes: strings.Repeat("a b c d ", 4), expected: ids{1, 2, 3, 4, 5, 6, 7, 8}},
		"24 volumes in 3 domains": {
			volumes: strings.Repeat("a b c ", 8), expected: ids{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12},
		},
		"fewer suffice": {
			volumes: "a a b b c c d e f", current: ids{1, 2, 3, 4, 5, 6, 7}, expected: ids{1, 3, 5, 7, 8, 9},
		},
		"briefly hung witness": {
			volumes: "a b c d", downDuration: 29 * time.Second, failing: ids{1}, current: ids{1, 2, 3, 4},
		},
		"hung witness": {
			volumes: "a b c d", downDuration: 30 * time.Second, failing: ids{1}, current: ids{1, 2, 3},
			expected: ids{2, 3, 4},
		},
		"hung candidate":         {volumes: "a b c d", failing: ids{2}, expected: ids{1, 3, 4}},
		"no healthy replacement": {volumes: "a:lost b c d:flapping", current: ids{1, 2, 3}},
		"new volume beside a long outage": {
			volumes: "a b:down c:lost c", downDuration: time.Minute, current: ids{1, 2, 3}, expected: ids{1, 2, 4},
		},
		"new volume beside a lost one": {volumes: "a b:lost c:lost c", current: ids{1, 2, 3}, expected: ids{1, 2, 4}},
		"long outage without a new volume": {
			volumes: "a b c:down d:down e:down", downDuration: time.Minute, current: ids{1, 2, 3, 4, 5},
		},
	} {
		t.Run(name, func(t *testing.T) {
			volumes := livenesstest.ParseSnapshot(test.volumes)
			listWitnesses := func(volumeIDs ids) (witnesses []consensus.Witness) {
				for _, id := range volumeIDs {
					witnesses = append(witnesses, newWitness(volumes.GetVolume(id)))
				}
				return witnesses
			}
			getDownDuration := func(protocol.VolumeID) time.Duration { return test.downDuration }
			getFailure := func(address string) (time.Duration, bool) {
				if slices.ContainsFunc(test.failing, func(id protocol.VolumeID) bool {
					return volumes.GetVolume(id).Address == address
				}) {
					return test.downDuration, true
				}
				return 0, false
			}
			actual := selectWitnesses(listWitnesses(test.current), volumes, getDownDuration, getFailure)
			require.ElementsMatch(t, listWitnesses(test.expected), actual)
			if actual != nil {
				require.Nil(t, selectWitnesses(actual, volumes, getDownDuration, getFailure),
					"the selection must be stable")
			}
		})
	}
}

func TestWitnessWithUnlinkedFilesIsReplaced(t *testing.T) {
	volumes := livenesstest.ParseSnapshot("a b c d")
	var witnesses []consensus.Witness
	for _, volume := range volumes.Volumes {
		witnesses = append(witnesses, newWitness(volume))
	}
	volumes.Volumes[0].HasUnlinkedFiles = true
	getFailure := func(string) (time.Duration, bool) { return 0, false }
	require.ElementsMatch(t, witnesses[1:], selectWitnesses(witnesses[:3], volumes, nil, getFailure))
}

// visitLayouts calls visit with every extension of domainSizes to at most 6 failure domains of at most 5 volumes.
func visitLayouts(domainSizes []int, visit func(domainSizes []int)) {
	for size := 1; len(domainSizes) < 6 && size <= slices.Min(append([]int{5}, domainSizes...)); size++ {
		extended := append(slices.Clone(domainSizes), size)
		visit(extended)
		visitLayouts(extended, visit)
	}
}

// A majority of any set survives the loss of every failure domain and one more volume only if, for some share, the set
// has at most share witnesses per domain and at least 2*share+3 in total.
func TestWitnessesSurviveLossOfDomainAndVolumeWheneverAnySetDoes(t *testing.T) {
	visitLayouts(nil, func(domainSizes []int) {
		var description string
		for index, size := range domainSizes {
			description += strings.Repeat(string(rune('a'+index))+" ", size)
		}
		isPossible := slices.ContainsFunc([]int{1, 2, 3, 4, 5}, func(share int) bool {
			witnessCount := 0
			for _, size := range domainSizes {
				witnessCount += min(size, share)
			}
			return witnessCount >= 2*share+3
		})
		volumes := livenesstest.ParseSnapshot(description)
		selected := selectWitnesses(nil, volumes, nil, func(string) (time.Duration, bool) { return 0, false })
		domainCounts, maxLostCount := map[string]int{}, 0
		for _, witness := range selected {
			domain := volumes.GetVolume(witness.VolumeID).FailureDomain
			domainCounts[domain]++
			maxLostCount = max(maxLostCount, domainCounts[domain]+1)
		}
		require.Equal(t, isPossible, len(selected)-maxLostCount > len(selected)/2, "domain sizes %v", domainSizes)
	})
}
