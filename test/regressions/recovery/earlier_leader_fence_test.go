package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

// A leader of an earlier release sets neither keeps_fence nor expected_nonce.
func TestEnrollmentByLeaderOfEarlierReleaseKeepsFence(t *testing.T) {
	harness.RunWithRestorableCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *harness.RestoreFixture) {
		request := &consensuspb.EnrollWitnessRequest{ClusterId: f.GetRaftReport(f.Cluster.Coordinators[0]).Cluster.ClusterId}
		peer := f.Admin.RPC.GetPeer(f.Cluster.Volumes[0].Address)
		_, err := consensuspb.MethodEnrollWitness.Call(t.Context(), peer, request)
		require.NoError(t, err)
		restoreBesideIsolatedCoordinators(f)
		_, err = consensuspb.MethodEnrollWitness.Call(t.Context(), peer, request)
		require.ErrorContains(t, err, "the register belongs to cluster")
	})
}
