package secrets

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
	"github.com/zalvora/zalstore/internal/rpc"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/knownbug"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

// exhaustTerms uses a coordinator's secret to raise the term of every coordinator past protocol.MaxTerm.
func exhaustTerms(f *harness.Fixture) {
	status, err := f.Admin.GetLeaderStatus(f.T.Context())
	require.NoError(f.T, err)
	rpcClient := connectAs(f, rpc.RoleCoordinator)
	request := &consensuspb.ReportRequest{ClusterId: status.ClusterId, MinTerm: protocol.MaxTerm + 1}
	for range protocol.MaxTerm/protocol.MaxTermDistance + 1 {
		for _, address := range f.Cluster.CoordinatorAddresses {
			_ = getCallError(f.T, consensuspb.MethodReport, rpcClient.GetPeer(address), request)
		}
	}
	time.Sleep(20 * time.Second)
}

func TestRepeatedMessagesDoNotExhaustTheTerms(t *testing.T) {
	knownbug.ExpectFailure(t, knownbug.Bug{
		Title: "A coordinator's secret can exhaust the Raft terms", Failure: "keys are unreadable",
	})
	harness.RunWithCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.Fixture) {
		keys := f.PutKeys("photo/", 5, 1000)
		exhaustTerms(f)
		require.Zero(t, f.CountUnreadableKeys(keys), "keys are unreadable")
	})
}

func TestRestoreRecoversAClusterWhoseTermsAreExhausted(t *testing.T) {
	harness.RunWithRestorableCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.RestoreFixture) {
		keys := f.PutKeys("before/", 5, 1000)
		path, _ := f.CreateBackup()
		exhaustTerms(f.Fixture)
		f.RestoreCluster(path)
		require.Zero(t, f.CountUnreadableKeys(append(keys, f.PutKeys("after/", 5, 1000)...)))
	})
}
