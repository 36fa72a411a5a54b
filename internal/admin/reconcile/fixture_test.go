package reconcile_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/backup"
	"github.com/zalvora/zalstore/internal/admin/cell"
	"github.com/zalvora/zalstore/internal/admin/celldrop"
	"github.com/zalvora/zalstore/internal/admin/fsck"
	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/internal/admin/reconcile"
	"github.com/zalvora/zalstore/internal/admin/recovery"
	"github.com/zalvora/zalstore/internal/admin/retained"
	"github.com/zalvora/zalstore/internal/coordinator"
	"github.com/zalvora/zalstore/internal/metadata"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/slot"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/internal/volume"
)

const (
	bucket        = "photos"
	deletionGrace = 2 * time.Second
	// backupInterval exceeds the time for which a coordinator refuses a further backup.
	backupInterval = 6 * time.Second
)

// movedSlots are the slots that the tests move from cell 0 to cell 1.
var movedSlots = slot.DivideEqually(1, 2)

func ignoreProgress(string) {}

// fixture is a cluster of cells with one coordinator each, in which cell 0 owns every slot.
type fixture struct {
	t       *testing.T
	cluster *clustertest.Cells
	store   *client.Client
	cells   operator.CellList
	backups backup.Directory
	// expected holds the content of every key that has been acknowledged.
	expected map[string][]byte
	// configuredClusterID is that of the coordinators that start from now on.
	configuredClusterID protocol.ClusterID

	mutex sync.Mutex
	// clusterIDs holds the cluster to which the volumes of a cell move, by the address of its coordinator.
	clusterIDs map[string]protocol.ClusterID
	// onApply, unless nil, is called after each change of a cell's metadata.
	onApply func(*metadata.Store)
}

func runWithSeparateCells(t *testing.T, cellCount int, test func(*testing.T, *fixture)) {
	runWithVolumes(t, cellCount, 3, test)
}

// runWithVolumes starts separate cells with volumeCount volumes each.
func runWithVolumes(t *testing.T, cellCount, volumeCount int, test func(*testing.T, *fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{
			t: t, expected: map[string][]byte{}, clusterIDs: map[string]protocol.ClusterID{},
			backups: backup.Directory{Path: t.TempDir()},
		}
		f.cluster = clustertest.StartSeparateCells(t, cellCount, clustertest.Config{
			CoordinatorCount: 1, VolumeCount: volumeCount, ConfigureCoordinator: f.configureCoordinator,
			ConfigureVolume: func(config *volume.Config) {
				f.mutex.Lock()
				defer f.mutex.Unlock()
				config.MoveToClusterID = f.clusterIDs[config.Coordinators[0]]
			},
		})
		f.connectClients()
		require.NoError(t, f.store.CreateBucket(t.Context(), bucket))
		test(t, f)
	})
}

func runWithCells(t *testing.T, cellCount int, test func(*testing.T, *fixture)) {
	runWithSeparateCells(t, cellCount, func(t *testing.T, f *fixture) {
		for number := 1; number < cellCount; number++ {
			require.NoError(t, f.cluster.AddCell(t, number))
		}
		f.connectClients()
		test(t, f)
	})
}

func (f *fixture) configureCoordinator(config *coordinator.Config) {
	config.DeletionGrace, config.ConfiguredClusterID = deletionGrace, f.configuredClusterID
	config.InspectStore = func(store *metadata.Store) {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		if f.onApply != nil {
			f.onApply(store)
		}
	}
}

func (f *fixture) setApplyHook(onApply func(*metadata.Store)) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.onApply = onApply
}

// connectClients replaces the store and the operator's clients.
func (f *fixture) connectClients() {
	f.store, f.cells = f.connectStore(0), nil
	for number, cluster := range f.cluster.Cells {
		admin := cluster.NewOperator()
		f.t.Cleanup(admin.Close)
		f.cells = append(f.cells, operator.Cell{Number: uint32(number), Client: admin})
	}
}

func (f *fixture) connectStore(number int) *client.Client {
	store, err := client.New(client.Config{
		Coordinators: f.cluster.Cells[number].CoordinatorAddresses, Dialer: f.cluster.NewNetwork("client"),
		CacheBytes: client.CacheDisabled,
	})
	require.NoError(f.t, err)
	f.t.Cleanup(func() { require.NoError(f.t, store.Close()) })
	return store
}

