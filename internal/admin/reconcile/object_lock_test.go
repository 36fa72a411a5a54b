package reconcile_test

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/fsck"
	"github.com/zalvora/zalstore/internal/admin/retained"
	"github.com/zalvora/zalstore/internal/protocol"
)

func (f *fixture) enableLock(retention client.DefaultRetention) {
	require.NoError(f.t, f.store.SetVersioning(f.t.Context(), bucket, client.VersioningEnabled))
	require.NoError(f.t, f.store.SetBucketLock(f.t.Context(), bucket, retention))
}

func (f *fixture) putLocked(key, content string, lock client.ObjectLock) client.ObjectInfo {
	info, err := f.store.Put(f.t.Context(), bucket, key, strings.NewReader(content), &client.PutOptions{Lock: lock})
	require.NoError(f.t, err)
	return info
}

func (f *fixture) deleteWithBypass(info client.ObjectInfo) error {
	options := &client.DeleteOptions{VersionID: info.VersionID, BypassGovernance: true}
	return f.store.Delete(f.t.Context(), bucket, info.Key, options)
}

func (f *fixture) listLocks() map[string]client.ObjectLock {
	page, err := f.store.ListVersions(f.t.Context(), bucket, nil)
	require.NoError(f.t, err)
	locks := map[string]client.ObjectLock{}
	for _, version := range page.Versions {
		locks[version.Key+" "+string(version.VersionID)] = version.Lock
	}
	return locks
}

func newCompliance(duration time.Duration) client.Retention {
	return client.Retention{Mode: client.RetentionCompliance, Until: time.UnixMilli(time.Now().Add(duration).UnixMilli())}
}

func TestMovePreservesLocksAndAppliesNoDefault(t *testing.T) {
	runWithCells(t, 2, func(t *testing.T, f *fixture) {
		ctx, lock := t.Context(), client.ObjectLock{Retention: newCompliance(time.Hour), HasLegalHold: true}
		f.putKeys("unlocked")
		f.enableLock(client.DefaultRetention{Mode: client.RetentionCompliance, Days: 1})
		f.putKeys("default")
		empty, changed := f.putLocked(findKey("empty", true), "", lock), f.putLocked(findKey("changed", true), "x", lock)
		upload, err := f.store.CreateUpload(ctx, bucket, findKey("open", true), &client.UploadOptions{Lock: lock})
		require.NoError(t, err)
		part, err := f.store.PutPart(ctx, upload, 1, strings.NewReader("x"), nil)
		require.NoError(t, err)

		// Each extension changes only the lock of a version that the move may have copied already.
		moved := make(chan error, 1)
		go func() { moved <- f.moveSlots(ctx, 0, 1) }()
		var extended client.Retention
		for len(moved) == 0 {
			time.Sleep(20 * time.Millisecond)
			extended = newCompliance(2 * time.Hour)
			_, err := f.store.SetRetention(ctx, bucket, changed.Key, extended, nil)
			require.NoError(t, err)
		}
		require.NoError(t, <-moved)
		require.NoError(t, f.dropCopies(0))

		_, err = f.store.CompleteUpload(ctx, upload, []client.Part{part}, nil)
		require.NoError(t, err)
		locks := f.listLocks()
		require.Len(t, locks, 15)
		for name, actual := range locks {
			switch prefix, _, _ := strings.Cut(name, "-"); {
			case strings.HasPrefix(prefix, "unlocked"):
				require.Zero(t, actual, name)
			case strings.HasPrefix(prefix, "default"):
				require.WithinDuration(t, time.Now().Add(client.Day), actual.Retention.Until, time.Minute, name)
			case prefix == "changed":
				require.Equal(t, client.ObjectLock{Retention: extended, HasLegalHold: true}, actual)
			default:
				require.Equal(t, lock, actual, name)
			}
		}
		require.ErrorIs(t, f.deleteWithBypass(empty), client.ErrLocked)
	})
}

