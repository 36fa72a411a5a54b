package compatibility

import (
	"io"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/backup"
	"github.com/zalvora/zalstore/internal/admin/cell"
	"github.com/zalvora/zalstore/internal/admin/fsck"
	"github.com/zalvora/zalstore/internal/admin/reconcile"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/slot"
)

func TestStoredCellsArchivesOpen(t *testing.T) {
	t.Parallel()
	paths, err := filepath.Glob("testdata/cells-*.tar.gz")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { verifyCellsArchive(t, path) })
		})
		t.Run(filepath.Base(path)+"/restored", func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { verifyRestoredCell(t, path) })
		})
	}
}

func openCellsArchive(t *testing.T, path string) (c *runningCells, directory string) {
	time.Sleep(time.Hour) // Every bubble starts at the same time, and the clock must be past the archive's dates.
	directory = t.TempDir()
	runTar(t, "-xzf", path, "-C", directory)
	return startCells(t, directory), directory
}

func verifyCellsArchive(t *testing.T, path string) {
	c, directory := openCellsArchive(t, path)
	ctx := t.Context()
	verifyAccessKeys(t, c.newClient(soleCell))
	c.verifySettings()
	c.verifyObjects()
	require.EqualValues(t, 1, c.waitForStripes(3).Counts.GetFormerChunkCount())
	for _, admin := range c.admins {
		summary, err := backup.VerifyFile(ctx, getCellBackupPath(directory, admin.Number), ignoreProgress)
		require.NoError(t, err)
		require.Equal(t, &admin.Number, summary.Cell)
		require.True(t, summary.IsSumVerified)
	}

	require.Equal(t, []string{"ObjectCreated:Put " + convertedKey, "ObjectCreated:Put " + movingKey},
		c.deliverNotifications(), "only the events after the stored notification cursors")
	cursor, err := os.ReadFile(filepath.Join(directory, cursorFileName))
	require.NoError(t, err)
	for event, err := range c.store.Watch(ctx, lockedBucket, client.Cursor(cursor)) {
		require.NoError(t, err)
		require.Equal(t, convertedKey, event.Object.Key)
		break
	}

	c.requireSlotPhases(movedKey, protocol.SlotPhase_SLOT_RELEASED, protocol.SlotPhase_SLOT_OWNED)
	c.requireSlotPhases(movingKey, protocol.SlotPhase_SLOT_EXPORTING, protocol.SlotPhase_SLOT_IMPORTING)
	require.NoError(t, c.moveSlotOf(ctx, movingKey))
	c.requireSlotPhases(movingKey, protocol.SlotPhase_SLOT_RELEASED, protocol.SlotPhase_SLOT_OWNED)
	c.verifyObjects()
	c.completeMovedUpload()
}

func verifyRestoredCell(t *testing.T, path string) {
	c, directory := openCellsArchive(t, path)
	cluster := c.getCell(destinationCell)
	c.restoredClusterID = restoreCoordinator(
		t, cluster, c.admins[destinationCell].Client, getCellBackupPath(directory, destinationCell),
	)
	for _, node := range append(cluster.Volumes, cluster.Coordinators...) {
		node.Start()
	}
	_, err := reconcile.Run(t.Context(), c.NewReconcileConfig(sourceCell), reconcile.Options{})
	require.NoError(t, err)
	require.NoError(t, cluster.WaitUntilWritable(len(cluster.Volumes)))
	verifyAccessKeys(t, c.store)
	c.requireSlotPhases(movedKey, protocol.SlotPhase_SLOT_RELEASED, protocol.SlotPhase_SLOT_OWNED)
	c.verifyObjects()
	c.completeMovedUpload()
}

func verifyAccessKeys(t *testing.T, store *client.Client) {
	require.ErrorContains(t, store.ImportAccessKey(t.Context(), revokedAccessKey), "revoked")
	accessKeys, err := store.ListAccessKeys(t.Context())
	require.NoError(t, err)
	require.Len(t, accessKeys, 1)
	require.Equal(t, lockGrants, accessKeys[0].Grants)
}

