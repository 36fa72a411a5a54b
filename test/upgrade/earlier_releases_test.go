package upgrade_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/deploy"
	"github.com/zalvora/zalstore/internal/admin/recovery"
	"github.com/zalvora/zalstore/internal/admin/retained"
	"github.com/zalvora/zalstore/internal/base/manifest"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/test/fixture"
	"github.com/zalvora/zalstore/test/testcluster"
)

const raiseCommand = "zalstore cluster-version raise"

// runWithEarlierReleases passes test a cluster of each release that cannot run beside this one, and its only content.
func runWithEarlierReleases(t *testing.T, test func(*mixedCluster, *bucketContents)) {
	t.Parallel()
	for version := range protocol.MinServingClusterVersion {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			t.Parallel()
			c := formCluster(t, version)
			test(c, c.createBucketContents("archive", c.Gateways[0], c.previous))
		})
	}
}

func TestDirectoriesOfEarlierReleasesServeAfterTheRaise(t *testing.T) {
	runWithEarlierReleases(t, func(c *mixedCluster, b *bucketContents) {
		c.installOnAllNodes()
		c.requireServiceOnlyAfterRaise(b)
	})
}

func TestBackupsOfEarlierReleasesServeAfterTheRaise(t *testing.T) {
	runWithEarlierReleases(t, func(c *mixedCluster, b *bucketContents) {
		backupPath := filepath.Join(c.t.TempDir(), "metadata.zbak")
		c.newCommand(c.previous).MustRun(c.t, "backup", backupPath)
		testcluster.KillNodes(c.Coordinators...)
		c.installOnNodes(slices.Concat(c.Volumes, c.Gateways)...)
		c.restoreBackup(backupPath, "--force")
		c.requireServiceOnlyAfterRaise(b)
	})
}

// The raise cannot be undone, so an operator may want a backup first.
func TestBackupBeforeTheRaiseRestores(t *testing.T) {
	runWithEarlierReleases(t, func(c *mixedCluster, b *bucketContents) {
		backupPath := filepath.Join(c.t.TempDir(), "metadata.zbak")
		c.installOnAllNodes()
		c.waitForVolumes()
		c.newCommand(c.current).MustRun(c.t, "backup", backupPath)
		c.restoreBackup(backupPath, "--skip-fence")
		c.requireServiceOnlyAfterRaise(b)
	})
}

// The backup has no root key, and the volumes hold ciphertext by the time of the restore.
func TestBackupsOfEarlierReleasesRestoreAfterTheRaise(t *testing.T) {
	runWithEarlierReleases(t, func(c *mixedCluster, b *bucketContents) {
		backupPath := filepath.Join(c.t.TempDir(), "metadata.zbak")
		c.newCommand(c.previous).MustRun(c.t, "backup", backupPath)
		c.installOnAllNodes()
		c.waitForVolumes()
		c.newCommand(c.current).MustRun(c.t, "cluster-version", "raise", "--yes")
		c.waitUntilHealthy(c.current)
		c.createBucketContents("later", c.Gateways[0], c.current)
		c.restoreBackup(backupPath)
		c.requireServiceOnlyAfterRaise(b)
	})
}

const videoKey = "video"

// uploadAcrossBackup uploads videoKey with the previous release, which writes a backup to backupPath after the first
// part. The part numbers have gaps, and one part replaces an earlier attempt.
func (c *mixedCluster) uploadAcrossBackup(backupPath string) (content []byte, etag string) {
	const partBytes = client.MinPartBytes
	store := c.newS3Client(c.Gateways[0], c.Manifest.S3)
	content = testcluster.GenerateContent(2*partBytes + 100)
	uploadID := c.uploadParts(store, workloadBucket, videoKey, content[:partBytes])
	c.newCommand(c.previous).MustRun(c.t, "backup", backupPath)
	uploadPart := func(number int32, part []byte) {
		_, err := store.UploadPart(c.t.Context(), &s3.UploadPartInput{
			Bucket: new(workloadBucket), Key: new(videoKey), UploadId: uploadID, PartNumber: &number,
			Body: bytes.NewReader(part),
		})
		require.NoError(c.t, err)
	}
	uploadPart(4, []byte("an earlier attempt"))
	uploadPart(4, content[partBytes:2*partBytes])
	uploadPart(9, content[2*partBytes:])
	c.completeUpload(store, workloadBucket, videoKey, uploadID)
	return content, strings.Trim(*c.listObjects(store, workloadBucket)[0].ETag, `"`)
}

