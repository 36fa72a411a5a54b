package test

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/fsck"
	"github.com/zalvora/zalstore/internal/admin/recovery"
	"github.com/zalvora/zalstore/internal/base/manifest"
	"github.com/zalvora/zalstore/test/testcluster"
)

const shortDeletionGrace = "ZALSTORE_DELETION_GRACE=1s"

func hashFiles(t *testing.T, root string) map[string][sha256.Size]byte {
	hashes := map[string][sha256.Size]byte{}
	require.NoError(t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			hashes[path] = sha256.Sum256(readFile(t, path))
		}
		return err
	}))
	return hashes
}

func mustPutText(t *testing.T, cluster *testcluster.Cluster, key, text string) {
	cluster.MustRun("put", writeFile(t, "content", []byte(text)), "photos/"+key)
}

func getRecoveryArguments(command, source string, target *testcluster.Node, flags ...string) []string {
	return append([]string{command, source, "--data-dir", target.DataDirectory, "--advertise", target.Address}, flags...)
}

func restoreOnEmptyDisks(cluster *testcluster.Cluster, backupPath string) (plan recovery.Plan) {
	for _, node := range cluster.Coordinators {
		node.WipeData()
	}
	cluster.RunJSON(&plan, getRecoveryArguments("restore", backupPath, cluster.Coordinators[0], "--yes")...)
	for _, node := range cluster.Coordinators {
		node.Start()
	}
	return plan
}

func moveVolumes(t *testing.T, cluster *testcluster.Cluster, clusterID string) {
	for _, node := range cluster.Volumes {
		node.Kill()
		node.Environment = []string{"ZALSTORE_MOVE_TO_CLUSTER=" + clusterID}
		node.Start()
	}
	admin := cluster.NewOperator()
	for _, node := range cluster.Volumes {
		node.WaitUntilReady()
	}
	testcluster.WaitUntil(t, func() error { return admin.CheckWritable(t.Context(), len(cluster.Volumes)) })
}

// readRetained returns the distinct contents of the retained replicas by key, and the number of replicas.
func readRetained(t *testing.T, cluster *testcluster.Cluster) (contents map[string][]string, replicaCount int) {
	contents = map[string][]string{}
	for line := range strings.Lines(cluster.MustRun("retained", "list", "--json")) {
		var replica fsck.RetainedReplica
		require.NoError(t, json.Unmarshal([]byte(line), &replica))
		content := cluster.MustRun("retained", "get", fmt.Sprint(replica.VolumeID), replica.Transaction)
		require.Len(t, content, int(replica.Size))
		if replicaCount++; !slices.Contains(contents[replica.Key], content) {
			contents[replica.Key] = append(contents[replica.Key], content)
		}
	}
	return contents, replicaCount
}

func waitForScrubPass(t *testing.T, node *testcluster.Node) {
	testcluster.WaitUntil(t, func() error {
		scrubbedCount, err := node.ReadMetric("zalstore_volume_scrubbed_replicas_total")
		if replicaCount, _ := node.ReadMetric("zalstore_volume_replicas"); scrubbedCount < replicaCount {
			return errors.New("the scrubber has not finished a pass")
		}
		return err
	})
}

