package compatibility

import (
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/backup"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/webhooktest"
)

var cellsArchivePath = flag.String("cells-archive", "", "new file in which TestGenerateCellsArchive keeps its result")

// The content of an archive of cells.
const (
	lockedBucket, targetName = "records", "indexer"
	cursorFileName           = "feed.cursor"
	// stripedBytes exceeds protocol.MinStripedChunkBytes, and needs padding in a stripe of 3 data fragments.
	stripedBytes = 70_000

	// The former replicas of stripedKey and stripedUploadKey are freed. convertedKey, which follows the backups, has its.
	stripedKey, stripedUploadKey, convertedKey = "old/striped", "old/upload", "old/converted"
	// The slot of movedKey belongs to destinationCell, and sourceCell has a copy. The move of movingKey's is unfinished.
	movedKey, movingKey = "moved", "moving"
)

var (
	bucketTags        = map[string]string{"team": "legal"}
	bucketEncryption  = client.BucketEncryption{IsBucketKeyEnabled: true}
	publicAccessBlock = &client.PublicAccessBlock{BlockPublicPolicy: true}
	defaultRetention  = client.DefaultRetention{Mode: client.RetentionGovernance, Years: 1}
	explicitLock      = client.ObjectLock{
		Retention:    client.Retention{Mode: client.RetentionCompliance, Until: time.Date(2030, 1, 31, 0, 0, 0, 0, time.UTC)},
		HasLegalHold: true,
	}
	lockGrants       = []client.Grant{{Bucket: lockedBucket, Actions: client.ActionLock | client.ActionBypassGovernance}}
	notificationRule = client.NotificationRule{
		ID: "created", TargetARN: protocol.TargetARNPrefix + targetName, Events: []string{"s3:ObjectCreated:*"},
	}
	transitionRule = client.LifecycleRule{
		ID: "stripes", Prefix: "old/", MinSize: 1, Transition: &client.Transition{After: time.Second},
	}
	webhookTarget = &protocol.NotificationTarget{
		Name: targetName, Url: "http://indexer.invalid/", Secret: []byte(webhooktest.Secret), Buckets: []string{lockedBucket},
	}
)

func generateStripedContent(key string) []byte {
	return bytes.Repeat([]byte(key), stripedBytes/len(key)+1)[:stripedBytes]
}

func getCellBackupPath(directory string, cellNumber uint32) string {
	return filepath.Join(directory, fmt.Sprintf("cell-%d.zbak", cellNumber))
}

// writeAccessKeys leaves one key with lockGrants, and the tombstone of revokedAccessKey.
func writeAccessKeys(t *testing.T, store *client.Client) {
	_, err := store.CreateAccessKey(t.Context(), "locker", lockGrants)
	require.NoError(t, err)
	require.NoError(t, store.ImportAccessKey(t.Context(), revokedAccessKey))
	require.NoError(t, store.RevokeAccessKey(t.Context(), revokedAccessKey.ID))
}

var revokedAccessKey = client.AccessKey{
	ID: "REVOKEDACCESSKEY0001", Secret: "0123456789012345678901234567890123456789", Name: "revoked", Grants: lockGrants,
}

func (c *runningCells) writeSettings() {
	t, ctx := c.t, c.t.Context()
	options := client.BucketOptions{Tags: bucketTags, EnablesLock: true}
	require.NoError(t, c.store.CreateBucketWithOptions(ctx, lockedBucket, options))
	require.NoError(t, c.store.SetBucketLock(ctx, lockedBucket, defaultRetention))
	require.NoError(t, c.store.SetBucketEncryption(ctx, lockedBucket, bucketEncryption))
	require.NoError(t, c.store.SetPublicAccessBlock(ctx, lockedBucket, publicAccessBlock))
	require.NoError(t, c.store.SetOwnershipControls(ctx, lockedBucket, true))
	require.NoError(t, c.store.SetLifecycle(ctx, lockedBucket, transitionRule))
	change := &protocol.SetNotificationTarget{Name: targetName, Target: webhookTarget}
	require.NoError(t, c.admins[sourceCell].SetTarget(ctx, change))
	require.NoError(t, c.store.SetNotifications(ctx, lockedBucket, notificationRule))
	writeAccessKeys(t, c.store)
}

