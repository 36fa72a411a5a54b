package regressions

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/internal/testutil/knownbug"
)

// requireShortRollbackErasesNothing takes a snapshot, puts keys, and reverts to the snapshot after delay.
func requireShortRollbackErasesNothing(t *testing.T, delay time.Duration) {
	runWithCluster(t, clustertest.Config{VolumeCount: rollbackVolumeCount}, func(t *testing.T, f *fixture) {
		r := f.prepareRollback()
		f.putKeys("old/", 20, rollbackKeyBytes)
		initialBytes := r.countSurvivingBytes()
		r.waitForHeartbeat()
		for node := range r.disks {
			r.disks[node] = node.FS.(*disktest.FS).Crash(nil)
		}
		f.putKeys("new/", 20, rollbackKeyBytes)
		time.Sleep(delay)
		for node := range r.disks {
			f.cluster.Fabric.Isolate(node.Name)
		}
		r.revertNodes()
		f.cluster.Fabric.Heal()
		time.Sleep(time.Minute)
		require.NotEmpty(t, f.getReport().ListAheadVolumes(), "the rollback was not detected")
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
	requireShortRollbackErasesNothing(t, 100*time.Millisecond)
}

func TestRollbackBeforeThePublicationErasesNothing(t *testing.T) {
	knownbug.ExpectFailure(t, knownbug.Bug{
		Title: "Some rollbacks of all coordinators go unnoticed", Failure: "the rollback was not detected",
	})
	requireShortRollbackErasesNothing(t, 0)
}
