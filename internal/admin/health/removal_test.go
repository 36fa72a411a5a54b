package health

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReplacementByAVoterAddsNone(t *testing.T) {
	report := &Report{}
	for _, address := range []string{"a:1", "b:1", "c:1"} {
		report.Coordinators = append(report.Coordinators,
			CoordinatorReport{Address: address, IsVoter: true, State: StateFollower})
	}
	for added, expected := range map[string]int{"d:1": 3, "c:1": 2} {
		actual, err := report.PlanRemoval("a:1", []string{added})
		require.NoError(t, err)
		require.Equal(t, expected, actual, added)
	}
	_, err := report.PlanRemoval("a:1", []string{"a:1"})
	require.ErrorContains(t, err, "cannot replace itself")
}
