package placement

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
)

// newEvenDomains puts volume i into domain (i - 1) mod domainCount.
func newEvenDomains(volumeCount, domainCount int) (*Domains, *Table, []protocol.VolumeID) {
	var volumes []*protocol.Volume
	var candidates []Candidate
	var ids []protocol.VolumeID
	for index := range volumeCount {
		id, name := protocol.VolumeID(index+1), fmt.Sprint("rack-", index%domainCount)
		volumes = append(volumes, &protocol.Volume{VolumeId: id, FailureDomain: name})
		candidates, ids = append(candidates, Candidate{VolumeID: id, FailureDomain: name, Weight: 1}), append(ids, id)
	}
	return NewDomains(volumes), NewTable(candidates), ids
}

func TestSelectShape(t *testing.T) {
	for size, expected := range map[[2]int]string{
		{5, 5}: "3 replicas", {6, 3}: "3 replicas", {6, 1}: "3+2", {6, 6}: "3+2", {9, 3}: "3+3", {10, 10}: "6+3",
		{12, 3}: "5+4", {12, 12}: "8+3", {300, 1}: "8+3", {300, 2}: "3+3", {300, 3}: "5+4", {300, 4}: "8+4",
		{300, 5}: "7+3", {300, 6}: "8+4", {300, 8}: "8+4", {300, 9}: "6+3", {300, 10}: "7+3", {300, 11}: "8+3",
	} {
		domains, _, ids := newEvenDomains(size[0], size[1])
		layout, isFound := domains.SelectShape(ids)
		require.Equal(t, expected, layout.String(), "%d volumes in %d domains", size[0], size[1])
		require.Equal(t, layout.IsStripe(), isFound)
	}
}

func TestRankedStripeSurvivesPromisedDomains(t *testing.T) {
	for domainCount := 2; domainCount <= 13; domainCount++ {
		for volumeCount := domainCount; volumeCount <= 40; volumeCount++ {
			domains, table, ids := newEvenDomains(volumeCount, domainCount)
			layout, isFound := domains.SelectShape(ids)
			if !isFound {
				continue
			}
			selected := table.Select("photos", fmt.Sprint(volumeCount), layout.CountShards(), nil, nil)
			require.False(t, domains.ExceedsLimit(selected, domains.GetDomainLimit(layout)))
			counts := make([]int, domainCount)
			for _, id := range selected {
				counts[int(id-1)%domainCount]++
			}
			slices.Sort(counts)
			lostCount := counts[domainCount-1]
			if domainCount >= 6 {
				lostCount += counts[domainCount-2]
			} else if domainCount >= 3 {
				lostCount++
			}
			require.LessOrEqual(t, lostCount, layout.CountRedundant(), "%d volumes in %d domains", volumeCount, domainCount)
		}
	}
}

func TestCopyRaisesNoDomainAboveParityCount(t *testing.T) {
	domains, _, _ := newEvenDomains(30, 3)
	ids := protocol.NewPerShard[protocol.VolumeID](protocol.NewStripeLayout(5, 4), 1, 2, 3, 4, 5, 6, 7, 8, 9)
	require.False(t, domains.IsShared(ids))
	require.True(t, domains.AllowsCopy(ids, 3, 10))
	require.Negative(t, domains.CompareSpread(ids, 3, 10))
	require.Zero(t, domains.CompareSpread(ids, 1, 10))
	ids = ReplaceVolume(ids, 3, 10)
	require.True(t, domains.IsShared(ids))
	require.False(t, domains.AllowsCopy(ids, 6, 13))
	require.True(t, domains.AllowsCopy(ids, 1, 13))
	require.Positive(t, domains.CompareSpread(ids, 10, 12))
	require.Zero(t, domains.CompareSpread(ids, 10, 11))
}

func TestSeparationLimitIsOneThatTheVolumesAllow(t *testing.T) {
	layout := protocol.NewStripeLayout(8, 3)
	for domainCount, expected := range map[int]int{12: 1, 11: 1, 10: 2, 6: 2, 5: 3, 3: 4, 1: 11} {
		domains, _, _ := newEvenDomains(60, domainCount)
		require.Equal(t, expected, domains.GetSeparationLimit(layout), "%d domains", domainCount)
	}
}