// The first release wrote no completion records.
func TestUploadsOfTheFirstReleaseAreRecoveredOnlyWithTheirETags(t *testing.T) {
	t.Parallel()
	c, backupPath := formCluster(t, protocol.ClusterVersion0), filepath.Join(t.TempDir(), "metadata.zbak")
	videoContent, videoETag := c.uploadAcrossBackup(backupPath)
	b, command := c.createBucketContents("later", c.Gateways[0], c.previous), c.newCommand(c.current)
	b.objects[videoKey] = videoContent
	testcluster.KillNodes(c.Coordinators...)
	c.installOnNodes(slices.Concat(c.Volumes, c.Gateways)...)
	c.restoreBackup(backupPath, "--force")
	c.waitForVolumes()
	command.MustRun(t, "cluster-version", "raise", "--yes")
	c.waitUntilHealthy(c.current)
	recoverWrites := func(flags ...string) map[string]retained.Entry {
		entries := map[string]retained.Entry{}
		for line := range strings.Lines(command.Run(t, append([]string{"retained", "recover"}, flags...)...).Stdout) {
			var entry retained.Entry
			require.NoError(t, json.Unmarshal([]byte(line), &entry))
			entries[entry.Key] = entry
		}
		return entries
	}
	largeKeys, entries := []string{"two-chunks", "two-parts", videoKey}, recoverWrites()
	etags := map[string]string{videoKey: videoETag}
	for _, object := range b.listing {
		etags[*object.Key] = strings.Trim(*object.ETag, `"`)
	}
	etags[openUploadKey] = etags["two-parts"]
	var lines bytes.Buffer
	for _, key := range append(largeKeys, openUploadKey) {
		require.Equal(t, retained.StateUnproven, entries[key].State, key)
		require.Empty(t, entries[key].RecoveredKey, key)
		entry := retained.Entry{Bucket: entries[key].Bucket, Key: key, ETag: etags[key]}
		require.NoError(t, json.NewEncoder(&lines).Encode(entry))
	}
	etagsPath := filepath.Join(t.TempDir(), "etags.json")
	require.NoError(t, os.WriteFile(etagsPath, lines.Bytes(), 0o600))

	entries = recoverWrites("--etags", etagsPath)
	require.Equal(t, retained.StateIncomplete, entries[openUploadKey].State)
	status, err := c.admin.GetLeaderStatus(t.Context())
	require.NoError(t, err)
	for _, key := range largeKeys {
		require.Equal(t, etags[key], entries[key].ETag)
		object, err := c.NewClient().Get(t.Context(), fmt.Sprintf("recovered-%016x", status.ClusterId),
			entries[key].RecoveredKey, nil)
		require.NoError(t, err)
		actual, err := io.ReadAll(object)
		require.NoError(t, err)
		fixture.RequireSameContent(t, b.objects[key], actual)
	}
}

func TestDevDirectoriesOfEarlierReleasesServeAfterTheRaise(t *testing.T) {
	runWithEarlierReleases(t, func(c *mixedCluster, b *bucketContents) {
		access := c.Manifest.S3
		c.StopDev()
		c.SetExecutable(c.current.executable)
		c.StartDev()
		c.Manifest.S3 = access
		c.requireServiceOnlyAfterRaise(b)
		testcluster.WaitUntil(c.t, func() error {
			written, err := manifest.Read(c.ManifestPath)
			if err == nil && written.S3.AccessKeyID != access.AccessKeyID {
				return fmt.Errorf("the manifest has the access key %q, expected %q", written.S3.AccessKeyID, access.AccessKeyID)
			}
			return err
		})
	})
}

