package compatibility

import (
	"bytes"
	"cmp"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/backup"
	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/internal/admin/recovery"
	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
)

var archivePath = flag.String("archive", "", "new file in which TestGenerateArchive keeps its result")

func runTar(t *testing.T, arguments ...string) {
	output, err := exec.Command("tar", arguments...).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func (c *runningCluster) putObject(t *testing.T, key string, content []byte) {
	_, err := c.store.Put(t.Context(), bucket, key, bytes.NewReader(content), &client.PutOptions{Headers: objectHeaders})
	require.NoError(t, err)
}

func (c *runningCluster) putParts(
	t *testing.T, key string, content []byte,
) (upload client.Upload, parts []client.Part) {
	upload, err := c.store.CreateUpload(t.Context(), bucket, key, &client.UploadOptions{Headers: objectHeaders})
	require.NoError(t, err)
	for partContent := range slices.Chunk(content, client.MinPartBytes) {
		part, err := c.store.PutPart(t.Context(), upload, len(parts)+1, bytes.NewReader(partContent), nil)
		require.NoError(t, err)
		parts = append(parts, part)
	}
	return upload, parts
}

func (c *runningCluster) writeEveryKindOfRow(t *testing.T) {
	ctx := t.Context()
	require.NoError(t, c.store.CreateBucket(ctx, bucket))
	require.NoError(t, c.store.SetBucketCORS(ctx, bucket, []byte(corsRules)))
	_, err := c.store.CreateAccessKey(ctx, "uploader", []client.Grant{{Bucket: bucket, CanWrite: true}})
	require.NoError(t, err)
	c.putObject(t, "overwritten", []byte("first version"))
	c.putObject(t, "deleted", []byte("deleted"))
	require.NoError(t, c.store.Delete(ctx, bucket, "deleted", nil))
	for key := range objectSizes {
		if key != "two-parts" && key != "only-in-log" {
			c.putObject(t, key, generateContent(key))
		}
	}
	upload, parts := c.putParts(t, "two-parts", generateContent("two-parts"))
	_, err = c.store.CompleteUpload(ctx, upload, parts, nil)
	require.NoError(t, err)
	c.putParts(t, "unfinished", []byte("first part"))
}

// restoreCoordinator stops c, replaces the directory of its only coordinator, and returns the new cluster ID.
func restoreCoordinator(
	t *testing.T, c *clustertest.Cluster, admin *operator.Client, backupPath string,
) protocol.ClusterID {
	member := c.Coordinators[0]
	require.NoError(t, member.Stop())
	require.NoError(t, os.RemoveAll(member.DataDirectory))
	plan, err := recovery.RestoreBackup(t.Context(), recovery.Config{
		FS: disk.OS, DataDirectory: member.DataDirectory, Coordinators: c.CoordinatorAddresses, Address: member.Address,
		Client: admin.RPC, ConfirmPlan: func(*recovery.Plan) error { return nil }, OnProgress: ignoreProgress,
	}, backupPath)
	require.NoError(t, err)
	require.NoError(t, c.Close())
	clusterID, err := strconv.ParseUint(plan.ClusterID, 16, 64)
	require.NoError(t, err)
	return protocol.ClusterID(clusterID)
}

// TestGenerateArchive goes through a restore, so that the archive also has a backup and retention files.
func TestGenerateArchive(t *testing.T) {
	t.Parallel()
	ctx, directory := t.Context(), t.TempDir()
	path := cmp.Or(*archivePath, filepath.Join(t.TempDir(), "current.tar.gz"))
	backupPath := filepath.Join(directory, backupFileName)
	require.NoFileExists(t, path)

	cluster := startCluster(t, directory, 0)
	cluster.writeEveryKindOfRow(t)
	cluster.writeVersions(t)
	_, err := backup.Create(ctx, cluster.admin, backupPath, ignoreProgress)
	require.NoError(t, err)
	cluster.putObject(t, "retained", []byte("written after the backup"))

	cluster = startCluster(t, directory, restoreCoordinator(t, cluster.Cluster, cluster.admin, backupPath))
	cluster.putObject(t, "only-in-log", generateContent("only-in-log"))
	require.NoError(t, cluster.Close())
	runTar(t, "--numeric-owner", "-czf", path, "-C", directory, ".")
	verifyArchive(t, path)
}
