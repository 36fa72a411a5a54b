package placement

import (
	"fmt"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/zalvora/zalstore/internal/protocol"
)

// makeCandidates returns volumes 1 to volumeCount with weight 1. Volume id is in domain id % domainCount.
func makeCandidates(volumeCount, domainCount int) []Candidate {
	var candidates []Candidate
	for id := 1; id <= volumeCount; id++ {
		candidates = append(
			candidates,
			Candidate{VolumeID: protocol.VolumeID(id), FailureDomain: strconv.Itoa(id % domainCount), Weight: 1},
		)
	}
	return candidates
}

func selectReplicas(table *Table, keyNumber int) []protocol.VolumeID {
	return table.Select("photos", "user/"+strconv.Itoa(keyNumber), protocol.ReplicaCount, nil, nil)
}

func TestSharesFollowWeights(t *testing.T) {
	const keyCount = 600_000
	for _, weights := range [][]float64{{1}, {1, 2}} {
		t.Run(fmt.Sprint(weights), func(t *testing.T) {
			t.Parallel()
			candidates, totalWeight := makeCandidates(300/len(weights), 15), 0.0
			for index := range candidates {
				candidates[index].Weight = weights[index%len(weights)]
				totalWeight += candidates[index].Weight
			}
			table, counts := NewTable(candidates), make([]int, len(candidates)+1)
			for keyNumber := range keyCount {
				for _, id := range selectReplicas(table, keyNumber) {
					counts[id]++
				}
			}
			for _, candidate := range candidates {
				expected := keyCount * protocol.ReplicaCount * candidate.Weight / totalWeight
				require.InEpsilon(t, expected, counts[candidate.VolumeID], 0.05, "volume %d", candidate.VolumeID)
			}
		})
	}
}

func TestAddingVolumeMovesReplicasOnlyToIt(t *testing.T) {
	const keyCount = 20_000
	before, after := NewTable(makeCandidates(49, 10)), NewTable(makeCandidates(50, 10))
	movedCount := 0
	for keyNumber := range keyCount {
		previous := selectReplicas(before, keyNumber)
		for _, id := range selectReplicas(after, keyNumber) {
			if !slices.Contains(previous, id) {
				require.EqualValues(t, 50, id)
				movedCount++
			}
		}
	}
	require.InEpsilon(t, keyCount*protocol.ReplicaCount/50, movedCount, 0.1)
}

// selectSlowly follows the documentation of Select. ranking lists the eligible volumes, best first.
func selectSlowly(candidates []Candidate, ranking, existing []protocol.VolumeID, count int) []protocol.VolumeID {
	held := slices.Clone(existing)
	countInDomain := func(id protocol.VolumeID) (count int) {
		for _, other := range held {
			if domain := candidates[id-1].FailureDomain; domain != "" && domain == candidates[other-1].FailureDomain {
				count++
			}
		}
		return count
	}
	for range count {
		ranking = slices.DeleteFunc(ranking, func(id protocol.VolumeID) bool { return slices.Contains(held, id) })
		if len(ranking) > 0 {
			held = append(
				held,
				slices.MinFunc(
					ranking,
					func(a, b protocol.VolumeID) int { return countInDomain(a) - countInDomain(b) },
				),
			)
		}
	}
	return append([]protocol.VolumeID{}, held[len(existing):]...)
}

func TestSelectSpreadsOverFailureDomains(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		candidates := makeCandidates(rapid.IntRange(3, 12).Draw(t, "volumeCount"), 100)
		idGenerator := rapid.Map(
			rapid.IntRange(1, len(candidates)),
			func(id int) protocol.VolumeID { return protocol.VolumeID(id) },
		)
		ineligible := rapid.SliceOfN(idGenerator, 0, 3).Draw(t, "ineligible")
		isEligible := func(id protocol.VolumeID) bool { return !slices.Contains(ineligible, id) }
		existing := rapid.SliceOfNDistinct(idGenerator, 0, 2, rapid.ID).Draw(t, "existing")
		for index := range candidates {
			candidates[index].Weight = rapid.SampledFrom([]float64{1, 4, 0.5}).Draw(t, "weight")
		}
		withoutDomains := NewTable(candidates)
		for index := range candidates {
			candidates[index].FailureDomain = rapid.SampledFrom([]string{"a", "b", "c", ""}).Draw(t, "domain")
		}
		table, count := NewTable(candidates), protocol.ReplicaCount-len(existing)
		for keyNumber := range 50 {
			key := strconv.Itoa(keyNumber)
			ranking := withoutDomains.Select("photos", key, len(candidates), nil, isEligible)
			require.Equal(
				t,
				selectSlowly(candidates, ranking, existing, count),
				table.Select("photos", key, count, existing, isEligible),
			)
		}
	})
}

func TestVolumeWithoutWeightIsNotSelected(t *testing.T) {
	candidates := makeCandidates(3, 3)
	candidates[0].Weight = 0
	require.ElementsMatch(t, []protocol.VolumeID{2, 3}, selectReplicas(NewTable(candidates), 1))
}

func BenchmarkSelect(b *testing.B) {
	for _, volumeCount := range []int{6, 300, 1000} {
		b.Run(strconv.Itoa(volumeCount), func(b *testing.B) {
			table := NewTable(makeCandidates(volumeCount, 30))
			for keyNumber := 0; b.Loop(); keyNumber++ {
				selectReplicas(table, keyNumber)
			}
		})
	}
}
