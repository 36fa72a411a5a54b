package secrets

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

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

func TestVolumeSecretObtainsNoKey(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.Fixture) {
		f.GetReport()
		for _, address := range f.Cluster.CoordinatorAddresses {
			peer := connectAs(f, rpc.RoleVolume).GetPeer(address)
			requireNoRootKey(f, peer)
			requireForbidden(t, getCallError(t, protocol.MethodGetDataKey, peer, &protocol.DataKey{}),
				getCallError(t, protocol.MethodQuery, peer, &protocol.Query{}))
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