// putKeys writes keys with prefix in moved and in other slots. One of each is a multipart upload.
func (f *fixture) putKeys(prefix string) {
	for _, isMoved := range []bool{false, true} {
		for index := range 3 {
			key := findKey(fmt.Sprint(prefix, index), isMoved)
			content := []byte(strings.Repeat(key, 20))
			if index == 0 {
				f.uploadContent(key, content)
			} else {
				_, err := f.store.Put(f.t.Context(), bucket, key, bytes.NewReader(content), nil)
				require.NoError(f.t, err)
			}
			f.expected[key] = content
		}
	}
}

func findKey(prefix string, isMoved bool) string {
	for index := 0; ; index++ {
		if key := fmt.Sprint(prefix, "-", index); movedSlots.ContainsKey(bucket, key) == isMoved {
			return key
		}
	}
}

func (f *fixture) uploadContent(key string, content []byte) {
	upload, err := f.store.CreateUpload(f.t.Context(), bucket, key, nil)
	require.NoError(f.t, err)
	part, err := f.store.PutPart(f.t.Context(), upload, 1, bytes.NewReader(content), nil)
	require.NoError(f.t, err)
	_, err = f.store.CompleteUpload(f.t.Context(), upload, []client.Part{part}, nil)
	require.NoError(f.t, err)
}

// readKeys returns the content of every key of the bucket.
func (f *fixture) readKeys() map[string][]byte {
	contents := map[string][]byte{}
	for info, err := range f.store.ListAll(f.t.Context(), bucket, "") {
		require.NoError(f.t, err)
		object, err := f.store.Get(f.t.Context(), bucket, info.Key, nil)
		require.NoError(f.t, err, info.Key)
		contents[info.Key], err = io.ReadAll(object)
		require.NoError(f.t, errors.Join(err, object.Close()), info.Key)
	}
	return contents
}

func (f *fixture) moveSlots(ctx context.Context, source, destination int) error {
	return cell.Move(ctx, f.cells[source].Client, f.cells[destination].Client, movedSlots, cell.MoveOptions{})
}

func (f *fixture) getReport(number int) *protocol.CellReport {
	report, err := f.cells[number].GetCellReport(f.t.Context())
	require.NoError(f.t, err)
	return report
}

// getMovedPhase returns the phase of the first of movedSlots in table.
func getMovedPhase(table *protocol.SlotTable) protocol.SlotPhase {
	return table.FindRange(slot.Count / 2).GetPhase()
}

func (f *fixture) createBackup(number int) string {
	time.Sleep(backupInterval)
	summary, err := backup.CreateInDirectory(f.t.Context(), f.cells[number].Client, uint32(number), f.backups,
		ignoreProgress)
	require.NoError(f.t, err)
	return summary.Path
}

func (f *fixture) cloneDisk(number int) *disktest.FS {
	return f.cluster.Cells[number].Coordinators[0].FS.(*disktest.FS).Clone()
}

// newRecoveryConfig stops the coordinator of a cell, and gives it the disk fs.
func (f *fixture) newRecoveryConfig(number int, fs *disktest.FS) recovery.Config {
	node := f.cluster.Cells[number].Coordinators[0]
	node.Kill()
	node.FS = fs
	return recovery.Config{
		FS: fs, DataDirectory: node.DataDirectory, Coordinators: []string{node.Address}, Address: node.Address,
		Client: f.cells[number].RPC, ConfirmPlan: func(*recovery.Plan) error { return nil }, OnProgress: ignoreProgress,
	}
}

func (f *fixture) restoreBackup(number int, path string) {
	plan, err := recovery.RestoreBackup(f.t.Context(), f.newRecoveryConfig(number, disktest.New()), path)
	require.NoError(f.t, err)
	f.startSuccessor(number, plan)
}

// recoverDisk replaces a cell's metadata with that of a result of cloneDisk.
func (f *fixture) recoverDisk(number int, fs *disktest.FS) {
	config := f.newRecoveryConfig(number, fs)
	config.IsForced = true
	require.NoError(f.t, fs.Rename(config.DataDirectory, "/old"))
	plan, err := recovery.RecoverCoordinator(f.t.Context(), config, "/old")
	require.NoError(f.t, err)
	f.startSuccessor(number, plan)
}

// selectSuccessor makes the volumes of a cell move to the cluster of plan when they start.
func (f *fixture) selectSuccessor(number int, plan *recovery.Plan) {
	clusterID, err := protocol.ParseClusterID(plan.ClusterID)
	require.NoError(f.t, err)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.clusterIDs[f.cluster.Cells[number].CoordinatorAddresses[0]] = clusterID
}

