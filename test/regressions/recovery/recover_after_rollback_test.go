package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/admin/recovery"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

func TestRecoveryDoesNotTrustTermsOfRollback(t *testing.T) {
	testRecoveryAfterRollback(t, false)
}

func TestForcedRecoveryFromDeposedLeaderDoesNotTrustTermsOfRollback(t *testing.T) {
	testRecoveryAfterRollback(t, true)
}

// If isDeposed, another coordinator leads between the survivor's crash and the rollback, so the survivor's last entry
// may lack proof.
func testRecoveryAfterRollback(t *testing.T, isDeposed bool) {
	config := clustertest.Config{VolumeCount: harness.RollbackVolumeCount}
	harness.RunWithRestorableCluster(t, config, func(t *testing.T, f *harness.RestoreFixture) {
		r := f.PrepareRollback()
		keys := f.PutKeys("photo/", 100, 100)
		complete, reverted := splitCoordinators(f, f.GetReport().Leader)
		time.Sleep(2 * time.Second)
		require.NoError(t, f.Store.Delete(t.Context(), harness.Bucket, keys[0], nil))
		image := complete.FS.(*disktest.FS).Crash(nil)
		if isDeposed {
			complete.Kill()
			time.Sleep(5 * time.Second)
		}
		harness.KillNodes(reverted) // If the leader stopped first, they could elect another at once.
		for node := range r.Disks {
			node.Kill()
		}
		complete.FS = image
		delete(r.Disks, complete)
		r.StartOnCopies()
		time.Sleep(10 * time.Second)
		for _, node := range reverted {
			node.Kill()
		}

		preview := f.NewRecoveryConfig(reverted[0])
		preview.DataDirectory, preview.SkipsFence = "/preview", true
		plan, err := recovery.RecoverCoordinator(t.Context(), preview, reverted[0].DataDirectory)
		require.NoError(t, err)
		assert.True(t, plan.MayLoseWrites)
		assert.Contains(t, plan.FormatPreview(), "was rolled back")

		oldDirectory := keepOnlySurvivor(f, complete)
		recoveryConfig := f.NewRecoveryConfig(complete)
		plan, err = recovery.RecoverCoordinator(t.Context(), recoveryConfig, oldDirectory)
		if isDeposed && err != nil {
			require.ErrorContains(t, err, "a later leader may have discarded")
			recoveryConfig.IsForced = true
			plan, err = recovery.RecoverCoordinator(t.Context(), recoveryConfig, oldDirectory)
		}
		require.NoError(t, err)
		assert.NotContains(t, plan.FormatPreview(), "was rolled back")
		f.StartSuccessor(plan)
		f.MoveVolumes(f.Cluster.Volumes...)
		requireAbsent(f, keys[0])
	})
}
