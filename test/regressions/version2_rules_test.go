package regressions

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/health"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
)

// requireCounterexampleOnlyAtVersion1 runs scenario, which reports whether a property was violated, under the frozen
// rules of cluster version 1 and under those of version 2.
func requireCounterexampleOnlyAtVersion1(t *testing.T, config clustertest.Config, scenario func(*fixture) bool) {
	for _, version := range []protocol.ClusterVersion{protocol.ClusterVersion1, protocol.ClusterVersion2} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			config.InitialVersion = &version
			runWithCluster(t, config, func(t *testing.T, f *fixture) {
				require.Equal(t, version == protocol.ClusterVersion1, scenario(f), "whether the property was violated")
			})
		})
	}
}

func TestUploadIDRepeatsAfterRollbackOnlyAtVersion1(t *testing.T) {
	requireCounterexampleOnlyAtVersion1(t, clustertest.Config{VolumeCount: rollbackVolumeCount}, func(f *fixture) bool {
		createUploadID := func() string {
			upload, err := f.store.CreateUpload(f.t.Context(), bucket, "upload", nil)
			require.NoError(f.t, err)
			return upload.ID
		}
		r := f.prepareRollback()
		lostID := createUploadID()
		time.Sleep(5 * time.Second)
		r.revertNodes()
		time.Sleep(10 * time.Second)
		r.dismissAheadVolumes()
		time.Sleep(10 * time.Second)
		return createUploadID() == lostID
	})
}

func TestAddressSwapCancelsDrainOnlyAtVersion1(t *testing.T) {
	requireCounterexampleOnlyAtVersion1(t, clustertest.Config{CoordinatorCount: 1, VolumeCount: 5}, func(f *fixture) bool {
		report := f.swapAddressOfDrainingVolume()
		require.True(f.t, report.IsLive)
		return report.State != health.StateDrained
	})
}

// Each round of the race enables versioning 10 ms later, so that one falls between a check and the deletion.
func TestVersionedBucketIsDeletedAsUnversionedOnlyAtVersion1(t *testing.T) {
	requireCounterexampleOnlyAtVersion1(t, clustertest.Config{}, func(f *fixture) (isViolated bool) {
		const delayedHost = "delayed-client"
		deleter := f.connectClient(delayedHost, 0)
		for _, node := range f.cluster.Coordinators {
			f.cluster.Fabric.SetDelay(delayedHost, node.Name, 20*time.Millisecond)
		}
		for index := range 20 {
			name, changeErrors := fmt.Sprint("bucket-", index), make(chan error)
			require.NoError(f.t, f.store.CreateBucket(f.t.Context(), name))
			time.AfterFunc(time.Duration(5+10*index)*time.Millisecond, func() {
				changeErrors <- f.store.SetVersioning(f.t.Context(), name, client.VersioningEnabled)
			})
			deleteErr, changeErr := deleter.DeleteUnversionedBucket(f.t.Context(), name), <-changeErrors
			if deleteErr != nil {
				require.ErrorIs(f.t, deleteErr, client.ErrBucketVersioned)
			}
			isViolated = isViolated || deleteErr == nil && changeErr == nil
		}
		return isViolated
	})
}