func TestRestoreSuspendsRemovalsInEveryCell(t *testing.T) {
	runWithCells(t, 2, func(t *testing.T, f *fixture) {
		ctx := t.Context()
		require.NoError(t, f.moveSlots(ctx, 0, 1))
		require.NoError(t, f.store.SetVersioning(ctx, bucket, client.VersioningEnabled))
		versions := []client.ObjectInfo{
			f.putLocked(findKey("a", false), "x", client.ObjectLock{}),
			f.putLocked(findKey("a", true), "x", client.ObjectLock{}),
		}
		path := f.createBackup(1) // It precedes both the setting and the hold.
		f.enableLock(client.DefaultRetention{})
		_, err := f.store.SetLegalHold(ctx, bucket, versions[1].Key, "", true)
		require.NoError(t, err)
		later := f.putLocked(findKey("later", true), "later", client.ObjectLock{HasLegalHold: true})

		f.restoreBackup(1, path)
		f.reconcileCells()
		require.NoError(t, f.store.SetBucketLock(ctx, bucket, client.DefaultRetention{}))
		rule := client.LifecycleRule{ID: "a", ExpireNoncurrentAfter: time.Second}
		require.NoError(t, f.store.SetLifecycle(ctx, bucket, rule))
		require.NoError(t, f.store.Delete(ctx, bucket, versions[1].Key, nil))
		time.Sleep(time.Minute)
		for number, version := range versions {
			require.ErrorContains(t, f.deleteWithBypass(version), "removals in bucket")
			status, err := f.cells[number].GetLeaderStatus(ctx)
			require.NoError(t, err)
			require.Equal(t, []string{bucket}, status.SuspendedRemovals)
		}

		var entries []retained.Entry
		_, err = f.getRestoredCell(1).Recover(ctx, nil, func(entry retained.Entry) error {
			entries = append(entries, entry)
			return json.Unmarshal([]byte(`{"lock":{"legal_hold":true}}`), &entries[len(entries)-1])
		})
		require.NoError(t, err)
		plan, err := retained.NewReinstatement(entries)
		require.NoError(t, err)
		_, err = f.getRestoredCell(1).Reinstate(ctx, plan, func(refusal error) { t.Error(refusal) })
		require.NoError(t, err)
		later, err = f.store.Head(ctx, bucket, later.Key)
		require.NoError(t, err)
		_, err = f.store.SetLegalHold(ctx, bucket, versions[1].Key, versions[1].VersionID, true)
		require.NoError(t, err)

		require.NoError(t, f.cells[0].ResumeRemovals(ctx, bucket))
		require.NoError(t, f.deleteWithBypass(versions[0]))
		require.ErrorContains(t, f.deleteWithBypass(versions[1]), "legal hold")
		require.ErrorContains(t, f.deleteWithBypass(later), "legal hold")
	})
}

func TestSuspensionOfOneCellSurvivesOtherSettings(t *testing.T) {
	runWithCells(t, 2, func(t *testing.T, f *fixture) {
		ctx := t.Context()
		require.NoError(t, f.moveSlots(ctx, 0, 1))
		require.NoError(t, f.dropCopies(0))
		f.enableLock(client.DefaultRetention{})
		version := f.putLocked(findKey("a", true), "", client.ObjectLock{})
		f.rollBackWithOneVolumeAhead(1)
		f.cluster.Cells[1].AddVolume() // The volume that is ahead takes no writes.
		time.Sleep(5 * time.Second)

		require.NoError(t, f.store.SetBucketCORS(ctx, bucket, []byte("rules")))
		described, err := f.store.GetBucket(ctx, bucket)
		require.NoError(t, err)
		require.True(t, described.Lock.IsSuspended)
		require.ErrorIs(t, f.deleteWithBypass(version), client.ErrLocked)
		require.ErrorContains(t, f.moveSlots(ctx, 1, 0), "suspended the removals")
		require.NoError(t, f.cells[0].ResumeRemovals(ctx, bucket))
		require.NoError(t, f.deleteWithBypass(version))
	})
}

