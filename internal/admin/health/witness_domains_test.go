package health

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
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

func TestHealthyMachineWithoutWitnessIsReported(t *testing.T) {
	report := &Report{ClusterVersion: protocol.ClusterVersion2 + 1}
	for index, address := range []string{"m1:7200", "M1:7201", "m2:7200", "m3:7200"} {
		volume := VolumeReport{FailureDomain: "a", Address: address, State: StateWritable, IsWitness: index < 3}
		report.Volumes = append(report.Volumes, volume)
	}
	require.Contains(t, describeLostWitnesses(report), "machine m3 has no witness")

	beforeRaise := *report
	beforeRaise.ClusterVersion = protocol.ClusterVersion2
	require.Empty(t, describeLostWitnesses(&beforeRaise))

	report.Volumes[3].IsWitness = true
	require.Empty(t, describeLostWitnesses(report))
}
