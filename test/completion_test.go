package test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestShellCompletesVolumesAndCoordinators(t *testing.T) {
	cluster := startCluster(t, smallCluster)
	listCompletions := func(command, subcommand string) []string {
		lines := strings.Fields(cluster.MustRun("__complete", command, subcommand, ""))
		return lines[:len(lines)-1] // The last line is a directive for the shell.
	}
	require.ElementsMatch(t, []string{"volume-1", "volume-2", "volume-3"}, listCompletions("volume", "drain"))
	require.Equal(t, cluster.Manifest.Coordinators, listCompletions("coordinator", "remove"))
	cluster.StopDev()
	require.Empty(t, listCompletions("volume", "drain"))
}