func TestReconciliationNeverUnsetsObjectLock(t *testing.T) {
	runWithCells(t, 2, func(t *testing.T, f *fixture) {
		ctx := t.Context()
		require.NoError(t, f.moveSlots(ctx, 0, 1))
		version := f.putLocked(findKey("a", true), "x", client.ObjectLock{})
		earlyPaths := []string{f.createBackup(0), f.createBackup(1)}
		f.enableLock(client.DefaultRetention{})
		var err error
		version.VersionID, err = f.store.SetLegalHold(ctx, bucket, version.Key, "", true)
		require.NoError(t, err)
		latePath := f.createBackup(1)
		for number, path := range earlyPaths {
			f.restoreBackup(number, path)
		}
		f.reconcileCells()

		// Cell 0 has the higher settings revision, and a bucket without versioning, whose put would replace the version.
		f.restoreBackup(1, latePath)
		f.reconcileCells()
		require.NoError(t, f.cells[0].ResumeRemovals(ctx, bucket))
		require.NoError(t, f.store.Delete(ctx, bucket, version.Key, nil))
		require.ErrorContains(t, f.deleteWithBypass(version), "legal hold")
	})
}

func TestRestoredLocksDoNotResurrectADeletedBucket(t *testing.T) {
	runWithCells(t, 2, func(t *testing.T, f *fixture) {
		f.enableLock(client.DefaultRetention{Mode: client.RetentionGovernance, Days: 1})
		version := f.putLocked("a", "x", client.ObjectLock{})
		path := f.createBackup(0)
		require.NoError(t, f.deleteWithBypass(version))
		require.NoError(t, f.store.DeleteBucket(t.Context(), bucket))
		f.restoreBackup(0, path)
		f.reconcileCells()
		require.Empty(t, f.listBucketNames())
	})
}

func TestOnlyALostVersionIsDiscarded(t *testing.T) {
	runWithSeparateCells(t, 1, func(t *testing.T, f *fixture) {
		ctx, admin, cluster := t.Context(), f.cells[0].Client, f.cluster.Cells[0]
		f.enableLock(client.DefaultRetention{Mode: client.RetentionCompliance, Years: 1})
		f.putLocked("single", "content", client.ObjectLock{})
		f.uploadContent("multipart", []byte("content"))
		for _, key := range []string{"single", "multipart"} {
			report, err := fsck.InspectObject(ctx, admin, bucket, key)
			require.NoError(t, err)
			require.ErrorContains(t, fsck.DiscardLostVersion(ctx, admin, bucket, key, report.VersionID), "is readable")
			for _, replica := range report.Chunks[0].Replicas {
				id, err := protocol.ParseTransactionID(replica.Transaction)
				require.NoError(t, err)
				require.NoError(t, cluster.LoseReplicas(replica.Address, id))
			}
			require.NoError(t, fsck.DiscardLostVersion(ctx, admin, bucket, key, report.VersionID))
		}
		require.Empty(t, f.listLocks())
	})
}

// A backup has the former replicas of its stripes, which the version's later removal has freed too.
func TestLostVersionWithFormerReplicasIsDiscarded(t *testing.T) {
	runWithVolumes(t, 2, 8, func(t *testing.T, f *fixture) {
		ctx := t.Context()
		require.NoError(t, f.cluster.AddCell(t, 1))
		f.enableLock(client.DefaultRetention{Mode: client.RetentionGovernance, Years: 1})
		version := f.putLocked("photo", strings.Repeat("content", 100_000), client.ObjectLock{})
		require.NoError(t, f.cluster.Cells[0].SetTransitionRule(ctx, bucket))
		f.waitUntilStriped(0, version.Key)
		path := f.createBackup(0)
		require.NoError(t, f.deleteWithBypass(version))
		time.Sleep(5 * deletionGrace)

		f.restoreBackup(0, path)
		f.reconcileCells()
		require.NoError(t, fsck.DiscardLostVersion(ctx, f.cells[0].Client, bucket, version.Key, string(version.VersionID)))
		require.Empty(t, f.listLocks())
	})
}