// Coordinators at version 0 or 1 would ignore some conditions and restrictions of this release's requests.
func TestClientRefusesCoordinatorsOfTheSecondRelease(t *testing.T) {
	t.Parallel()
	c := formCluster(t, protocol.ClusterVersion1)
	err := c.NewClient().CreateBucket(t.Context(), "refused")
	require.ErrorIs(t, err, client.ErrUnavailable)
	require.ErrorContains(t, err, "runs an earlier release at cluster version 1")
	require.NotContains(t, c.MustRun("bucket", "list"), "refused")
}

func (c *mixedCluster) installOnAllNodes() {
	c.installOnNodes(c.GetNodes()...)
}

// installOnNodes kills all of nodes, which leaves a log to replay, and starts them with this release.
func (c *mixedCluster) installOnNodes(nodes ...*node) {
	testcluster.KillNodes(nodes...)
	for _, n := range nodes {
		c.startWithRoleSecret(n)
	}
}

// startWithRoleSecret starts n with this release. The first release has only one secret file for all roles.
func (c *mixedCluster) startWithRoleSecret(n *node) {
	name := deploy.GetSecretFileName(deploy.GetCredentialRole(n.Role))
	n.Argv[0] = c.current.executable
	n.Argv[slices.Index(n.Argv, "--secret-file")+1] = filepath.Join(filepath.Dir(c.Manifest.SecretFile), name)
	n.Start()
}

// restoreBackup replaces all coordinators' data with this release, and moves the volumes to the restored cluster.
func (c *mixedCluster) restoreBackup(path string, flags ...string) {
	command, first := c.newCommand(c.current), c.Coordinators[0]
	command.MustRun(c.t, "backup", "verify", path)
	for _, n := range c.Coordinators {
		n.WipeData()
	}
	arguments := []string{
		"restore", path, "--data-dir", first.DataDirectory, "--advertise", first.Address, "--yes", "--json",
	}
	if slices.Contains(flags, "--force") {
		c.waitUntilStoresAreOpen()
		require.Contains(c.t, command.Run(c.t, arguments...).Stderr, "an earlier release")
	}
	var plan recovery.Plan
	require.NoError(c.t, json.Unmarshal([]byte(command.MustRun(c.t, append(arguments, flags...)...)), &plan))
	require.Equal(c.t, len(flags) == 0, plan.IsFenced)
	for _, n := range c.Volumes {
		n.Environment = append(n.Environment, "ZALSTORE_MOVE_TO_CLUSTER="+plan.ClusterID)
	}
	c.installOnAllNodes()
	c.admin = c.NewOperator()
}

// waitUntilStoresAreOpen waits until each volume can answer as a witness, which needs no coordinator.
func (c *mixedCluster) waitUntilStoresAreOpen() {
	testcluster.WaitUntil(c.t, func() error {
		for _, n := range c.Volumes {
			if log := n.ReadLog(); strings.Count(log, "chunk store opened") < strings.Count(log, "node starting") ||
				!strings.Contains(log, "secret_generations") {
				return fmt.Errorf("%s has not opened its store with this release", n.Name)
			}
		}
		return nil
	})
}

// waitForVolumes waits until all nodes are up, and the volumes have registered or named the root key that they need.
func (c *mixedCluster) waitForVolumes() {
	testcluster.WaitUntil(c.t, func() error {
		report, err := c.admin.GetVersionReport(c.t.Context())
		if err != nil {
			return err
		}
		status, err := c.admin.GetLeaderStatus(c.t.Context())
		if err == nil && (len(report.ListObstacles()) > 0 ||
			len(report.AbsentVolumes) > 0 && status.Encryption.GetMissingRootKeyHash() == 0) {
			return fmt.Errorf("nodes are absent: %+v", report)
		}
		return err
	})
}

