package regressions

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/base/monitor"
	"github.com/zalvora/zalstore/internal/consensus/consensuspb"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/knownbug"
)

// sharedSecretDialer makes every server appear to have proved only the first release's secret.
type sharedSecretDialer struct{ client.Dialer }

type sharedSecretConnection struct{ net.Conn }

func (sharedSecretConnection) GetPeerRole() rpc.Role { return rpc.RoleShared }

func (d sharedSecretDialer) Dial(ctx context.Context, address string) (net.Conn, error) {
	connection, err := d.Dialer.Dial(ctx, address)
	return sharedSecretConnection{connection}, err
}

func TestClientOfARaisedClusterRefusesAServerWithTheSharedSecret(t *testing.T) {
	knownbug.ExpectFailure(t, knownbug.Bug{
		Title: "Clients trust the first release's secret until it is retired", Failure: "An error is expected",
	})
	runWithCluster(t, clustertest.Config{}, func(t *testing.T, f *fixture) {
		store, err := client.New(client.Config{
			Coordinators: f.cluster.CoordinatorAddresses, Dialer: sharedSecretDialer{f.cluster.NewNetwork("other-client")},
		})
		require.NoError(t, err)
		defer store.Close()
		_, err = store.GetBucket(t.Context(), bucket)
		require.Error(t, err)
	})
}

func TestVolumeSecretDoesNotYieldTheMonitoringPassword(t *testing.T) {
	knownbug.ExpectFailure(t, knownbug.Bug{
		Title: "Every role's secret yields the monitoring password", Failure: "Should not be",
	})
	secret := rpc.GenerateSecret()
	volumeSecret, err := secret.DeriveForRole(rpc.RoleVolume)
	require.NoError(t, err)
	require.NotEqual(t, monitor.DerivePassword(secret), monitor.DerivePassword(volumeSecret))
}

// exhaustTerms uses a coordinator's secret to raise the term of every coordinator past protocol.MaxTerm.
func (f *fixture) exhaustTerms() {
	status, err := f.admin.GetLeaderStatus(f.t.Context())
	require.NoError(f.t, err)
	rpcClient := f.connectAs(rpc.RoleCoordinator)
	request := &consensuspb.ReportRequest{ClusterId: status.ClusterId, MinTerm: protocol.MaxTerm + 1}
	for range protocol.MaxTerm/protocol.MaxTermDistance + 1 {
		for _, address := range f.cluster.CoordinatorAddresses {
			_ = getCallError(f.t, consensuspb.MethodReport, rpcClient.GetPeer(address), request)
		}
	}
	time.Sleep(20 * time.Second)
}

func TestRepeatedMessagesDoNotExhaustTheTerms(t *testing.T) {
	knownbug.ExpectFailure(t, knownbug.Bug{
		Title: "A coordinator's secret can exhaust the Raft terms", Failure: "keys are unreadable",
	})
	runWithCluster(t, clustertest.Config{}, func(t *testing.T, f *fixture) {
		keys := f.putKeys("photo/", 5, 1000)
		f.exhaustTerms()
		require.Zero(t, f.countUnreadableKeys(keys), "keys are unreadable")
	})
}

func TestRestoreRecoversAClusterWhoseTermsAreExhausted(t *testing.T) {
	runWithRestorableCluster(t, clustertest.Config{}, func(t *testing.T, f *restoreFixture) {
		keys := f.putKeys("before/", 5, 1000)
		path, _ := f.createBackup()
		f.exhaustTerms()
		f.restoreCluster(path)
		require.Zero(t, f.countUnreadableKeys(append(keys, f.putKeys("after/", 5, 1000)...)))
	})
}