func (f *fixture) startSuccessor(number int, plan *recovery.Plan) {
	require.Equal(f.t, new(uint32(number)), plan.SuspendedCell)
	cluster := f.cluster.Cells[number]
	f.selectSuccessor(number, plan)
	cluster.KillNodes()
	require.NoError(f.t, cluster.RestartNodes())
	f.connectClients()
}

func (f *fixture) runReconcile(options reconcile.Options) (*reconcile.Plan, error) {
	numbers := make([]int, len(f.cells))
	for number := range numbers {
		numbers[number] = number
	}
	return reconcile.Run(f.t.Context(), f.cluster.NewReconcileConfig(numbers...), options)
}

// reconcileCells also requires that every slot then has one owner.
func (f *fixture) reconcileCells() *reconcile.Plan {
	plan, err := f.runReconcile(reconcile.Options{})
	require.NoError(f.t, err)
	var owned slot.Set
	for number := range f.cells {
		report := f.getReport(number)
		readable := report.SlotTable.SelectSlots(protocol.SlotPhase.IsReadable)
		require.NoError(f.t, report.State.CheckNotReconciling())
		require.True(f.t, owned.Intersect(readable).IsEmpty(), "cell %d shares slots", number)
		owned = owned.Union(readable)
	}
	require.Equal(f.t, slot.Count, owned.Len())
	return plan
}

func (f *fixture) getRestoredCell(number int) retained.Cluster {
	return retained.Cluster{Admin: f.cells[number].Client, Cells: f.cells, Store: f.store, OnProgress: ignoreProgress}
}

// reinstateWrites recovers the retained writes of a cell, and returns the keys that it has reinstated.
func (f *fixture) reinstateWrites(number int) (keys []string) {
	var entries []retained.Entry
	summary, err := f.getRestoredCell(number).Recover(f.t.Context(), nil, func(entry retained.Entry) error {
		if entry.Bucket == bucket {
			entries, keys = append(entries, entry), append(keys, entry.Key)
		}
		return nil
	})
	require.NoError(f.t, err)
	require.NoError(f.t, summary.GetError(), entries)
	plan, err := retained.NewReinstatement(entries)
	require.NoError(f.t, err)
	_, err = f.getRestoredCell(number).Reinstate(f.t.Context(), plan, func(refusal error) { f.t.Error(refusal) })
	require.NoError(f.t, err)
	return keys
}

func (f *fixture) dropCopies(number int) error {
	time.Sleep(backupInterval)
	options := celldrop.Options{Backups: f.backups, OnProgress: ignoreProgress}
	if _, err := celldrop.DropCopies(f.t.Context(), f.cells, f.cells[number], options); err != nil {
		return err
	}
	err := celldrop.WaitUntilDropped(f.t.Context(), f.cells[number], ignoreProgress)
	time.Sleep(5 * deletionGrace)
	return err
}

func (f *fixture) releaseRetained(number int) error {
	preview, err := f.getRestoredCell(number).PreviewRelease(f.t.Context())
	require.NoError(f.t, err)
	return fsck.ReleaseRetained(f.t.Context(), preview, false, ignoreProgress)
}

// requireIntact checks the content of every key, and every replica.
func (f *fixture) requireIntact() {
	f.t.Helper()
	require.Equal(f.t, f.expected, f.readKeys())
	result, err := fsck.CheckCells(f.t.Context(), f.cells, fsck.Options{IsDeep: true, OnProgress: ignoreProgress})
	require.NoError(f.t, err)
	require.NoError(f.t, result.GetError(), result.Problems)
}

// requireCurrentOrUnavailable requires that Head of key through store returns expectedETag or ErrUnavailable.
func (f *fixture) requireCurrentOrUnavailable(store *client.Client, key, expectedETag string) {
	f.t.Helper()
	info, err := store.Head(f.t.Context(), bucket, key)
	if err != nil {
		require.NotErrorIs(f.t, err, client.ErrNotFound, "Head reported an acknowledged key as absent")
		require.ErrorIs(f.t, err, client.ErrUnavailable)
		return
	}
	require.Equal(f.t, expectedETag, info.ETag, "Head returned the ETag of an overwritten version")
}

// overwriteKey writes new content to key, and returns its ETag.
func (f *fixture) overwriteKey(key string) string {
	info, err := f.store.Put(f.t.Context(), bucket, key, strings.NewReader("new content"), nil)
	require.NoError(f.t, err)
	return info.ETag
}