func TestRestoreErasesNothingAndReportsLostKeys(t *testing.T) {
	cluster := startCluster(t, testcluster.Options{VolumeCount: 3, Environment: []string{shortDeletionGrace}})
	mustPutText(t, cluster, "deleted", "freed after the backup")
	contents := putObjects(t, cluster, 5)
	backupPath, summary := createBackup(t, cluster)

	cluster.MustRun("rm", "photos/deleted")
	cluster.WaitForMetric("zalstore_volume_replicas", 3*5, cluster.Volumes...)
	cluster.AddNode(manifest.RoleVolume).WaitUntilReady()
	waitUntilHealthy(cluster)
	cluster.Volumes[2].Stop() // Every later key gets a replica on the volume that the backup lacks.
	expected := map[string][]string{}
	for index := range 4 {
		key := fmt.Sprint("later-", index)
		mustPutText(t, cluster, key, "content of "+key)
		expected[key] = []string{"content of " + key}
	}
	cluster.Volumes[2].Start()
	waitUntilHealthy(cluster)

	plan := restoreOnEmptyDisks(cluster, backupPath)
	require.Equal(t, summary.ClusterID, plan.OldClusterID)
	require.NotEqual(t, plan.OldClusterID, plan.ClusterID)
	require.True(t, plan.MayLoseWrites)

	// A volume moves only to the cluster that the operator names.
	for _, environment := range [][]string{nil, {"ZALSTORE_MOVE_TO_CLUSTER=0123456789abcdef"}} {
		cluster.Volumes[0].Kill()
		cluster.Volumes[0].Environment = environment
		cluster.Volumes[0].Start()
		cluster.Volumes[0].WaitForExit()
		require.Contains(t, cluster.MustRun("dump", "state", cluster.Volumes[0].DataDirectory), plan.OldClusterID)
	}
	require.Contains(t, cluster.Volumes[0].ReadLog(), "--move-to-cluster")

	// This volume takes the ID under which the backup's unknown volume stored its replicas.
	cluster.AddNode(manifest.RoleVolume).WaitUntilReady()
	moveVolumes(t, cluster, plan.ClusterID)
	requireObjects(t, cluster, contents)
	requireFailure(t, cluster.Run("get", "photos/later-0"), exitNotFound, "later-0")
	_, err := cluster.NewClient().Get(t.Context(), "photos", "deleted", nil)
	require.ErrorIs(t, err, client.ErrUnreadable)
	lostKeysPath := filepath.Join(t.TempDir(), "lost.json")
	check := cluster.Run("fsck", "--lost-keys", lostKeysPath)
	requireFailure(t, check, exitContentLost, "content is lost")
	require.Contains(t, check.Stdout, "Keys whose content is lost: 1")
	require.Contains(t, check.Stdout, "A volume that was added after the backup may still hold them")
	require.Regexp(t, `^{.*"key":"deleted".*}\n$`, string(readFile(t, lostKeysPath)))

	// The deletion queues free a new replica but no earlier one, and the scrubber frees none.
	mustPutText(t, cluster, "later-0", "written after the restore")
	cluster.MustRun("rm", "photos/deleted")
	cluster.MustRun("rm", "photos/object-0")
	cluster.MustRun("rm", "photos/later-0")
	expected["object-0"] = []string{string(contents["object-0"])}
	delete(contents, "object-0")
	cluster.WaitForMetric("zalstore_metadata_queued_deletions", 0, cluster.WaitForLeader())
	for _, node := range cluster.Volumes {
		node.Environment = nil
		node.Restart()
	}
	for _, node := range cluster.Volumes {
		waitForScrubPass(t, node)
	}
	waitUntilHealthy(cluster)
	requireFailure(t, cluster.Run("retained", "release", "--yes"), exitFailure, "has not succeeded")
	requireFailure(t, cluster.Run("retained", "release", "--force"), exitFailure, "This erases")
	actual, replicaCount := readRetained(t, cluster)
	require.Equal(t, expected, actual)
	require.GreaterOrEqual(t, replicaCount, 3*len(expected))
	require.Contains(t, cluster.MustRun("fsck", "--deep"), fmt.Sprint("retained since a restore: ", replicaCount))
	require.Contains(t, cluster.MustRun("status"), "retained release")

	cluster.Gateways[0].Restart()
	load := cluster.StartLoad()
	cluster.MustRun("retained", "recover")
	cluster.MustRun("retained", "release", "--yes")
	load.StopAndVerify()
	require.Empty(t, cluster.MustRun("retained", "list"))
	require.NotContains(t, cluster.MustRun("fsck", "--deep"), "retained")
	requireObjects(t, cluster, contents)
}

