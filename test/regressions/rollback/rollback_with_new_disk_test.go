package rollback

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

// requireNewDiskDoesNotRuleOutRollback reverts the coordinators to snapshotDelay after a restore, which precedes the
// volumes' move, and then runs only a volume with an empty disk for outageDuration.
func requireNewDiskDoesNotRuleOutRollback(
	t *testing.T, snapshotDelay, outageDuration time.Duration, emptyCoordinatorCount int,
) {
	harness.RunWithRestorableCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.RestoreFixture) {
		path, _ := f.CreateBackup()
		f.RestoreCoordinators(path)
		time.Sleep(snapshotDelay)
		r := &harness.Rollback{Fixture: f.Fixture, Disks: map[*clustertest.Node]*disktest.FS{}}
		for _, node := range f.Cluster.Coordinators {
			r.Disks[node] = node.FS.(*disktest.FS).Crash(nil)
		}
		for _, node := range f.Cluster.Coordinators[len(f.Cluster.Coordinators)-emptyCoordinatorCount:] {
			r.Disks[node] = disktest.New()
		}
		f.MoveVolumes(f.Cluster.Volumes...)
		key := f.PutKeys("new/", 1, harness.RollbackKeyBytes)[0]
		time.Sleep(5 * time.Second)
		harness.KillNodes(f.Cluster.Volumes)
		revertNodes(r)
		f.Cluster.Volumes[0].FS = disktest.New()
		f.Cluster.Volumes[0].Start()
		time.Sleep(outageDuration)

		// After the restart, the coordinators' stores list the new disk from the beginning.
		for range 2 {
			for range 5 {
				_, err := f.ReadKey(key)
				require.ErrorIs(t, err, client.ErrUnavailable, "the old metadata was served")
			}
			harness.KillNodes(f.Cluster.Coordinators)
			harness.StartNodes(f.Cluster.Coordinators)
			time.Sleep(10 * time.Second)
		}
	})
}

func TestNewDiskDoesNotRuleOutRollbackToBeforeTheMove(t *testing.T) {
	requireNewDiskDoesNotRuleOutRollback(t, 10*time.Second, 10*time.Second, 0)
}

func TestEmptyCoordinatorDoesNotRuleOutRollbackToBeforeTheMove(t *testing.T) {
	requireNewDiskDoesNotRuleOutRollback(t, 10*time.Second, 10*time.Second, 1)
}

func TestNewDiskDoesNotRuleOutRollbackToEmptyFollowers(t *testing.T) {
	requireNewDiskDoesNotRuleOutRollback(t, 0, 10*time.Second, 0)
}

// The outage exceeds the default lost timeout of 5 minutes.
func TestLostVolumesDoNotRuleOutRollbackToBeforeTheMove(t *testing.T) {
	requireNewDiskDoesNotRuleOutRollback(t, 10*time.Second, 6*time.Minute, 0)
}