func (c *mixedCluster) requireServiceOnlyAfterRaise(b *bucketContents) {
	t, ctx, command := c.t, c.t.Context(), c.newCommand(c.current)
	c.waitForVolumes()
	c.requireClusterVersion(c.initialVersion)
	store, gateway := c.NewClient(), c.newS3Client(c.Gateways[0], c.Manifest.S3)
	_, getErr := store.Get(ctx, b.name, "overwritten", nil)
	_, listErr := store.ListBuckets(ctx)
	_, putErr := store.Put(ctx, b.name, "overwritten", strings.NewReader("refused"), nil)
	for _, err := range []error{getErr, listErr, putErr, store.Delete(ctx, b.name, "copy", nil)} {
		require.ErrorIs(t, err, client.ErrRaiseRequired)
		require.ErrorContains(t, err, raiseCommand)
	}
	testcluster.WaitUntil(t, func() error {
		_, err := gateway.GetBytes(ctx, b.name, "overwritten")
		require.Error(t, err)
		if !strings.Contains(err.Error(), raiseCommand) {
			return err // The gateway is still starting.
		}
		return nil
	})
	status := command.Run(t, "status")
	require.Equal(t, 1, status.ExitCode)
	require.Contains(t, status.Stdout, raiseCommand)

	command.MustRun(t, "cluster-version", "raise", "--yes")
	c.requireClusterVersion(protocol.SupportedClusterVersion)
	c.waitUntilHealthy(c.current)
	c.verifyBucketContents(b)
	c.completeOpenUpload(b, c.Gateways[0])
	c.verifyBucketContents(b, c.createBucketContents("after-raise", c.Gateways[0], c.current))
	isEncrypting, err := store.IsEncrypting(ctx)
	require.NoError(t, err)
	require.True(t, isEncrypting)
	command.MustRun(t, "fsck", "--deep")
	c.requireUsageMatchesListings()
	c.requireNoPanic()
}

// The previous release stored plaintext if its raise was interrupted before the root key.
func TestClusterWithoutRootKeyRefusesPutsUntilItHasOne(t *testing.T) {
	t.Parallel()
	ctx, c := t.Context(), formCluster(t, protocol.ClusterVersion0)
	c.installOnAllNodes()
	c.waitForVolumes()
	require.NoError(t, c.admin.RaiseClusterVersion(ctx, protocol.ClusterVersion2))
	c.previous = release{name: "the previous release", executable: testcluster.GetPreviousExecutable(t)}
	testcluster.KillNodes(c.GetNodes()...)
	for _, n := range c.GetNodes() {
		n.Argv[0] = c.previous.executable
		n.Start()
	}
	c.waitUntilHealthy(c.previous)
	c.Gateways[0].WaitUntilReady()
	c.Gateways[1].WaitUntilReady()
	b := c.createBucketContents("plaintext", c.Gateways[0], c.previous)

	c.installOnNodes(c.Coordinators[0], c.Gateways[1])
	c.Coordinators[0].WaitUntilReady()
	c.Gateways[1].WaitUntilReady()
	c.transferLeadership(c.Coordinators[0])
	previousGateway := c.newS3Client(c.Gateways[0], c.Manifest.S3)
	currentGateway := c.newS3Client(c.Gateways[1], c.Manifest.S3)
	for _, content := range [][]byte{nil, []byte("refused"), make([]byte, protocol.MaxChunkBytes+1)} {
		_, err := c.NewClient().Put(ctx, b.name, "overwritten", bytes.NewReader(content), nil)
		require.ErrorIs(t, err, client.ErrRaiseRequired)
		require.ErrorContains(t, err, "has no root key")
	}
	require.ErrorContains(t, currentGateway.PutBytes(ctx, b.name, "overwritten", []byte("refused")), raiseCommand)
	require.Error(t, previousGateway.PutBytes(ctx, b.name, "overwritten", []byte("refused")))
	c.verifyObjects(b, previousGateway)

	require.Contains(t, c.newCommand(c.current).MustRun(t, "cluster-version", "raise", "--yes"), "keeps version 2")
	c.requireClusterVersion(protocol.ClusterVersion2)
	c.waitUntilHealthy(c.current)
	c.verifyBucketContents(b, c.createBucketContents("ciphertext", c.Gateways[0], c.previous))
}
