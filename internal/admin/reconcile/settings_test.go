package reconcile_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/reconcile"
	"github.com/zalvora/zalstore/internal/base/bucketlisting"
	"github.com/zalvora/zalstore/internal/metadata"
)

func (f *fixture) listBucketNames() (names []string) {
	buckets, err := f.store.ListBuckets(f.t.Context())
	require.NoError(f.t, err)
	for _, listed := range buckets {
		names = append(names, listed.Name)
	}
	return names
}

func TestRestoredHomeCellGetsTheLaterSettings(t *testing.T) {
	runWithCells(t, 2, func(t *testing.T, f *fixture) {
		ctx, grants := t.Context(), []client.Grant{{Bucket: bucket}}
		revoked, err := f.store.CreateAccessKey(ctx, "revoked", grants)
		require.NoError(t, err)
		for _, name := range []string{"deleted", "recreated"} {
			require.NoError(t, f.store.CreateBucket(ctx, name))
		}
		require.NoError(t, f.store.SetVersioning(ctx, "recreated", client.VersioningEnabled))
		var deleteVersions []func() error
		for index := range 300 {
			name, key := []string{"deleted", "recreated", "recreated"}[index%3], fmt.Sprint(index/3)
			info, err := f.store.Put(ctx, name, key, strings.NewReader(strings.Repeat("x", index/250)), nil)
			require.NoError(t, err)
			deleteVersions = append(deleteVersions, func() error {
				return f.store.Delete(ctx, name, key, &client.DeleteOptions{VersionID: info.VersionID})
			})
		}
		path := f.createBackup(0)

		for _, deleteVersion := range deleteVersions {
			require.NoError(t, deleteVersion())
		}
		require.NoError(t, f.store.DeleteBucket(ctx, "deleted"))
		require.NoError(t, f.store.DeleteBucket(ctx, "recreated"))
		require.NoError(t, f.store.CreateBucket(ctx, "recreated"))
		require.NoError(t, f.store.SetVersioning(ctx, bucket, client.VersioningEnabled))
		require.NoError(t, f.store.SetLifecycle(ctx, bucket, client.LifecycleRule{ID: "old", ExpireAfter: 24 * time.Hour}))
		require.NoError(t, f.store.RevokeAccessKey(ctx, revoked.ID))
		later, err := f.store.CreateAccessKey(ctx, "later", grants)
		require.NoError(t, err)

		f.restoreBackup(0, path)
		plan := f.reconcileCells()
		require.EqualValues(t, 1, plan.SettingsCell)
		require.Equal(t, []string{"deleted", "recreated"}, plan.Cells[0].DeletedBuckets)
		require.Equal(t, []string{bucket, "recreated"}, f.listBucketNames())
		versions, err := f.store.ListVersions(ctx, "recreated", nil)
		require.NoError(t, err)
		require.Empty(t, versions.Versions)
		described, err := f.store.GetBucket(ctx, bucket)
		require.NoError(t, err)
		require.Equal(t, client.VersioningEnabled, described.Versioning)
		lifecycle, err := f.store.GetLifecycle(ctx, bucket)
		require.NoError(t, err)
		require.True(t, len(lifecycle.Rules) == 1 && lifecycle.Suspended)
		keys, err := f.store.ListAccessKeys(ctx)
		require.NoError(t, err)
		require.Len(t, keys, 1)
		require.Equal(t, later.ID, keys[0].ID)

		var generations []uint32
		for number, member := range f.cells {
			status, err := member.GetLeaderStatus(ctx)
			require.NoError(t, err)
			generations = append(generations, status.Encryption.Generation)
			require.GreaterOrEqual(t, f.getReport(number).State.ResumeRevision, uint64(time.Now().Add(-time.Hour).UnixMilli()))
		}
		require.Greater(t, generations[0], uint32(1))
		require.Equal(t, generations[0], generations[1])
		f.putKeys("last")
		f.requireIntact()
	})
}

func TestConfigurationIsUnreadableUntilEveryCellHasIt(t *testing.T) {
	runWithCells(t, 3, func(t *testing.T, f *fixture) {
		isolatedName := f.cluster.Cells[2].Coordinators[0].Name
		f.setApplyHook(func(store *metadata.Store) {
			if store.GetCellState().Undelivered != nil {
				f.cluster.Fabric.Isolate(isolatedName)
			}
		})
		require.ErrorIs(t, f.store.SetVersioning(t.Context(), bucket, client.VersioningEnabled), client.ErrOutcomeUnknown)
		f.setApplyHook(nil)
		for number := range 2 {
			require.NotNil(t, f.getReport(number).State.Undelivered)
		}
		_, err := f.store.GetBucket(t.Context(), bucket)
		require.ErrorIs(t, err, client.ErrUnavailable)
		_, err = f.store.GetBucket(bucketlisting.WithUndelivered(bucketlisting.WithoutUsage(t.Context())), bucket)
		require.NoError(t, err)
		f.putKeys("during")

		f.cluster.Fabric.Reconnect(isolatedName)
		time.Sleep(15 * time.Second)
		for number := range 3 {
			require.Nil(t, f.getReport(number).State.Undelivered)
			require.Equal(t, f.getReport(0).State.SettingsRevision, f.getReport(number).State.SettingsRevision)
		}
		described, err := f.store.GetBucket(t.Context(), bucket)
		require.NoError(t, err)
		require.Equal(t, client.VersioningEnabled, described.Versioning)
	})
}

