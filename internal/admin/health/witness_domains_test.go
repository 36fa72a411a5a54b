package health

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHealthyDomainWithoutWitnessIsReported(t *testing.T) {
	report := &Report{}
	for index, domain := range []string{"a", "a", "b", "c"} {
		volume := VolumeReport{FailureDomain: domain, State: StateWritable, IsWitness: index < 3}
		report.Volumes = append(report.Volumes, volume)
	}
	require.Contains(t, describeLostWitnesses(report), "failure domain c has no witness")
	report.Volumes[3].IsWitness = true
	require.Empty(t, describeLostWitnesses(report))
}
