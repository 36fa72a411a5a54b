package rollback

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/internal/testutil/knownbug"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

// requireRollbackOfWriteIsDetected takes a snapshot, calls write, and at once reverts to the snapshot.
func requireRollbackOfWriteIsDetected(r *harness.Rollback, write func()) {
	for node := range r.Disks {
		r.Disks[node] = node.FS.(*disktest.FS).Crash(nil)
	}
	write()
	for node := range r.Disks {
		r.Cluster.Fabric.Isolate(node.Name)
	}
	revertNodes(r)
	r.Cluster.Fabric.Heal()
	time.Sleep(time.Minute)
	require.NotEmpty(r.T, r.GetReport().ListAheadVolumes(), "the rollback was not detected")
}

// requireShortRollbackErasesNothing puts keys, calls afterPuts, and reverts to a snapshot from before the puts.
func requireShortRollbackErasesNothing(t *testing.T, afterPuts func(*harness.Rollback)) {
	config := clustertest.Config{VolumeCount: harness.RollbackVolumeCount}
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		r := f.PrepareRollback()
		f.PutKeys("old/", 20, harness.RollbackKeyBytes)
		initialBytes := countSurvivingBytes(r)
		waitForHeartbeat(r)
		requireRollbackOfWriteIsDetected(r, func() {
			f.PutKeys("new/", 20, harness.RollbackKeyBytes)
			afterPuts(r)
		})
		require.Greater(t, countSurvivingBytes(r), initialBytes)
	})
}

// waitForHeartbeat returns just after a heartbeat of the survivors, which send theirs at the same times.
func waitForHeartbeat(r *harness.Rollback) {
	id := r.GetVolumeReport(r.Survivors[0]).ID
	getSequence := func() uint64 {
		status, err := r.Admin.GetLeaderStatus(r.T.Context())
		require.NoError(r.T, err)
		return status.Volumes[id-1].Heartbeat.Sequence
	}
	for initial := getSequence(); getSequence() == initial; {
		time.Sleep(10 * time.Millisecond)
	}
}

func TestRollbackBetweenTwoHeartbeatsErasesNothing(t *testing.T) {
	requireShortRollbackErasesNothing(t, func(*harness.Rollback) { time.Sleep(100 * time.Millisecond) })
}

func TestRollbackBeforeThePublicationErasesNothing(t *testing.T) {
	requireShortRollbackErasesNothing(t, func(*harness.Rollback) {})
}

func TestRollbackWithPowerLossOfSurvivorsErasesNothing(t *testing.T) {
	requireShortRollbackErasesNothing(t, (*harness.Rollback).CrashSurvivors)
}

func TestRollbackOfLastDeleteIsDetected(t *testing.T) {
	for name, transfersLeadership := range map[string]bool{"same term": false, "new term": true} {
		t.Run(name, func(t *testing.T) {
			config := clustertest.Config{VolumeCount: harness.RollbackVolumeCount}
			harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
				r := f.PrepareRollback()
				keys := f.PutKeys("old/", 1, harness.RollbackKeyBytes)
				_, followers := f.SplitCoordinators()
				waitForHeartbeat(r)
				if transfersLeadership {
					require.NoError(t, f.Admin.TransferLeadership(t.Context(), followers[0].Address))
				}
				requireRollbackOfWriteIsDetected(r, func() {
					require.NoError(t, f.Store.Delete(t.Context(), harness.Bucket, keys[0], nil))
				})
			})
		})
	}
}

func TestRollbackOfLastDeleteAndItsMarkVolumesIsDetected(t *testing.T) {
	knownbug.ExpectFailure(t, knownbug.Bug{
		Title: "Some rollbacks of all coordinators go unnoticed", Failure: "the rollback was not detected", IsRace: true,
	})
	harness.RunWithCluster(t, clustertest.Config{VolumeCount: 6}, func(t *testing.T, f *harness.Fixture) {
		time.Sleep(time.Minute)
		keys := f.PutKeys("old/", 1, harness.RollbackKeyBytes)
		r := &harness.Rollback{Fixture: f, Disks: map[*clustertest.Node]*disktest.FS{}}
		for _, node := range f.Cluster.Coordinators {
			r.Disks[node] = nil
		}
		for index, volume := range f.GetReport().Volumes {
			if node := f.FindVolumeNode(volume.Name); index < protocol.ReplicaCount {
				r.Disks[node] = nil
			} else {
				r.Survivors = append(r.Survivors, node)
			}
		}
		time.Sleep(time.Minute)
		waitForHeartbeat(r)
		requireRollbackOfWriteIsDetected(r, func() {
			require.NoError(t, f.Store.Delete(t.Context(), harness.Bucket, keys[0], nil))
		})
	})
}
