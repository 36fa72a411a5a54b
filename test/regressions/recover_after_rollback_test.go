package regressions

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/admin/recovery"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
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
	config := clustertest.Config{VolumeCount: rollbackVolumeCount}
	runWithRestorableCluster(t, config, func(t *testing.T, f *restoreFixture) {
		r := f.prepareRollback()
		keys := f.putKeys("photo/", 100, 100)
		complete, reverted := f.splitCoordinators(f.getReport().Leader)
		time.Sleep(2 * time.Second)
		require.NoError(t, f.store.Delete(t.Context(), bucket, keys[0], nil))
		image := complete.FS.(*disktest.FS).Crash(nil)
		if isDeposed {
			complete.Kill()
			time.Sleep(5 * time.Second)
		}
		killNodes(reverted) // If the leader stopped first, they could elect another at once.
		for node := range r.disks {
			node.Kill()
		}
		complete.FS = image
		delete(r.disks, complete)
		r.startOnCopies()
		time.Sleep(10 * time.Second)
		for _, node := range reverted {
			node.Kill()
		}

		preview := f.newRecoveryConfig(reverted[0])
		preview.DataDirectory, preview.SkipsFence = "/preview", true
		plan, err := recovery.RecoverCoordinator(t.Context(), preview, reverted[0].DataDirectory)
		require.NoError(t, err)
		assert.True(t, plan.MayLoseWrites)
		assert.Contains(t, plan.FormatPreview(), "was rolled back")

		oldDirectory := f.keepOnlySurvivor(complete)
		recoveryConfig := f.newRecoveryConfig(complete)
		plan, err = recovery.RecoverCoordinator(t.Context(), recoveryConfig, oldDirectory)
		if isDeposed && err != nil {
			require.ErrorContains(t, err, "a later leader may have discarded")
			recoveryConfig.IsForced = true
			plan, err = recovery.RecoverCoordinator(t.Context(), recoveryConfig, oldDirectory)
		}
		require.NoError(t, err)
		assert.NotContains(t, plan.FormatPreview(), "was rolled back")
		f.startSuccessor(plan)
		f.moveVolumes(f.cluster.Volumes...)
		f.requireAbsent(keys[0])
	})
}
