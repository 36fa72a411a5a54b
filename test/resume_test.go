package test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/test/testcluster"
)

func TestResumeAfterLossOfLeaderAndMostWitnesses(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{VolumeCount: 3})
	cluster.MustRun("bucket", "create", "photos")
	leader := cluster.WaitForLeader()
	testcluster.KillNodes(leader, cluster.Volumes[0], cluster.Volumes[1])

	preview := cluster.Run("coordinator", "resume", leader.Address)
	require.NotZero(t, preview.ExitCode)
	require.Contains(t, preview.Stderr, leader.Address+", which is removed from the group")

	var group struct{ Coordinators []string }
	cluster.RunJSON(&group, "coordinator", "resume", leader.Address, "--yes")
	require.Len(t, group.Coordinators, 2)
	require.NotContains(t, group.Coordinators, leader.Address)
	require.Contains(t, cluster.MustRun("bucket", "list"), "photos")
	cluster.MustRun("bucket", "create", "videos")
}