func TestReleaseSparesOnlyReplicasOfKeyThatMovedAfterBackup(t *testing.T) {
	cluster := startCluster(t,
		testcluster.Options{CoordinatorCount: 1, VolumeCount: 6, Environment: []string{shortDeletionGrace}})
	mustPutText(t, cluster, "moved", "unchanged since the backup")
	backupPath, _ := createBackup(t, cluster)
	originalNames := listVolumeNames(cluster, "moved")
	for _, node := range cluster.Volumes {
		if slices.Contains(originalNames, node.Name) {
			cluster.MustRun("volume", "drain", node.Name)
			cluster.WaitForMetric("zalstore_volume_replicas", 0, node)
		}
	}
	// An empty deletion queue means that the removals are durable.
	cluster.WaitForMetric("zalstore_metadata_queued_deletions", 0, cluster.WaitForLeader())
	moveVolumes(t, cluster, restoreOnEmptyDisks(cluster, backupPath).ClusterID)

	requireFailure(t, cluster.Run("retained", "release", "--yes"), exitFailure, "no readable replica")
	retained, _ := readRetained(t, cluster)
	require.Equal(t, []string{"unchanged since the backup"}, retained["moved"])
	mustPutText(t, cluster, "moved", retained["moved"][0])
	cluster.MustRun("retained", "recover")
	cluster.MustRun("retained", "release", "--yes")
	require.Equal(t, "unchanged since the backup", cluster.MustRun("get", "photos/moved"))
}

func TestRepeatedRestoreReusesNoTransactionID(t *testing.T) {
	cluster := startCluster(t, smallCluster)
	backupPath, _ := createBackup(t, cluster)
	var terms []string
	for _, text := range []string{"first", "second", "third"} {
		moveVolumes(t, cluster, restoreOnEmptyDisks(cluster, backupPath).ClusterID)
		mustPutText(t, cluster, "key", text)
		require.Equal(t, text, cluster.MustRun("get", "photos/key"))
		transaction := statObject(cluster, "photos/key").Chunks[0].Replicas[0].Transaction
		term, _, _ := strings.Cut(transaction, ".")
		require.NotContains(t, terms, term)
		terms = append(terms, term)
	}
	retained, _ := readRetained(t, cluster)
	require.ElementsMatch(t, []string{"first", "second"}, retained["key"])
}

func TestRestoreCannotHarmWorkingCluster(t *testing.T) {
	cluster := startCluster(t, smallCluster)
	load := cluster.StartLoad()
	backupPath, _ := createBackup(t, cluster)
	old := cluster.Coordinators[0]
	restore := func(flags ...string) testcluster.Result {
		return cluster.Run(append([]string{
			"restore", backupPath, "--data-dir", t.TempDir(), "--advertise", old.Address, "--yes",
		}, flags...)...)
	}
	requireFailure(t, restore(), exitFailure, "has not lost its majority")

	// Now only the volumes can tell that the cluster works.
	changeGroup(cluster, "replace", old.Address, startNewCoordinator(t, cluster).Address, "--yes")
	old.Kill()
	load.WaitForRequests()
	requireFailure(t, restore(), exitFailure, "still hear a leader")
	require.Zero(t, restore("--skip-fence").ExitCode)
	load.StopAndVerify()
}

func TestSupersededCoordinatorsServeNothing(t *testing.T) {
	cluster := startCluster(t, testcluster.Options{VolumeCount: 3})
	backupPath, _ := createBackup(t, cluster)
	for _, node := range cluster.Coordinators {
		node.Pause()
	}
	newAddress := fmt.Sprint("127.0.0.1:", testcluster.ReservePorts(t, 1))
	cluster.MustRun("restore", backupPath, "--coordinator-addresses", newAddress, "--advertise", newAddress, "--data-dir",
		t.TempDir(), "--yes")

	// No volume has moved yet. The whole old group first continues where it was, and then restarts.
	requireSuperseded := func(logOffsets []int) {
		testcluster.WaitUntil(t, func() error {
			for index, node := range cluster.Coordinators {
				if strings.Contains(node.ReadLog()[logOffsets[index]:], "superseded") {
					return nil
				}
			}
			return errors.New("no coordinator has noticed the fence")
		})
		require.Equal(t, exitUnavailable, cluster.Run("get", "photos/absent").ExitCode)
		require.NotZero(t, cluster.Run("put", writeFile(t, "content", []byte("split")), "photos/key").ExitCode)
	}
	logOffsets := make([]int, len(cluster.Coordinators))
	for _, node := range cluster.Coordinators {
		node.Resume()
	}
	requireSuperseded(logOffsets)
	testcluster.KillNodes(cluster.Coordinators...)
	for index, node := range cluster.Coordinators {
		logOffsets[index] = len(node.ReadLog())
		node.Start()
	}
	requireSuperseded(logOffsets)
}

