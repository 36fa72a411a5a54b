package regressions

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/consensus/consensuspb"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
)

// A leader of an earlier release sets neither keeps_fence nor expected_nonce.
func TestEnrollmentByLeaderOfEarlierReleaseKeepsFence(t *testing.T) {
	runWithRestorableCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *restoreFixture) {
		request := &consensuspb.EnrollWitnessRequest{ClusterId: f.getRaftReport(f.cluster.Coordinators[0]).Cluster.ClusterId}
		peer := f.admin.RPC.GetPeer(f.cluster.Volumes[0].Address)
		_, err := consensuspb.MethodEnrollWitness.Call(t.Context(), peer, request)
		require.NoError(t, err)
		f.restoreBesideIsolatedCoordinators()
		_, err = consensuspb.MethodEnrollWitness.Call(t.Context(), peer, request)
		require.ErrorContains(t, err, "the register belongs to cluster")
	})
}
