package test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/zalvora/zalstore/test/testcluster"
)

// waitForCompletions repeats the request, because completion has a short timeout.
func waitForCompletions(t *testing.T, cluster *testcluster.Cluster, command, subcommand string, expected ...string) {
	t.Helper()
	testcluster.WaitUntil(t, func() error {
		lines := strings.Fields(cluster.MustRun("__complete", command, subcommand, ""))
		// The last line is a directive for the shell.
		if actual := slices.Sorted(slices.Values(lines[:len(lines)-1])); !slices.Equal(expected, actual) {
			return fmt.Errorf("completions are %q, expected %q", actual, expected)
		}
		return nil
	})
}

func TestShellCompletesVolumesAndCoordinators(t *testing.T) {
	cluster := startCluster(t, smallCluster)
	waitForCompletions(t, cluster, "volume", "drain", "volume-1", "volume-2", "volume-3")
	waitForCompletions(t, cluster, "coordinator", "remove", cluster.Coordinators[0].Address)
	cluster.StopDev()
	waitForCompletions(t, cluster, "volume", "drain")
}