func TestRecoverFromCurrentSurvivorLosesNothing(t *testing.T) {
	cluster := startCluster(t, testcluster.Options{VolumeCount: 3})
	contents := putObjects(t, cluster, 30)
	running := cluster.WaitForLeader()
	requireFailure(t, cluster.Run("recover", running.DataDirectory, "--data-dir", running.DataDirectory+".old",
		"--advertise", running.Address), exitFailure, "locked")
	// An election during that command would have left its coordinator behind.
	survivor := cluster.WaitForLeader()
	testcluster.KillNodes(cluster.Coordinators...)
	oldDirectory := survivor.DataDirectory + ".old"
	requireFailure(t, cluster.Run(getRecoveryArguments("recover", survivor.DataDirectory, survivor)...), exitFailure,
		"must differ")
	require.NoError(t, os.Rename(survivor.DataDirectory, oldDirectory))
	oldHashes := hashFiles(t, oldDirectory)

	requireFailure(t, cluster.Run(getRecoveryArguments("recover", oldDirectory, survivor)...), exitFailure,
		"No acknowledged write is lost")
	var plan recovery.Plan
	cluster.RunJSON(&plan, getRecoveryArguments("recover", oldDirectory, survivor, "--yes")...)
	require.False(t, plan.MayLoseWrites)
	requireFailure(t, cluster.Run(getRecoveryArguments("recover", oldDirectory, survivor, "--yes")...), exitFailure,
		"already holds")

	// The lost majority returns with its disks before it is replaced.
	others := slices.DeleteFunc(slices.Clone(cluster.Coordinators), func(node *testcluster.Node) bool {
		return node == survivor
	})
	for _, node := range others {
		node.Start()
	}
	for _, node := range others {
		waitForText(t, node.LogFile, "superseded")
	}
	require.Equal(t, exitUnavailable, cluster.Run("get", "photos/object-0").ExitCode)
	for _, node := range others {
		node.WipeData()
	}
	for _, node := range cluster.Coordinators {
		node.Start()
	}
	moveVolumes(t, cluster, plan.ClusterID)
	waitUntilHealthy(cluster)
	requireObjects(t, cluster, contents)

	// The gateway has followed without a restart, and the new group survives a failure.
	load := cluster.StartLoad()
	survivor.Kill()
	load.StopAndVerify()
	cluster.MustRun("fsck", "--deep")
	survivor.Restart()
	cluster.MustRun("dump", "metadata", oldDirectory) // The new coordinator locks no file of the old directory.
	require.Equal(t, oldHashes, hashFiles(t, oldDirectory))
}

func TestRecoverFromLaggingSurvivorPreviewsLoss(t *testing.T) {
	cluster := startCluster(t, testcluster.Options{VolumeCount: 3})
	contents := putObjects(t, cluster, 5)
	survivor := cluster.WaitForLeader()
	oldDirectory := survivor.SnapshotData()
	cluster.WaitForLeader()
	_, err := cluster.NewClient().Put(t.Context(), "photos", "missed", bytes.NewReader([]byte("acknowledged")), nil)
	require.NoError(t, err)
	for _, node := range cluster.Coordinators {
		node.WipeData()
	}

	requireFailure(t, cluster.Run(getRecoveryArguments("recover", oldDirectory, survivor)...), exitFailure,
		"but the cluster reached at least index")
	var plan recovery.Plan
	cluster.RunJSON(&plan, getRecoveryArguments("recover", oldDirectory, survivor, "--yes")...)
	require.True(t, plan.MayLoseWrites)
	for _, node := range cluster.Coordinators {
		node.Start()
	}
	moveVolumes(t, cluster, plan.ClusterID)
	requireObjects(t, cluster, contents)
	retained, _ := readRetained(t, cluster)
	require.Equal(t, []string{"acknowledged"}, retained["missed"])
}
