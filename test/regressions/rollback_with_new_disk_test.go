package regressions

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/internal/testutil/knownbug"
)

// requireNewDiskDoesNotRuleOutRollback reverts the coordinators to snapshotDelay after a restore, which precedes the
// volumes' move, and then starts only a volume with an empty disk.
func requireNewDiskDoesNotRuleOutRollback(t *testing.T, snapshotDelay time.Duration, emptyCoordinatorCount int) {
	runWithRestorableCluster(t, clustertest.Config{}, func(t *testing.T, f *restoreFixture) {
		path, _ := f.createBackup()
		f.restoreCoordinators(path)
		time.Sleep(snapshotDelay)
		r := &rollback{fixture: f.fixture, disks: map[*clustertest.Node]*disktest.FS{}}
		for _, node := range f.cluster.Coordinators {
			r.disks[node] = node.FS.(*disktest.FS).Crash(nil)
		}
		for _, node := range f.cluster.Coordinators[len(f.cluster.Coordinators)-emptyCoordinatorCount:] {
			r.disks[node] = disktest.New()
		}
		f.moveVolumes(f.cluster.Volumes...)
		key := f.putKeys("new/", 1, rollbackKeyBytes)[0]
		time.Sleep(5 * time.Second)
		killNodes(f.cluster.Volumes)
		r.revertNodes()
		f.cluster.Volumes[0].FS = disktest.New()
		f.cluster.Volumes[0].Start()
		time.Sleep(10 * time.Second)

		for range 5 {
			_, err := f.readKey(key)
			require.ErrorIs(t, err, client.ErrUnavailable, "the old metadata was served")
		}
	})
}

func TestNewDiskDoesNotRuleOutRollbackToBeforeTheMove(t *testing.T) {
	requireNewDiskDoesNotRuleOutRollback(t, 10*time.Second, 0)
}

func TestEmptyCoordinatorDoesNotRuleOutRollbackToBeforeTheMove(t *testing.T) {
	knownbug.ExpectFailure(t, knownbug.Bug{
		Title: "Some rollbacks of all coordinators go unnoticed", Failure: "the old metadata was served", IsRace: true,
	})
	requireNewDiskDoesNotRuleOutRollback(t, 10*time.Second, 1)
}

func TestNewDiskDoesNotRuleOutRollbackToEmptyFollowers(t *testing.T) {
	knownbug.ExpectFailure(t, knownbug.Bug{
		Title: "Some rollbacks of all coordinators go unnoticed", Failure: "the old metadata was served", IsRace: true,
	})
	requireNewDiskDoesNotRuleOutRollback(t, 0, 0)
}
