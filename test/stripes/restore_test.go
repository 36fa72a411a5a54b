package stripes

import (
	"cmp"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/fsck"
	"github.com/zalvora/zalstore/internal/admin/retained"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

// putEveryKind stores objects that give 4 stripes.
func (f *fixture) putEveryKind(prefix string) {
	f.putObject(prefix+"photo", photoBytes)
	f.putObject(prefix+"video", protocol.MaxChunkBytes+photoBytes)
	f.putObject(prefix+"thumbnail", 1000)
	key := prefix + "multipart"
	f.contents[key] = harness.GenerateContent(len(f.contents), photoBytes)
	upload := f.CreateUpload(key)
	_, err := f.Store.CompleteUpload(f.T.Context(), upload, []client.Part{f.PutPart(upload, 1, f.contents[key])}, nil)
	require.NoError(f.T, err)
}

// recoverAndReinstate requires exactly one line for each of expectedKeys, and returns them to their bucket.
func (f *fixture) recoverAndReinstate(expectedKeys ...string) {
	entries, summary := f.RecoverWrites()
	require.NoError(f.T, summary.GetError(), "%+v", entries)
	list := slices.Concat(slices.Collect(maps.Values(entries))...)
	require.ElementsMatch(f.T, expectedKeys, slices.Collect(maps.Keys(entries)))
	require.Len(f.T, list, len(expectedKeys))
	_, repeated := f.RecoverWrites()
	require.Equal(f.T, []int{len(list), 0}, []int{repeated.RecoveredCount, repeated.CopiedCount})
	plan, err := retained.NewReinstatement(list)
	require.NoError(f.T, err)
	movedCount, err := f.GetRestoredCluster().Reinstate(f.T.Context(), plan, func(err error) { f.T.Error(err) })
	require.NoError(f.T, err)
	require.Equal(f.T, len(list), movedCount)
}

func (f *fixture) listRetained() *fsck.RetainedSummary {
	summary, err := fsck.ListRetained(f.T.Context(), f.Admin, harness.IgnoreProgress,
		func(fsck.RetainedReplica) error { return nil })
	require.NoError(f.T, err)
	return summary
}

func (f *fixture) releaseRetained() {
	require.NoError(f.T, fsck.ReleaseRetained(f.T.Context(), f.listRetained(), true, harness.IgnoreProgress))
	time.Sleep(10 * time.Second)
}

func TestLatestBackupServesEveryObjectInIt(t *testing.T) {
	runWithVolumes(t, 6, 6, func(t *testing.T, f *fixture) {
		f.putEveryKind("dropped/")
		f.convert(4)
		f.freeReplicas()
		f.putEveryKind("held/")
		f.waitForStripes(8)
		require.NoError(t, f.Store.SetLifecycle(t.Context(), harness.Bucket))
		f.putEveryKind("replicated/")
		path := f.freeReplicas()
		f.convert(12)
		time.Sleep(time.Minute)

		f.RestoreCluster(path)
		f.requireContents()
		f.recoverAndReinstate()
		f.releaseRetained()
		f.freeReplicas()
		f.requireIntact()
	})
}

func TestOlderBackupNeedsRecoveryFromFragments(t *testing.T) {
	runWithVolumes(t, 6, 6, func(t *testing.T, f *fixture) {
		f.putEveryKind("old/")
		path, _ := f.CreateBackup()
		f.putEveryKind("dropped/")
		f.convert(8)
		f.freeReplicas()
		f.putEveryKind("held/")
		f.waitForStripes(12)

		f.RestoreCluster(path)
		_, err := f.ReadKey("old/photo")
		require.ErrorIs(t, err, client.ErrUnreadable)
		require.Equal(t, 3, f.runFsck().RecoverableKeyCount)
		require.ErrorContains(t, f.listRetained().CheckRelease(true), "may be the only copies")
		f.recoverAndReinstate(slices.DeleteFunc(slices.Collect(maps.Keys(f.contents)), func(key string) bool {
			return key == "old/thumbnail"
		})...)
		f.releaseRetained()
		f.requireIntact()
		info := f.RequireObject(harness.Bucket, "old/photo", f.contents["old/photo"])
		require.Equal(t, harness.VideoHeaders, info.Headers)
	})
}

// moveFragments gives the first count fragments of key new names, each from a transaction of its own.
func (f *fixture) moveFragments(key string, count int) {
	for index := range count {
		f.emptyVolume(f.listFragmentNodes(key)[index])
	}
}

// emptyVolume drains node, and makes it writable again.
func (f *fixture) emptyVolume(node *clustertest.Node) {
	f.drainVolume(node)
	require.NoError(f.T, f.Admin.SetDraining(f.T.Context(), f.GetVolumeReport(node).ID, false))
	time.Sleep(deletionGrace + 5*time.Second)
}

func TestRecoveryJoinsFragmentsOfSeveralTransactions(t *testing.T) {
	for name, isStripeInBackup := range map[string]bool{"named and moved": true, "all unnamed": false} {
		t.Run(name, func(t *testing.T) {
			runWithVolumes(t, 6, 6, func(t *testing.T, f *fixture) {
				f.putPhotos(1)
				path, _ := f.CreateBackup()
				f.convert(1)
				if laterPath := f.freeReplicas(); isStripeInBackup {
					path = laterPath
				}
				f.moveFragments("photo-0", 3)
				// Neither the 2 old fragments nor the 2 remaining new ones suffice.
				lost := f.ListReplicas("photo-0")[0]
				require.NoError(t, f.Cluster.LoseReplicas(f.listFragmentNodes("photo-0")[0].Address, lost.TransactionId))
				f.RestoreCluster(path)
				f.recoverAndReinstate("photo-0")
				f.releaseRetained()
				f.requireIntact()
			})
		})
	}
}

func TestRecoveryReportsTooFewFragments(t *testing.T) {
	runWithVolumes(t, 6, 6, func(t *testing.T, f *fixture) {
		path, _ := f.CreateBackup()
		f.putPhotos(1)
		f.convert(1)
		f.freeReplicas()
		nodes := f.listFragmentNodes("photo-0")
		for index, fragment := range f.ListReplicas("photo-0")[:3] {
			require.NoError(t, f.Cluster.LoseReplicas(nodes[index].Address, fragment.TransactionId))
		}
		f.RestoreCluster(path)
		entries, summary := f.RecoverWrites()
		require.Len(t, entries["photo-0"], 1)
		require.Equal(t, retained.StateIncomplete, entries["photo-0"][0].State)
		require.Contains(t, entries["photo-0"][0].Detail, "2 of the 3")
		require.Zero(t, summary.RecoveredCount)
		require.Error(t, f.listRetained().CheckRelease(false))
	})
}

func TestReleaseIsRefusedUntilAStripeHasAllFragments(t *testing.T) {
	runWithVolumes(t, 6, 6, func(t *testing.T, f *fixture) {
		f.putPhotos(1)
		f.convert(1)
		path := f.freeReplicas()
		f.moveFragments("photo-0", 1)
		f.RestoreCoordinators(path)
		f.MoveVolumes(f.Cluster.Volumes...)
		f.waitForRepair()
		f.recoverAndReinstate()
		f.listFragmentNodes("photo-0")[4].Kill()
		time.Sleep(3 * time.Second)
		require.ErrorContains(t, f.listRetained().CheckRelease(true), "may be the missing copies of 1 key")
	})
}

func TestNoncurrentVersionIsRecoveredFromFragments(t *testing.T) {
	runWithVolumes(t, 6, 6, func(t *testing.T, f *fixture) {
		f.putObject("photo", photoBytes)
		nullContent := f.contents["photo"]
		require.NoError(t, f.Store.SetVersioning(t.Context(), harness.Bucket, client.VersioningEnabled))
		time.Sleep(time.Second)
		second, secondContent := f.putObject("photo", photoBytes), f.contents["photo"]
		f.putObject("photo", 1000)
		path, _ := f.CreateBackup()
		f.convert(2)
		f.freeReplicas()
		f.RestoreCluster(path)
		entries, summary := f.RecoverWrites()
		require.NoError(t, summary.GetError())
		require.Len(t, entries["photo"], 2)
		for _, entry := range entries["photo"] {
			expected := map[string][]byte{protocol.NullVersionID: nullContent, string(second.VersionID): secondContent}
			f.RequireObject(summary.Bucket, entry.RecoveredKey, expected[entry.NoncurrentVersionID])
		}
	})
}

func TestRecoveryOfUploadJoinsNamedAndMovedFragments(t *testing.T) {
	runWithVolumes(t, 12, 12, func(t *testing.T, f *fixture) {
		const key = "multipart"
		f.contents[key] = harness.GenerateContent(1, photoBytes)
		upload := f.CreateUpload(key)
		_, err := f.Store.CompleteUpload(t.Context(), upload, []client.Part{f.PutPart(upload, 1, f.contents[key])}, nil)
		require.NoError(t, err)
		f.convert(1)
		path := f.freeReplicas()
		// The fullest volumes also hold the completion record. Neither the 4 moved fragments nor the 7 others suffice.
		nodes := f.listFragmentNodes(key)
		slices.SortFunc(nodes, func(left, right *clustertest.Node) int {
			return cmp.Compare(f.GetVolumeReport(right).ReplicaCount, f.GetVolumeReport(left).ReplicaCount)
		})
		for _, node := range nodes[:4] {
			f.emptyVolume(node)
		}
		f.RestoreCluster(path)
		f.recoverAndReinstate(key)
		f.releaseRetained()
		f.requireIntact()
	})
}

func TestBackupKeepsFormerReplicasOfAStripeWithMissingFragments(t *testing.T) {
	runWithVolumes(t, 6, 6, func(t *testing.T, f *fixture) {
		f.putPhotos(1)
		f.convert(1)
		nodes := f.listFragmentNodes("photo-0")[:1]
		harness.KillNodes(nodes)
		time.Sleep(5 * time.Second)
		f.CreateBackup()
		time.Sleep(time.Minute)
		status := f.getStatus().Stripes
		require.EqualValues(t, 1, status.Counts.FormerChunkCount)
		require.True(t, status.AwaitsBackup)

		f.StartVolumes(nodes)
		time.Sleep(5 * time.Second)
		f.freeReplicas()
	}, disableRepair)
}