func TestBucketIsNeverDeletedWithAnAcknowledgedObject(t *testing.T) {
	runWithCells(t, 2, func(t *testing.T, f *fixture) {
		ctx, key := t.Context(), findKey("key", true)
		require.NoError(t, f.moveSlots(ctx, 0, 1))
		for _, host := range []string{"client", f.cluster.Cells[0].Coordinators[0].Name} {
			f.cluster.Fabric.SetDelay(host, f.cluster.Cells[1].Coordinators[0].Name, 2*time.Millisecond)
		}
		resultCounts := map[bool]int{}
		for delay := range 20 {
			var putErr, deleteErr error
			var group sync.WaitGroup
			group.Go(func() { deleteErr = f.store.DeleteBucket(ctx, bucket) })
			time.Sleep(time.Duration(delay) * time.Millisecond / 2)
			_, putErr = f.store.Put(ctx, bucket, key, strings.NewReader("photo"), nil)
			group.Wait()
			if resultCounts[deleteErr == nil]++; deleteErr == nil {
				require.ErrorIs(t, putErr, client.ErrNotFound)
				require.NoError(t, f.store.CreateBucket(ctx, bucket))
			} else {
				require.ErrorIs(t, deleteErr, client.ErrBucketNotEmpty)
				require.NoError(t, putErr)
				require.NoError(t, f.store.Delete(ctx, bucket, key, nil))
			}
		}
		require.Len(t, resultCounts, 2)
	})
}

func TestNextLeaderReopensABucket(t *testing.T) {
	runWithCells(t, 2, func(t *testing.T, f *fixture) {
		home := f.cluster.Cells[0].Coordinators[0]
		f.setApplyHook(func(store *metadata.Store) {
			if cells := store.GetCellState(); cells.Cell == 1 && cells.ClosedBucket != "" {
				f.cluster.Fabric.Isolate(home.Name)
			}
		})
		require.Error(t, f.store.DeleteBucket(t.Context(), bucket))
		f.setApplyHook(nil)
		home.Kill()
		f.cluster.Fabric.Heal()
		require.NoError(t, f.cluster.Cells[0].RestartNodes())
		time.Sleep(5 * time.Second)
		for number := range 2 {
			require.Empty(t, f.getReport(number).State.ClosedBucket)
		}
		f.putKeys("after")
	})
}

func TestOvertakenRunHasNoEffect(t *testing.T) {
	runWithCells(t, 2, func(t *testing.T, f *fixture) {
		f.putKeys("before")
		f.restoreBackup(1, f.createBackup(1))
		_, err := f.runReconcile(reconcile.Options{ConfirmPlan: func(*reconcile.Plan) error {
			f.reconcileCells()
			return nil
		}})
		require.ErrorContains(t, err, "repeat the command")
		for number := range 2 {
			require.NoError(t, f.getReport(number).State.CheckNotReconciling())
		}
		f.requireIntact()
	})
}

func TestInterruptedAdditionCanBeRepeated(t *testing.T) {
	t.Parallel()
	for name, isInterrupted := range map[string]func(*metadata.Store) bool{
		"joined": func(store *metadata.Store) bool { return store.GetCellState().IsSuspended },
		"fenced": func(store *metadata.Store) bool { return store.GetCellState().IsFenced },
		"copied": func(store *metadata.Store) bool { return store.GetCellState().Undelivered != nil },
		"listed": func(store *metadata.Store) bool { return store.GetCellState().HasSeveralCells() },
	} {
		t.Run(name, func(t *testing.T) {
			runWithSeparateCells(t, 2, func(t *testing.T, f *fixture) {
				f.setApplyHook(func(store *metadata.Store) {
					if isInterrupted(store) {
						f.cluster.Fabric.Isolate("operator")
					}
				})
				require.Error(t, f.cluster.AddCell(t, 1))
				f.setApplyHook(nil)
				f.putKeys("during")
				f.cluster.Fabric.Heal()
				require.NoError(t, f.cluster.AddCell(t, 1))
				f.connectClients()
				require.NoError(t, f.store.CreateBucket(t.Context(), "later"))
				require.NoError(t, f.moveSlots(t.Context(), 0, 1))
				f.requireIntact()
			})
		})
	}
}

