package regressions

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/testutil/clustertest"
)

func TestCommitsResumeAfterWitnessesSwapAddressesWhileACoordinatorIsDown(t *testing.T) {
	runWithCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *fixture) {
		time.Sleep(10 * time.Second)
		_, followers := f.splitCoordinators()
		followers[0].Kill()
		swapped := f.cluster.Volumes[:2]
		killNodes(swapped)
		swapped[0].Address, swapped[1].Address = swapped[1].Address, swapped[0].Address
		// The leader renews its witnesses' registers before it learns of their new addresses.
		changeDials := func(change func(from, to string)) {
			for _, node := range swapped {
				for _, coordinator := range f.cluster.Coordinators {
					change(node.Name, coordinator.Name)
				}
			}
		}
		changeDials(f.cluster.Fabric.BlockDials)
		startNodes(swapped)
		time.Sleep(12 * time.Second)
		changeDials(f.cluster.Fabric.UnblockDials)
		time.Sleep(time.Minute)
		_, err := f.store.Put(t.Context(), bucket, "photo", strings.NewReader("photo"), nil)
		require.NoError(t, err)
	})
}