func (c *runningCells) putVersion(key string, content []byte, lock client.ObjectLock) {
	_, err := c.store.Put(c.t.Context(), lockedBucket, key, bytes.NewReader(content), &client.PutOptions{Lock: lock})
	require.NoError(c.t, err)
}

// startUpload returns an open upload with explicitLock and one part.
func (c *runningCells) startUpload(key string, content []byte) (client.Upload, []client.Part) {
	upload, err := c.store.CreateUpload(c.t.Context(), lockedBucket, key, &client.UploadOptions{Lock: explicitLock})
	require.NoError(c.t, err)
	part, err := c.store.PutPart(c.t.Context(), upload, 1, bytes.NewReader(content), nil)
	require.NoError(c.t, err)
	return upload, []client.Part{part}
}

func (c *runningCells) waitForStripes(chunkCount int) *protocol.StripeStatus {
	status, err := c.getCell(sourceCell).WaitForStripes(c.t.Context(), chunkCount)
	require.NoError(c.t, err)
	return status
}

func (c *runningCells) writeBackedUpObjects() {
	t, ctx := c.t, c.t.Context()
	c.putVersion(stripedKey, generateStripedContent(stripedKey), explicitLock)
	upload, parts := c.startUpload(stripedUploadKey, generateStripedContent(stripedUploadKey))
	_, err := c.store.CompleteUpload(ctx, upload, parts, nil)
	require.NoError(t, err)
	c.waitForStripes(2)

	c.putVersion(movedKey, []byte("noncurrent"), explicitLock)
	c.startUpload(movedKey, []byte("part"))
	require.NoError(t, c.moveSlotOf(ctx, movedKey))
	c.putVersion(movedKey, []byte("after the move"), client.ObjectLock{})
	c.putVersion(movingKey, []byte("scanned"), client.ObjectLock{})
}

func generateCellsArchive(t *testing.T, path string) {
	ctx, directory := t.Context(), t.TempDir()
	c := startCells(t, directory)
	writeAccessKeys(t, c.newClient(soleCell))
	require.NoError(t, c.AddCell(t, destinationCell))
	c.writeSettings()
	c.writeBackedUpObjects()
	require.Len(t, c.deliverNotifications(), 5)
	for _, admin := range c.admins {
		_, err := backup.Create(ctx, admin.Client, getCellBackupPath(directory, admin.Number), ignoreProgress)
		require.NoError(t, err)
	}
	require.Eventually(t, func() bool { return c.waitForStripes(2).Counts.GetFormerChunkCount() == 0 },
		time.Minute, time.Second)

	feed, err := c.store.GetFeed(ctx, lockedBucket)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory, cursorFileName), []byte(feed.End), 0o600))
	c.putVersion(convertedKey, generateStripedContent(convertedKey), explicitLock)
	c.waitForStripes(3)
	c.interruptMoveOf(movingKey)
	c.putVersion(movingKey, []byte("only in the journal"), client.ObjectLock{})

	for _, cluster := range c.Cells.Cells {
		require.NoError(t, cluster.Close())
	}
	runTar(t, "--numeric-owner", "--sparse", "-czf", path, "-C", directory, ".")
}

func TestGenerateCellsArchive(t *testing.T) {
	t.Parallel()
	path := cmp.Or(*cellsArchivePath, filepath.Join(t.TempDir(), "current.tar.gz"))
	require.NoFileExists(t, path)
	synctest.Test(t, func(t *testing.T) { generateCellsArchive(t, path) })
	synctest.Test(t, func(t *testing.T) { verifyCellsArchive(t, path) })
}
