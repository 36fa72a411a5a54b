package upgrade_test

import (
	"bytes"
	"encoding/json"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/recovery"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/test/testcluster"
)

func TestBackupOfPreviousReleaseRestoresAtVersion0(t *testing.T) {
	restoreEarlierBackup(t, testcluster.GetPreviousExecutable(t), protocol.ClusterVersion0)
}

func TestBackupOfSecondReleaseRestoresAtVersion1(t *testing.T) {
	restoreEarlierBackup(t, testcluster.GetVersion1Executable(t), protocol.ClusterVersion1)
}

// previousExecutable stores the objects and writes the backup. This release restores it and runs every node.
func restoreEarlierBackup(t *testing.T, previousExecutable string, expectedVersion protocol.ClusterVersion) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{VolumeCount: 3, Executable: previousExecutable})
	cluster.MustRun("bucket", "create", "archive")
	gateway, contents := testcluster.NewS3Client(cluster.Manifest.S3), map[string][]byte{}
	sizes := map[string]int{"empty": 0, "icon": 700, "photo": 400_000, "video": protocol.MaxChunkBytes + 1}
	for key, size := range sizes {
		contents[key] = testcluster.GenerateContent(size)
		require.NoError(t, gateway.PutBytes(t.Context(), "archive", key, contents[key]))
	}
	require.NoError(t, gateway.PutBytes(t.Context(), "archive", "deleted", []byte("content")))
	cluster.MustRun("rm", "archive/deleted")
	store := cluster.NewClient()
	upload, err := store.CreateUpload(t.Context(), "archive", "open-upload", nil)
	require.NoError(t, err)
	contents[upload.Key] = testcluster.GenerateContent(100_000)
	part, err := store.PutPart(t.Context(), upload, 1, bytes.NewReader(contents[upload.Key]), nil)
	require.NoError(t, err)
	backupPath := filepath.Join(t.TempDir(), "metadata.zbak")
	cluster.MustRun("backup", backupPath)

	command, first := cluster.NewCommand(), cluster.Coordinators[0]
	command.Executable = testcluster.GetExecutable(t)
	command.MustRun(t, "backup", "verify", backupPath)
	for _, node := range cluster.Coordinators {
		node.WipeData()
	}
	var plan recovery.Plan
	arguments := []string{"restore", backupPath, "--data-dir", first.DataDirectory, "--advertise", first.Address, "--yes"}
	require.Contains(t, command.Run(t, arguments...).Stderr, "run an earlier release")
	output := command.MustRun(t, append(arguments, "--force", "--json")...)
	require.NoError(t, json.Unmarshal([]byte(output), &plan))
	require.False(t, plan.IsFenced)
	testcluster.KillNodes(cluster.GetNodes()...)
	for _, node := range cluster.GetNodes() {
		node.Argv[0] = command.Executable
		if slices.Contains(cluster.Volumes, node) {
			node.Environment = []string{"ZALSTORE_MOVE_TO_CLUSTER=" + plan.ClusterID}
		}
		node.Start()
	}
	command.MustRun(t, "status", "--wait", testcluster.WaitTimeout.String())
	cluster.Gateways[0].WaitUntilReady()

	status, err := cluster.NewOperator().GetLeaderStatus(t.Context())
	require.NoError(t, err)
	require.Equal(t, expectedVersion, status.ClusterVersion)
	store = cluster.NewClient()
	_, err = store.CompleteUpload(t.Context(), upload, []client.Part{part}, nil)
	require.NoError(t, err)
	for key, expected := range contents {
		actual, err := gateway.GetBytes(t.Context(), "archive", key)
		require.NoError(t, err, key)
		require.True(t, bytes.Equal(expected, actual), "content of %s", key)
	}
	_, err = store.Head(t.Context(), "archive", "deleted")
	require.ErrorIs(t, err, client.ErrKeyNotFound)
	command.MustRun(t, "fsck", "--deep")
}
