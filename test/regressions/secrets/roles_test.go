package secrets

import (
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/coordinator"
	"github.com/zalvora/zalstore/internal/metadata"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
	"github.com/zalvora/zalstore/internal/rpc"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

func connectAs(f *harness.Fixture, role rpc.Role) *rpc.Client {
	host := f.Cluster.Fabric.NewHost(string(role))
	host.Role = role
	rpcClient := rpc.NewClient(host)
	f.T.Cleanup(rpcClient.Close)
	return rpcClient
}

func getCallError[Request, Response rpc.Message](
	t *testing.T, method rpc.Method[Request, Response], peer rpc.Peer, request Request,
) error {
	_, err := method.Call(t.Context(), peer, request)
	return err
}

func requireForbidden(t *testing.T, errs ...error) {
	t.Helper()
	for index, err := range errs {
		assert.ErrorIs(t, err, rpc.ErrWrongSecret, "call %d", index)
	}
}

// requireNoRootKey calls every method that returns the root key, or the keys that a restore has undone.
func requireNoRootKey(f *harness.Fixture, peer rpc.Peer) {
	t, clusterID := f.T, f.Admin.Router.GetVolumes().ClusterID
	t.Helper()
	requireForbidden(t,
		getCallError(t, protocol.MethodGetRetainedDataKey, peer, &protocol.DataKey{}),
		getCallError(t, consensuspb.MethodFetchEntries, peer, &consensuspb.FetchEntriesRequest{ClusterId: clusterID}),
		getCallError(t, consensuspb.MethodOpenCheckpoint, peer, &consensuspb.OpenCheckpointRequest{ClusterId: clusterID}),
		getCallError(t, consensuspb.MethodReadCheckpoint, peer, &consensuspb.ReadCheckpointRequest{}))
}

func TestVolumeAndSharedSecretsObtainNoKey(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.Fixture) {
		f.GetReport()
		for _, role := range []rpc.Role{rpc.RoleVolume, rpc.RoleShared} {
			for _, address := range f.Cluster.CoordinatorAddresses {
				peer := connectAs(f, role).GetPeer(address)
				requireNoRootKey(f, peer)
				requireForbidden(t, getCallError(t, protocol.MethodGetDataKey, peer, &protocol.DataKey{}),
					getCallError(t, protocol.MethodQuery, peer, &protocol.Query{}))
			}
		}
	})
}

func TestClientSecretCannotRegisterEraseOrAdminister(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.Fixture) {
		f.GetReport()
		rpcClient := connectAs(f, rpc.RoleClient)
		creation := &protocol.Mutation{Operation: &protocol.Mutation_CreateAccessKey{
			CreateAccessKey: &protocol.CreateAccessKey{},
		}}
		for _, address := range f.Cluster.CoordinatorAddresses {
			peer := rpcClient.GetPeer(address)
			require.NoError(t, getCallError(t, protocol.MethodGetDataKey, peer, &protocol.DataKey{}))
			requireNoRootKey(f, peer)
			requireForbidden(t,
				getCallError(t, protocol.MethodRegister, peer, &protocol.RegisterVolume{}),
				getCallError(t, protocol.MethodHeartbeat, peer, &protocol.Heartbeat{}),
				getCallError(t, protocol.MethodSetRootKey, peer, &protocol.SetRootKey{}),
				getCallError(t, protocol.MethodRotateDataKey, peer, &protocol.RotateDataKey{}),
				getCallError(t, protocol.MethodMutate, peer, creation),
				getCallError(t, protocol.MethodMutateAtPosition, peer, &protocol.PositionedMutation{Mutation: creation}))
		}
		for _, caller := range []*rpc.Client{rpcClient, connectAs(f, rpc.RoleVolume)} {
			peer := caller.GetPeer(f.Cluster.Volumes[0].Address)
			requireForbidden(t,
				getCallError(t, protocol.MethodDeleteReplicas, peer, &protocol.DeleteReplicasRequest{}),
				getCallError(t, protocol.MethodApplyDecisions, peer, &protocol.DecisionsRequest{}),
				getCallError(t, protocol.MethodEndRetention, peer, &protocol.EndRetentionRequest{}),
				getCallError(t, protocol.MethodCopy, peer, &protocol.CopyRequest{}))
		}
	})
}

// runWithApplyHook runs test at version 0. A follower calls the function that test passes to setHook after each Apply.
func runWithApplyHook(
	t *testing.T,
	test func(t *testing.T, f *harness.Fixture, follower *clustertest.Node, setHook func(func(*metadata.Store))),
) {
	var hooksByAddress sync.Map
	config := harness.Version0Config
	config.ConfigureCoordinator = func(config *coordinator.Config) {
		config.InspectStore = func(store *metadata.Store) {
			if hook, isSet := hooksByAddress.Load(config.ListenAddress); isSet {
				hook.(func(*metadata.Store))(store)
			}
		}
	}
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		follower := f.FindFollower()
		test(t, f, follower, func(hook func(*metadata.Store)) { hooksByAddress.Store(follower.Address, hook) })
	})
}

// The follower's log has the root key, and the placeholder for its store has version 0.
func TestSharedSecretObtainsNoLogFromAFollowerWithADamagedStore(t *testing.T) {
	runWithApplyHook(t, func(
		t *testing.T, f *harness.Fixture, follower *clustertest.Node, setHook func(func(*metadata.Store)),
	) {
		setHook(func(store *metadata.Store) { assert.NoError(t, store.Flush()) })
		raiseWithRootKey(f, filepath.Join(t.TempDir(), "root.key"))
		time.Sleep(time.Second)
		setHook(func(*metadata.Store) {})
		for _, node := range f.Cluster.Coordinators {
			require.NoError(t, node.Stop())
		}
		require.Positive(t, harness.RemoveMatchingFiles(t, follower.FS, follower.DataDirectory, "*.sst"))
		follower.Start()
		time.Sleep(5 * time.Second)
		requireNoRootKey(f, connectAs(f, rpc.RoleShared).GetPeer(follower.Address))
	})
}

func TestSharedSecretObtainsNoLogFromAFollowerThatHasNotAppliedTheRaise(t *testing.T) {
	runWithApplyHook(t, func(
		t *testing.T, f *harness.Fixture, follower *clustertest.Node, setHook func(func(*metadata.Store)),
	) {
		unblocked := make(chan struct{})
		defer close(unblocked)
		setHook(func(*metadata.Store) { <-unblocked })
		f.PutKeys("photo/", 3, 100)
		raiseWithRootKey(f, filepath.Join(t.TempDir(), "root.key"))
		time.Sleep(100 * time.Millisecond)
		requireNoRootKey(f, connectAs(f, rpc.RoleShared).GetPeer(follower.Address))
	})
}

// The request reaches a follower that has not heard of the raise, and its read waits until the follower has.
func TestSharedSecretObtainsNoDataKeyFromALaggingFollower(t *testing.T) {
	harness.RunWithCluster(t, harness.Version0Config, func(t *testing.T, f *harness.Fixture) {
		follower := f.FindFollower()
		for _, node := range f.Cluster.Coordinators {
			f.Cluster.Fabric.Block(node.Name, follower.Name)
		}
		raiseWithRootKey(f, filepath.Join(t.TempDir(), "root.key"))
		time.AfterFunc(10*time.Millisecond, f.Cluster.Fabric.Heal)
		key, err := protocol.MethodGetDataKey.Call(
			t.Context(), connectAs(f, rpc.RoleShared).GetPeer(follower.Address), &protocol.DataKey{})
		require.Empty(t, key.GetMaterial())
		require.ErrorContains(t, err, "connection failed")
	})
}
