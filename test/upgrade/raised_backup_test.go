package upgrade_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/test/testcluster"
)

func TestBackupOfNewClusterKeepsItsVersion(t *testing.T) {
	t.Parallel()
	previousExecutable := testcluster.GetPreviousExecutable(t)
	cluster := testcluster.Start(t, testcluster.Options{VolumeCount: 3})
	backupPath := filepath.Join(t.TempDir(), "metadata.zbak")
	cluster.MustRun("backup", backupPath)
	for _, node := range cluster.Coordinators {
		node.WipeData()
	}
	first, previous := cluster.Coordinators[0], cluster.NewCommand()
	previous.Executable = previousExecutable
	requireRefusal := func(arguments ...string) {
		result := previous.Run(t, append(arguments, "--data-dir", first.DataDirectory)...)
		require.NotZero(t, result.ExitCode, arguments)
		require.Contains(t, result.Stderr, "format version", arguments)
	}

	restoreArguments := []string{"restore", backupPath, "--advertise", first.Address, "--yes"}
	requireRefusal(restoreArguments...)
	cluster.MustRun(append(restoreArguments, "--data-dir", first.DataDirectory)...)
	requireRefusal("coordinator", "--listen", first.Address)

	for _, node := range cluster.Coordinators {
		node.Start()
	}
	cluster.WaitForLeader()
	status, err := cluster.NewOperator().GetLeaderStatus(t.Context())
	require.NoError(t, err)
	require.Equal(t, protocol.SupportedClusterVersion, status.ClusterVersion)
}
