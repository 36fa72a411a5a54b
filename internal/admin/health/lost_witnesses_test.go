package health

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func newReportWithLostWitnesses(witnessCount, lostCount int) *Report {
	report := &Report{Coordinators: []CoordinatorReport{{Address: "meta-3:7100", IsVoter: true, State: StateDown}}}
	for index := range witnessCount {
		volume := VolumeReport{Name: fmt.Sprint("volume-", index), State: StateWritable, IsWitness: true}
		if index < lostCount {
			volume.State = StateDown
		}
		report.Volumes = append(report.Volumes, volume)
	}
	return report
}

func TestLossOfWitnessesThatStopsCommitsNamesTheRemedy(t *testing.T) {
	for _, test := range []struct {
		witnessCount, lostCount int
		expectedShare           string
	}{
		{3, 2, "most"}, {4, 3, "most"}, {5, 3, "most"}, {6, 3, "half of the"}, {6, 4, "most"}, {7, 4, "most"},
		{8, 4, "half of the"}, {9, 5, "most"}, {12, 6, "half of the"},
	} {
		problem := describeLostWitnesses(newReportWithLostWitnesses(test.witnessCount, test.lostCount))
		require.Contains(t, problem, "nothing commits: "+test.expectedShare+" witnesses are gone", test)
		require.Contains(t, problem, "'zalstore coordinator resume meta-3:7100'", test)
		require.Empty(t, describeLostWitnesses(newReportWithLostWitnesses(test.witnessCount, (test.witnessCount-1)/2)), test)
	}
	require.Empty(t, describeLostWitnesses(newReportWithLostWitnesses(4, 2)), "2 of 4 witnesses are a write quorum")
}
