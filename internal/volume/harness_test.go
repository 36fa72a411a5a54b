package volume_test

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/internal/testutil/rpctest"
	"github.com/zalvora/zalstore/internal/volume"
)

const (
	dataDirectory    = "/data"
	firstSegmentPath = dataDirectory + "/chunks/0000000001.segment"
	payloadBytes     = 100_000
)

// testVolume is one process of a volume.
type testVolume struct {
	t           *testing.T
	coordinator *fakeCoordinator
	id          protocol.VolumeID
	fs          *disktest.FS
	host        *rpctest.Host
	config      volume.Config
	peer        rpc.Peer
	registry    *prometheus.Registry
	isReady     atomic.Bool
	// stop returns the result of Run.
	stop func() error
}

// startVolume starts the volume that is expected to get id, and gives it time to register.
func (c *fakeCoordinator) startVolume(id protocol.VolumeID, fs *disktest.FS) *testVolume {
	name := fmt.Sprint("volume-", id)
	v := &testVolume{
		t: c.t, coordinator: c, id: id, fs: fs, host: c.fabric.NewHost(name), registry: prometheus.NewRegistry(),
	}
	v.config = volume.Config{
		FS: fs, DataDirectory: dataDirectory, Network: v.host, ListenAddress: name + ":1",
		Coordinators: []string{coordinatorAddress}, Registerer: v.registry, SetReadiness: func(cause error) {
			v.isReady.Store(cause == nil)
		},
	}
	v.config.GetWallTime = func() time.Time { return time.Now().Add(time.Duration(c.clockError.Load())) }
	v.peer = c.client.GetPeer(v.config.ListenAddress)
	ctx, cancel := context.WithCancel(c.t.Context())
	var running sync.WaitGroup
	var result error
	running.Go(func() { result = volume.Run(ctx, v.config) })
	v.stop = func() error {
		cancel()
		running.Wait()
		return result
	}
	c.t.Cleanup(func() { _ = v.stop() })
	time.Sleep(time.Second)
	return v
}

// losePower returns the disk that remains.
func (v *testVolume) losePower() *disktest.FS {
	v.host.Crash()
	fs := v.fs.Crash(nil)
	require.NoError(v.t, v.stop())
	return fs
}

func formatKey(id protocol.TransactionID) string {
	return fmt.Sprint("key-", id)
}

func newPayload(id protocol.TransactionID) []byte {
	return bytes.Repeat([]byte{byte(id), byte(id >> 8)}, payloadBytes/2)
}

func (v *testVolume) newStageRequest(id protocol.TransactionID) *protocol.StageRequest {
	return &protocol.StageRequest{
		ClusterId: testClusterID, VolumeId: v.id, TransactionId: id,
		Owner:    &protocol.Owner{Bucket: "photos", Key: formatKey(id)},
		Checksum: protocol.ComputeChunkChecksum(newPayload(id)),
	}
}

func (v *testVolume) sendStage(request *protocol.StageRequest, payload []byte) (*protocol.Vote, error) {
	vote, _, err := protocol.MethodStage.CallWithPayload(v.t.Context(), v.peer, request, buffer.Wrap(payload))
	return vote, err
}

func (v *testVolume) tryStage(id protocol.TransactionID) error {
	_, err := v.sendStage(v.newStageRequest(id), newPayload(id))
	return err
}

func (v *testVolume) mustStage(id protocol.TransactionID) *protocol.Vote {
	vote, err := v.sendStage(v.newStageRequest(id), newPayload(id))
	require.NoError(v.t, err)
	return vote
}

func (v *testVolume) publishReplica(id protocol.TransactionID) {
	_, err := protocol.MethodApplyDecisions.Call(v.t.Context(), v.peer, &protocol.DecisionsRequest{
		ClusterId: testClusterID, VolumeId: v.id, PublishTransactionIds: []protocol.TransactionID{id},
	})
	require.NoError(v.t, err)
}

func (v *testVolume) commitReplica(id protocol.TransactionID) {
	vote := v.mustStage(id)
	v.coordinator.withState(func(state *coordinatorState) { state.committedVote = vote })
	v.coordinator.setResolution(id, protocol.Resolution_RESOLUTION_LIVE)
	v.publishReplica(id)
}

func (v *testVolume) deleteReplicas(clusterID protocol.ClusterID, ids ...protocol.TransactionID) error {
	_, err := protocol.MethodDeleteReplicas.Call(v.t.Context(), v.peer,
		&protocol.DeleteReplicasRequest{ClusterId: clusterID, VolumeId: v.id, TransactionIds: ids})
	return err
}

// tryRead also verifies the content.
func (v *testVolume) tryRead(id protocol.TransactionID) error {
	response, payload, err := protocol.MethodRead.CallWithPayload(v.t.Context(), v.peer,
		&protocol.ReadRequest{ClusterId: testClusterID, VolumeId: v.id, TransactionId: id}, nil)
	if err != nil {
		return err
	}
	require.Equal(v.t, payloadBytes, payload.Len())
	return protocol.VerifyBlocks(protocol.ComputeChunkChecksum(newPayload(id)), response.BlockChecksums, 0,
		payload.Bytes())
}

func (v *testVolume) pollVotes(ids ...protocol.TransactionID) (map[protocol.TransactionID]*protocol.Vote, error) {
	response, err := protocol.MethodPollVotes.Call(v.t.Context(), v.peer,
		&protocol.PollVotesRequest{ClusterId: testClusterID, VolumeId: v.id, TransactionIds: ids})
	return response.GetVotes(), err
}

func (v *testVolume) findDamaged(verifyPayload bool, ids ...protocol.TransactionID) []protocol.TransactionID {
	response, err := protocol.MethodCheckReplicas.Call(v.t.Context(), v.peer, &protocol.CheckReplicasRequest{
		ClusterId: testClusterID, VolumeId: v.id, TransactionIds: ids, VerifyPayload: verifyPayload,
	})
	require.NoError(v.t, err)
	require.Equal(v.t, v.coordinator.getLastHeartbeat().Epoch, response.Epoch)
	return response.DamagedTransactionIds
}

// requireReplicaCounts checks the gauges that outside tools read.
func (v *testVolume) requireReplicaCounts(expectedStaged, expectedLive float64) {
	families, err := v.registry.Gather()
	require.NoError(v.t, err)
	gauges := map[string]float64{}
	for _, family := range families {
		gauges[family.GetName()] = family.Metric[0].GetGauge().GetValue()
	}
	require.Equal(v.t, expectedStaged, gauges["zalstore_volume_staged_bytes"]/payloadBytes, "staged replicas")
	require.Equal(v.t, expectedLive, gauges["zalstore_volume_live_bytes"]/payloadBytes, "live replicas")
}

func requireCode(t *testing.T, expected protocol.Code, err error) {
	t.Helper()
	require.Equal(t, expected, protocol.GetCode(err), "error: %v", err)
}
