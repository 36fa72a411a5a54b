package regressions

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/internal/testutil/knownbug"
)

// requireRollbackOfWriteIsDetected takes a snapshot, calls write, and at once reverts to the snapshot.
func (r *rollback) requireRollbackOfWriteIsDetected(write func()) {
	for node := range r.disks {
		r.disks[node] = node.FS.(*disktest.FS).Crash(nil)
	}
	write()
	for node := range r.disks {
		r.cluster.Fabric.Isolate(node.Name)
	}
	r.revertNodes()
	r.cluster.Fabric.Heal()
	time.Sleep(time.Minute)
	require.NotEmpty(r.t, r.getReport().ListAheadVolumes(), "the rollback was not detected")
}

// requireShortRollbackErasesNothing puts keys, calls afterPuts, and reverts to a snapshot from before the puts.
func requireShortRollbackErasesNothing(t *testing.T, afterPuts func(*rollback)) {
	runWithCluster(t, clustertest.Config{VolumeCount: rollbackVolumeCount}, func(t *testing.T, f *fixture) {
		r := f.prepareRollback()
		f.putKeys("old/", 20, rollbackKeyBytes)
		initialBytes := r.countSurvivingBytes()
		r.waitForHeartbeat()
		r.requireRollbackOfWriteIsDetected(func() {
			f.putKeys("new/", 20, rollbackKeyBytes)
			afterPuts(r)
		})
		require.Greater(t, r.countSurvivingBytes(), initialBytes)
	})
}

// waitForHeartbeat returns just after a heartbeat of the survivors, which send theirs at the same times.
func (r *rollback) waitForHeartbeat() {
	id := r.getVolumeReport(r.survivors[0]).ID
	getSequence := func() uint64 {
		status, err := r.admin.GetLeaderStatus(r.t.Context())
		require.NoError(r.t, err)
		return status.Volumes[id-1].Heartbeat.Sequence
	}
	for initial := getSequence(); getSequence() == initial; {
		time.Sleep(10 * time.Millisecond)
	}
}

func TestRollbackBetweenTwoHeartbeatsErasesNothing(t *testing.T) {
	requireShortRollbackErasesNothing(t, func(*rollback) { time.Sleep(100 * time.Millisecond) })
}

func TestRollbackBeforeThePublicationErasesNothing(t *testing.T) {
	requireShortRollbackErasesNothing(t, func(*rollback) {})
}

func TestRollbackWithPowerLossOfSurvivorsErasesNothing(t *testing.T) {
	requireShortRollbackErasesNothing(t, (*rollback).crashSurvivors)
}

// crashSurvivors isolates the other nodes, and restarts each survivor without its unsynced data.
func (r *rollback) crashSurvivors() {
	for node := range r.disks {
		r.cluster.Fabric.Isolate(node.Name)
	}
	// Kill can wait for a stalled disk, so every disk is copied first.
	var crashedDisks []*disktest.FS
	for _, node := range r.survivors {
		crashedDisks = append(crashedDisks, node.FS.(*disktest.FS).Crash(nil))
	}
	for index, node := range r.survivors {
		node.Kill()
		node.FS = crashedDisks[index]
		node.Start()
	}
}

func TestRollbackOfLastDeleteIsDetected(t *testing.T) {
	for name, transfersLeadership := range map[string]bool{"same term": false, "new term": true} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, clustertest.Config{VolumeCount: rollbackVolumeCount}, func(t *testing.T, f *fixture) {
				r := f.prepareRollback()
				keys := f.putKeys("old/", 1, rollbackKeyBytes)
				_, followers := f.splitCoordinators()
				r.waitForHeartbeat()
				if transfersLeadership {
					require.NoError(t, f.admin.TransferLeadership(t.Context(), followers[0].Address))
				}
				r.requireRollbackOfWriteIsDetected(func() {
					require.NoError(t, f.store.Delete(t.Context(), bucket, keys[0], nil))
				})
			})
		})
	}
}

func TestRollbackOfLastDeleteAndItsMarkVolumesIsDetected(t *testing.T) {
	knownbug.ExpectFailure(t, knownbug.Bug{
		Title: "Some rollbacks of all coordinators go unnoticed", Failure: "the rollback was not detected", IsRace: true,
	})
	runWithCluster(t, clustertest.Config{VolumeCount: 6}, func(t *testing.T, f *fixture) {
		time.Sleep(time.Minute)
		keys := f.putKeys("old/", 1, rollbackKeyBytes)
		r := &rollback{fixture: f, disks: map[*clustertest.Node]*disktest.FS{}}
		for _, node := range f.cluster.Coordinators {
			r.disks[node] = nil
		}
		for index, volume := range f.getReport().Volumes {
			if node := f.findVolumeNode(volume.Name); index < protocol.ReplicaCount {
				r.disks[node] = nil
			} else {
				r.survivors = append(r.survivors, node)
			}
		}
		time.Sleep(time.Minute)
		r.waitForHeartbeat()
		r.requireRollbackOfWriteIsDetected(func() {
			require.NoError(t, f.store.Delete(t.Context(), bucket, keys[0], nil))
		})
	})
}
