package test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/admin/health"
	"github.com/zalvora/zalstore/internal/admin/recovery"
	"github.com/zalvora/zalstore/test/testcluster"
)

// These tests follow "The coordinators were rolled back" in docs/disaster-recovery.md.

// snapshotNodes restarts nodes, and returns a function that restarts them on the data directories of that moment.
func snapshotNodes(cluster *testcluster.Cluster, nodes []*testcluster.Node) (revertNodes func()) {
	testcluster.KillNodes(nodes...)
	snapshots := map[*testcluster.Node]string{}
	for _, node := range nodes {
		snapshots[node] = node.SnapshotData()
		node.Start()
	}
	waitUntilHealthy(cluster)
	return func() {
		testcluster.KillNodes(nodes...)
		for node, snapshot := range snapshots {
			node.RestoreData(snapshot)
			node.Start()
		}
	}
}

// waitForStatusError returns the standard error of the first 'zalstore status' that contains expected there.
func waitForStatusError(t *testing.T, cluster *testcluster.Cluster, expected string) (stderr string) {
	testcluster.WaitUntil(t, func() error {
		if stderr = cluster.Run("status").Stderr; !strings.Contains(stderr, expected) {
			return fmt.Errorf("status printed %q, expected %q", stderr, expected)
		}
		return nil
	})
	return stderr
}

func TestStatusSaysWhyRevertedCoordinatorsDoNotJoin(t *testing.T) {
	cluster := startCluster(t, testcluster.Options{VolumeCount: 3})
	contents := putObjects(t, cluster, 3)
	revertNodes := snapshotNodes(cluster, cluster.Coordinators)
	// The witnesses record a commit at once while a follower is down.
	leader := cluster.WaitForLeader()
	follower := slices.IndexFunc(cluster.Coordinators, func(node *testcluster.Node) bool { return node != leader })
	cluster.Coordinators[follower].Kill()
	contents["later"] = []byte("content")
	mustPutText(t, cluster, "later", "content")
	revertNodes()

	stderr := waitForStatusError(t, cluster, "is running, but cannot join: no reachable coordinator provides")
	require.NotContains(t, stderr, "a majority of the coordinators must be running")

	for _, node := range cluster.Coordinators[1:] {
		node.WipeData()
	}
	source := cluster.Coordinators[0]
	source.Kill()
	oldDirectory := source.DataDirectory + ".old"
	require.NoError(t, os.Rename(source.DataDirectory, oldDirectory))
	var plan recovery.Plan
	cluster.RunJSON(&plan, getRecoveryArguments("recover", oldDirectory, source, "--yes")...)
	for _, node := range cluster.Coordinators {
		node.Start()
	}
	moveVolumes(t, cluster, plan.ClusterID)
	listPath := writeFile(t, "recovered.json", []byte(cluster.MustRun("retained", "recover")))
	cluster.MustRun("retained", "reinstate", listPath, "--yes")
	requireObjects(t, cluster, contents)
}

func TestDismissPreviewsTheVolumesThatAreAhead(t *testing.T) {
	cluster := startCluster(t, testcluster.Options{VolumeCount: 8})
	contents := putObjects(t, cluster, 3)
	require.Equal(t, "No volume is ahead\n", cluster.MustRun("volume", "dismiss"))
	// The witnesses are reverted too, since they would keep the coordinators from joining.
	var reverted, survivors []*testcluster.Node
	testcluster.WaitUntil(t, func() error {
		reverted, survivors = slices.Clone(cluster.Coordinators), nil
		for _, volume := range getReport(cluster).Volumes {
			if node := cluster.FindNode(volume.Name); volume.IsWitness {
				reverted = append(reverted, node)
			} else {
				survivors = append(survivors, node)
			}
		}
		if len(survivors) != 2 {
			return fmt.Errorf("%d volumes are no witnesses, expected 2", len(survivors))
		}
		return nil
	})
	revertNodes := snapshotNodes(cluster, reverted)
	// A volume that registers has seen the index of its registration.
	for _, node := range survivors {
		node.Restart()
	}
	waitUntilHealthy(cluster)
	testcluster.KillNodes(survivors...)
	revertNodes()
	cluster.WaitForLeader()
	for _, node := range survivors {
		node.Start()
	}

	stderr := waitForStatusError(t, cluster, fmt.Sprint(len(survivors), " volumes have seen changes"))
	require.NotContains(t, stderr, "unreachable despite heartbeats")
	preview := cluster.Run("volume", "dismiss")
	requireFailure(t, preview, exitFailure, "nothing was changed")
	require.Contains(t, preview.Stderr, "Nothing is erased")
	for _, node := range survivors {
		require.Contains(t, preview.Stderr, node.Name)
	}
	testcluster.WaitUntil(t, func() error {
		var volumes []health.VolumeReport
		cluster.RunJSON(&volumes, "volume", "list")
		for _, volume := range volumes {
			isSurvivor := slices.Contains(survivors, cluster.FindNode(volume.Name))
			if isSurvivor != (volume.State == health.StateAhead) {
				return fmt.Errorf("volume %s is %s", volume.Name, volume.State)
			}
		}
		return nil
	})

	require.Contains(t, cluster.MustRun("volume", "dismiss", "--yes"), fmt.Sprint("Dismissed ", len(survivors)))
	waitUntilHealthy(cluster)
	requireObjects(t, cluster, contents)
}