func TestRepeatedRestoreFromALaterBackupKeepsItsBucketsAndVersions(t *testing.T) {
	runWithCells(t, 2, func(t *testing.T, f *fixture) {
		ctx := t.Context()
		require.NoError(t, f.moveSlots(ctx, 0, 1))
		require.NoError(t, f.store.CreateBucket(ctx, "deleted"))
		earlyPaths := []string{f.createBackup(0), f.createBackup(1)}
		require.NoError(t, f.store.SetVersioning(ctx, bucket, client.VersioningEnabled))
		keys := map[string]string{}
		for _, name := range []string{"later", "recreated", bucket} {
			if name != bucket {
				require.NoError(t, f.store.CreateBucket(ctx, name))
			}
			for index := 0; keys[name] == "" || !movedSlots.ContainsKey(name, keys[name]); index++ {
				keys[name] = fmt.Sprint(index)
			}
			for _, content := range []string{"first", "second"} {
				_, err := f.store.Put(ctx, name, keys[name], strings.NewReader(content), nil)
				require.NoError(t, err)
			}
		}
		laterPath := f.createBackup(1)

		for number, path := range earlyPaths {
			f.restoreBackup(number, path)
		}
		f.reconcileCells()
		require.NoError(t, f.store.CreateBucket(ctx, "recreated"))
		require.NoError(t, f.store.DeleteBucket(ctx, "deleted"))
		f.restoreBackup(1, laterPath)
		plan := f.reconcileCells()
		require.True(t, plan.Cells[1].HasDiverged)
		require.Equal(t, []string{"deleted"}, plan.Cells[1].DeletedBuckets)
		require.Equal(t, []string{"later", bucket, "recreated"}, f.listBucketNames())
		for name, expectedCount := range map[string]int{"later": 1, "recreated": 1, bucket: 2} {
			page, err := f.store.ListVersions(ctx, name, nil)
			require.NoError(t, err)
			require.Len(t, page.Versions, expectedCount, name)
		}
		described, err := f.store.GetBucket(ctx, bucket)
		require.NoError(t, err)
		require.Equal(t, client.VersioningEnabled, described.Versioning)
	})
}

func TestHomeCellShowsTheSuspendedRulesOfARolledBackCell(t *testing.T) {
	runWithCells(t, 2, func(t *testing.T, f *fixture) {
		ctx := t.Context()
		require.NoError(t, f.store.SetLifecycle(ctx, bucket, client.LifecycleRule{ID: "old", ExpireAfter: 24 * time.Hour}))
		f.rollBackWithOneVolumeAhead(1)
		require.EqualValues(t, 1, f.getReport(1).SuspendedLifecycleCount)

		require.NoError(t, f.store.UpdateLifecycle(ctx, bucket, func(lifecycle *client.Lifecycle) error {
			require.True(t, lifecycle.Suspended)
			lifecycle.Suspended = false
			return nil
		}))
		time.Sleep(3 * time.Second)
		for number := range 2 {
			require.Zero(t, f.getReport(number).SuspendedLifecycleCount)
		}
	})
}

// checkAdditionIsRepeated interrupts an addition once only the new cell has the list, calls intervene, and repeats it.
func checkAdditionIsRepeated(t *testing.T, intervene func(*fixture)) {
	runWithSeparateCells(t, 2, func(t *testing.T, f *fixture) {
		// The delay lets the new cell apply each step first.
		for _, node := range f.cluster.Cells[0].Coordinators {
			f.cluster.Fabric.SetDelay("operator", node.Name, 100*time.Millisecond)
		}
		f.setApplyHook(func(store *metadata.Store) {
			if store.GetCellState().HasSeveralCells() {
				f.cluster.Fabric.Isolate("operator")
			}
		})
		require.Error(t, f.cluster.AddCell(t, 1))
		f.setApplyHook(nil)
		for _, node := range f.cluster.Cells[0].Coordinators {
			f.cluster.Fabric.ResetConnections(node.Name)
		}
		f.putKeys("during")
		f.cluster.Fabric.Heal()
		intervene(f)
		require.NoError(t, f.cluster.AddCell(t, 1))
		f.connectClients()
		require.NoError(t, f.store.CreateBucket(t.Context(), "later"))
		require.NoError(t, f.moveSlots(t.Context(), 0, 1))
		f.requireIntact()
	})
}

func TestAdditionCanBeRepeatedAfterOnlyTheNewCellHasTheList(t *testing.T) {
	checkAdditionIsRepeated(t, func(*fixture) {})
}

func TestAdditionCanBeRepeatedAfterAReconciliationWithoutTheNewCell(t *testing.T) {
	checkAdditionIsRepeated(t, func(f *fixture) {
		_, err := reconcile.Run(f.t.Context(), f.cluster.NewReconcileConfig(0), reconcile.Options{})
		require.NoError(f.t, err)
		require.NoError(f.t, f.store.SetVersioning(f.t.Context(), bucket, client.VersioningEnabled))
	})
}

func (f *fixture) rollBackWithOneVolumeAhead(number int) {
	volumeDisks := f.cloneVolumeDisks(number)
	time.Sleep(10 * time.Millisecond)
	fs := f.cloneDisk(number)
	// Only one volume hears of the entries that are lost, so the cell keeps serving.
	for _, node := range f.cluster.Cells[number].Volumes[1:] {
		node.Kill()
	}
	require.NoError(f.t, f.cells[number].SetRepairRate(f.t.Context(), 1<<20))
	time.Sleep(time.Second)
	f.rollBackCell(number, fs, volumeDisks)
}