func TestVersionWithAnIntactFormerReplicaIsNotDiscarded(t *testing.T) {
	runWithVolumes(t, 1, 8, func(t *testing.T, f *fixture) {
		ctx, admin, cluster := t.Context(), f.cells[0].Client, f.cluster.Cells[0]
		f.enableLock(client.DefaultRetention{Mode: client.RetentionCompliance, Years: 1})
		version := f.putLocked("photo", strings.Repeat("content", 100_000), client.ObjectLock{})
		require.NoError(t, cluster.SetTransitionRule(ctx, bucket))
		f.waitUntilStriped(0, version.Key)
		report, err := fsck.InspectObject(ctx, admin, bucket, version.Key)
		require.NoError(t, err)
		for _, fragment := range report.Chunks[0].Replicas {
			id, err := protocol.ParseTransactionID(fragment.Transaction)
			require.NoError(t, err)
			require.NoError(t, cluster.LoseReplicas(fragment.Address, id))
		}
		require.ErrorContains(t, fsck.DiscardLostVersion(ctx, admin, bucket, version.Key, report.VersionID), "is readable")
	})
}

func TestReinstatementReportsALockThatItHasNotSet(t *testing.T) {
	runWithCells(t, 2, func(t *testing.T, f *fixture) {
		ctx := t.Context()
		f.enableLock(client.DefaultRetention{})
		f.putLocked("same", "content", client.ObjectLock{})
		path := f.createBackup(0)
		f.putLocked("same", "content", client.ObjectLock{HasLegalHold: true})
		f.putLocked("new", "content", client.ObjectLock{HasLegalHold: true})
		f.restoreBackup(0, path)
		f.reconcileCells()
		entries := map[string]retained.Entry{}
		_, err := f.getRestoredCell(0).Recover(ctx, nil, func(entry retained.Entry) error {
			entries[entry.Key] = entry
			return nil
		})
		require.NoError(t, err)
		reinstate := func(key string, lock client.ObjectLock) (refusal error) {
			entry := entries[key]
			entry.Lock.ObjectLock = lock
			plan, err := retained.NewReinstatement([]retained.Entry{entry})
			require.NoError(t, err)
			_, err = f.getRestoredCell(0).Reinstate(ctx, plan, func(err error) { refusal = err })
			require.NoError(t, err)
			return refusal
		}
		hold := client.ObjectLock{HasLegalHold: true}

		require.ErrorContains(t, reinstate("same", client.ObjectLock{Retention: newCompliance(-time.Hour)}), "not the lock")
		for range 2 {
			require.NoError(t, reinstate("same", hold))
		}
		current, err := f.store.Head(ctx, bucket, "same")
		require.NoError(t, err)
		require.Equal(t, hold, current.Lock)

		require.NoError(t, reinstate("new", client.ObjectLock{}))
		require.ErrorContains(t, reinstate("new", hold), "not the lock")
	})
}

func TestConversionAndTagsKeepTheLock(t *testing.T) {
	runWithVolumes(t, 1, 8, func(t *testing.T, f *fixture) {
		ctx, lock := t.Context(), client.ObjectLock{Retention: newCompliance(time.Hour)}
		f.enableLock(client.DefaultRetention{})
		version := f.putLocked("photo", strings.Repeat("content", 100_000), lock)
		require.NoError(t, f.cluster.Cells[0].SetTransitionRule(ctx, bucket))
		f.waitUntilStriped(0, version.Key)
		require.NoError(t, f.store.SetTags(ctx, bucket, version.Key, map[string]string{"a": "b"}))
		page, err := f.store.List(ctx, bucket, nil)
		require.NoError(t, err)
		require.Equal(t, lock, page.Objects[0].Lock)
		require.ErrorIs(t, f.deleteWithBypass(version), client.ErrLocked)
	})
}
