package secrets

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
	"github.com/zalvora/zalstore/internal/rpc"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/knownbug"
	"github.com/zalvora/zalstore/test/regressions/harness"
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
	harness.RunWithCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.Fixture) {
		store, err := client.New(client.Config{
			Coordinators: f.Cluster.CoordinatorAddresses, Dialer: sharedSecretDialer{f.Cluster.NewNetwork("other-client")},
		})
		require.NoError(t, err)
		defer store.Close()
		_, err = store.GetBucket(t.Context(), harness.Bucket)
		require.Error(t, err)
	})
}

func TestNewClientRefusesAServerWithTheSharedSecretThatClaimsVersion0(t *testing.T) {
	const failure = "the client sent a lookup to the holder of the shared secret"
	knownbug.ExpectFailure(t, knownbug.Bug{
		Title: "A starting client trusts the first release's secret until it is retired", Failure: failure,
	})
	harness.RunWithCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.Fixture) {
		const address = "impostor:1"
		peer := connectAs(f, rpc.RoleClient).GetPeer(f.Cluster.CoordinatorAddresses[0])
		view, err := protocol.MethodGetView.Call(t.Context(), peer, &protocol.ViewRequest{})
		require.NoError(t, err)
		view.ClusterVersion, view.LeaderAddress, view.CoordinatorAddresses = 0, address, []string{address}
		server, hasLookup := rpc.NewServer(slog.New(slog.DiscardHandler)), new(atomic.Bool)
		protocol.MethodGetView.Handle(server,
			func(context.Context, *protocol.ViewRequest) (*protocol.View, error) { return view, nil })
		protocol.MethodLookup.Handle(server,
			func(context.Context, *protocol.LookupRequest) (*protocol.LookupResponse, error) {
				hasLookup.Store(true)
				return nil, protocol.Errorf(protocol.Code_KEY_NOT_FOUND, "key does not exist")
			})
		host := f.Cluster.Fabric.NewHost("impostor")
		host.Role = rpc.RoleShared
		listener, err := host.Listen(address)
		require.NoError(t, err)
		var serving sync.WaitGroup
		t.Cleanup(serving.Wait)
		serving.Go(func() { server.Serve(t.Context(), listener) })

		store, err := client.New(client.Config{Coordinators: []string{address}, Dialer: f.Cluster.NewNetwork("other-client")})
		require.NoError(t, err)
		defer store.Close()
		_, err = store.Head(t.Context(), harness.Bucket, "photo")
		require.Error(t, err)
		require.False(t, hasLookup.Load(), failure)
	})
}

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