func (c *runningCells) verifySettings() {
	t, ctx := c.t, c.t.Context()
	verifyAccessKeys(t, c.store)
	info, err := c.store.GetBucket(ctx, lockedBucket)
	require.NoError(t, err)
	require.Equal(t, client.BucketLock{IsEnabled: true, DefaultRetention: defaultRetention}, info.Lock)
	require.Equal(t, bucketTags, info.Tags)
	require.Equal(t, bucketEncryption, info.Encryption)
	require.Equal(t, publicAccessBlock, info.PublicAccessBlock)
	require.True(t, info.HasOwnershipControls)
	require.Equal(t, []client.NotificationRule{notificationRule}, info.Notifications)
	lifecycle, err := c.store.GetLifecycle(ctx, lockedBucket)
	require.NoError(t, err)
	require.Equal(t, []client.LifecycleRule{transitionRule}, lifecycle.Rules)
	for _, admin := range c.admins {
		targets, err := admin.ListTargets(ctx)
		require.NoError(t, err)
		require.Len(t, targets, 1)
		require.Equal(t, webhookTarget.Url, targets[0].Url)
	}
}

// storedVersion describes a version. One without hasExplicitLock has defaultRetention.
type storedVersion struct {
	key, content               string
	isStriped, hasExplicitLock bool
}

// verifyObjects reads every version, and checks every replica and fragment.
func (c *runningCells) verifyObjects() {
	t, ctx := c.t, c.t.Context()
	expected := []storedVersion{
		{movedKey, "after the move", false, false}, {movedKey, "noncurrent", false, true},
		{movingKey, "only in the journal", false, false}, {movingKey, "scanned", false, false},
	}
	for _, key := range []string{convertedKey, stripedKey, stripedUploadKey} {
		expected = append(expected, storedVersion{key, string(generateStripedContent(key)), true, true})
	}
	var actual []storedVersion
	for version, err := range c.store.ListAllVersions(ctx, lockedBucket, "") {
		require.NoError(t, err)
		actual = append(actual, c.readLockedVersion(version.Key, version.VersionID))
	}
	require.Equal(t, expected, actual)
	result, err := fsck.CheckCells(ctx, c.admins, fsck.Options{IsDeep: true, OnProgress: ignoreProgress})
	require.NoError(t, err)
	require.Empty(t, result.Problems)
}

func (c *runningCells) readLockedVersion(key string, id client.VersionID) storedVersion {
	t, ctx := c.t, c.t.Context()
	require.ErrorIs(t, c.store.Delete(ctx, lockedBucket, key, &client.DeleteOptions{VersionID: id}), client.ErrLocked)
	object, err := c.store.Get(ctx, lockedBucket, key, &client.GetOptions{VersionID: id})
	require.NoError(t, err)
	defer object.Close()
	content, err := io.ReadAll(object)
	require.NoError(t, err)
	expected := client.Retention{Mode: defaultRetention.Mode, Until: object.Modified.AddDate(defaultRetention.Years, 0, 0)}
	if object.Lock.HasLegalHold {
		expected = explicitLock.Retention
	}
	require.Equal(t, expected.Mode, object.Lock.Retention.Mode, key)
	require.WithinDuration(t, expected.Until, object.Lock.Retention.Until, 0, key)
	return storedVersion{key, string(content), object.IsStriped, object.Lock.HasLegalHold}
}

func (c *runningCells) requireSlotPhases(key string, sourcePhase, destinationPhase protocol.SlotPhase) {
	for number, expected := range []protocol.SlotPhase{sourcePhase, destinationPhase} {
		state, err := cell.GetMoveState(c.t.Context(), c.admins[number].Client)
		require.NoError(c.t, err)
		require.Equal(c.t, expected, state.SlotTable.FindRange(slot.Compute(lockedBucket, key)).GetPhase(), "cell %d", number)
	}
}

func (c *runningCells) completeMovedUpload() {
	t, ctx := c.t, c.t.Context()
	uploads, err := c.store.ListUploads(ctx, lockedBucket, nil)
	require.NoError(t, err)
	require.Len(t, uploads.Uploads, 1)
	parts, err := c.store.ListParts(ctx, uploads.Uploads[0].Upload, nil)
	require.NoError(t, err)
	info, err := c.store.CompleteUpload(ctx, uploads.Uploads[0].Upload, parts.Parts, nil)
	require.NoError(t, err)
	require.Equal(t, storedVersion{movedKey, "part", false, true}, c.readLockedVersion(movedKey, info.VersionID))
}
