package rollback

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/health"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

// requireNoViolation runs scenario, which reports whether a property was violated, at each version.
func requireNoViolation(
	t *testing.T, config clustertest.Config, scenario func(*harness.Fixture) bool,
) {
	for _, version := range harness.ServingVersions {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			config.InitialVersion = &version
			harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
				require.False(t, scenario(f), "the property was violated")
			})
		})
	}
}

func TestUploadIDDoesNotRepeatAfterRollback(t *testing.T) {
	config := clustertest.Config{VolumeCount: harness.RollbackVolumeCount}
	requireNoViolation(t, config, func(f *harness.Fixture) bool {
		createUploadID := func() string {
			upload, err := f.Store.CreateUpload(f.T.Context(), harness.Bucket, "upload", nil)
			require.NoError(f.T, err)
			return upload.ID
		}
		r := f.PrepareRollback()
		lostID := createUploadID()
		time.Sleep(5 * time.Second)
		revertNodes(r)
		time.Sleep(10 * time.Second)
		dismissAheadVolumes(r)
		time.Sleep(10 * time.Second)
		return createUploadID() == lostID
	})
}

func TestAddressSwapCancelsNoDrain(t *testing.T) {
	config := clustertest.Config{CoordinatorCount: 1, VolumeCount: 5}
	requireNoViolation(t, config, func(f *harness.Fixture) bool {
		report := f.SwapAddressOfDrainingVolume()
		require.True(f.T, report.IsLive)
		return report.State != health.StateDrained
	})
}

// Each round of the race enables versioning 10 ms later, so that one falls between a check and the deletion.
func TestVersionedBucketIsNotDeletedAsUnversioned(t *testing.T) {
	config := clustertest.Config{}
	requireNoViolation(t, config, func(f *harness.Fixture) (isViolated bool) {
		const delayedHost = "delayed-client"
		deleter := f.ConnectClient(delayedHost, 0)
		for _, node := range f.Cluster.Coordinators {
			f.Cluster.Fabric.SetDelay(delayedHost, node.Name, 20*time.Millisecond)
		}
		for index := range 20 {
			name, changeErrors := fmt.Sprint("bucket-", index), make(chan error)
			require.NoError(f.T, f.Store.CreateBucket(f.T.Context(), name))
			time.AfterFunc(time.Duration(5+10*index)*time.Millisecond, func() {
				changeErrors <- f.Store.SetVersioning(f.T.Context(), name, client.VersioningEnabled)
			})
			deleteErr, changeErr := deleter.DeleteUnversionedBucket(f.T.Context(), name), <-changeErrors
			if deleteErr != nil {
				require.ErrorIs(f.T, deleteErr, client.ErrBucketVersioned)
			}
			isViolated = isViolated || deleteErr == nil && changeErr == nil
		}
		return isViolated
	})
}
