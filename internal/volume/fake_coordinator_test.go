package volume_test

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
	"github.com/zalvora/zalstore/internal/testutil/rpctest"
)

const (
	coordinatorAddress = "coordinator:1"
	testClusterID      = 0xc1
)

// fakeCoordinator is a one-node cluster whose answers the test controls.
type fakeCoordinator struct {
	// clockError is the time.Duration by which the wall clocks of its volumes are ahead.
	clockError atomic.Int64

	t      *testing.T
	fabric *rpctest.Fabric
	host   *rpctest.Host
	client *rpc.Client

	mutex sync.Mutex
	state coordinatorState
}

type coordinatorState struct {
	clusterID protocol.ClusterID
	// volumes is keyed by disk ID.
	volumes          map[string]*protocol.Volume
	committedVote    *protocol.Vote
	lastRegistration *protocol.RegisterVolume
	lastHeartbeat    *protocol.Heartbeat
	resolutions      map[protocol.TransactionID]protocol.Resolution
	// resolveClusterID is the cluster that Resolve answers for.
	resolveClusterID protocol.ClusterID
	resolvedIDs      []protocol.TransactionID
	damagedKeys      map[string]protocol.VolumeID
	// heartbeatAdditions is merged into every response to a heartbeat.
	heartbeatAdditions   *protocol.HeartbeatResponse
	refusesRegistrations bool
}

func startCoordinator(t *testing.T) *fakeCoordinator {
	c := &fakeCoordinator{t: t, fabric: rpctest.NewFabric(), state: coordinatorState{
		clusterID: testClusterID, resolveClusterID: testClusterID, volumes: map[string]*protocol.Volume{},
		resolutions: map[protocol.TransactionID]protocol.Resolution{}, damagedKeys: map[string]protocol.VolumeID{},
	}}
	host := c.fabric.NewHost("coordinator")
	listener, err := host.Listen(coordinatorAddress)
	require.NoError(t, err)
	server := rpc.NewServer(slog.New(slog.DiscardHandler))
	handleLocked(c, server, protocol.MethodGetView, c.state.getView)
	handleLocked(c, server, protocol.MethodHeartbeat, c.state.receiveHeartbeat)
	handleLocked(c, server, protocol.MethodRegister, c.state.registerVolume)
	handleLocked(c, server, protocol.MethodResolve, c.state.resolveReplicas)
	handleLocked(c, server, protocol.MethodReportDamage, c.state.recordDamage)
	var serving sync.WaitGroup
	serving.Go(func() { server.Serve(t.Context(), listener) })
	c.host, c.client = host, rpc.NewClient(host)
	t.Cleanup(c.client.Close)
	t.Cleanup(serving.Wait)
	return c
}

// handleLocked serves calls in arrival order, so that the last heartbeat is the latest.
func handleLocked[Request, Response rpc.Message](
	c *fakeCoordinator, server *rpc.Server, method rpc.Method[Request, Response],
	handler func(Request) (Response, error),
) {
	method.HandleInline(server, func(_ context.Context, request Request, _ *buffer.Buffer, reply rpc.Reply[Response]) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if response, err := handler(request); err != nil {
			reply.Fail(err)
		} else {
			reply.Send(response, nil)
		}
	})
}

func (c *fakeCoordinator) withState(action func(*coordinatorState)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	action(&c.state)
}

func (c *fakeCoordinator) updateVolumes(update func(*protocol.Volume)) {
	c.withState(func(state *coordinatorState) {
		for _, logged := range state.volumes {
			update(logged)
		}
	})
}

func (c *fakeCoordinator) getLastHeartbeat() (heartbeat *protocol.Heartbeat) {
	c.withState(func(state *coordinatorState) { heartbeat = state.lastHeartbeat })
	return heartbeat
}

func (c *fakeCoordinator) setResolution(id protocol.TransactionID, resolution protocol.Resolution) {
	c.withState(func(state *coordinatorState) { state.resolutions[id] = resolution })
}

func (s *coordinatorState) checkCluster(clusterID protocol.ClusterID) error {
	if clusterID != 0 && clusterID != s.clusterID {
		return protocol.Errorf(protocol.Code_WRONG_CLUSTER, "this is cluster %x", s.clusterID)
	}
	return nil
}

func (s *coordinatorState) getView(*protocol.ViewRequest) (*protocol.View, error) {
	return &protocol.View{
		ClusterId: s.clusterID, Term: 1, LeaderAddress: coordinatorAddress,
		CoordinatorAddresses: []string{coordinatorAddress}, SupportedVersion: protocol.SupportedClusterVersion,
	}, nil
}

func (s *coordinatorState) receiveHeartbeat(heartbeat *protocol.Heartbeat) (*protocol.HeartbeatResponse, error) {
	s.lastHeartbeat = heartbeat
	if err := s.checkCluster(heartbeat.ClusterId); err != nil {
		return nil, err
	}
	view, err := s.getView(nil)
	response := &protocol.HeartbeatResponse{View: view}
	proto.Merge(response, s.heartbeatAdditions)
	for _, logged := range s.volumes {
		if logged.VolumeId == heartbeat.VolumeId {
			response.Volume = logged.CloneVT()
		}
	}
	return response, err
}

func (s *coordinatorState) registerVolume(request *protocol.RegisterVolume) (*protocol.RegisterResponse, error) {
	if err := s.checkCluster(request.ClusterId); err != nil {
		return nil, err
	}
	if s.refusesRegistrations {
		return nil, protocol.Errorf(protocol.Code_OVERLOADED, "registrations are refused")
	}
	s.lastRegistration = request
	logged := s.volumes[string(request.DiskId)]
	if logged == nil {
		logged = &protocol.Volume{VolumeId: protocol.VolumeID(len(s.volumes) + 1), DiskId: request.DiskId}
		s.volumes[string(request.DiskId)] = logged
	}
	vote := s.committedVote
	isOld := request.StoredEpoch < vote.GetEpoch() || request.StoredEpoch == vote.GetEpoch() &&
		request.LogPosition < vote.GetLogPosition()
	logged.Epoch++
	logged.Address = request.Address
	logged.NeedsAudit = logged.NeedsAudit || request.RequestsAudit || isOld && vote.VolumeId == logged.VolumeId
	return &protocol.RegisterResponse{ClusterId: s.clusterID, Volume: logged.CloneVT()}, nil
}

func (s *coordinatorState) resolveReplicas(request *protocol.ResolveRequest) (*protocol.ResolveResponse, error) {
	response := &protocol.ResolveResponse{ClusterId: s.resolveClusterID}
	for _, replica := range request.Replicas {
		if !replica.IsAuditedWithoutOwner && replica.Owner.Key != formatKey(replica.TransactionId) {
			return nil, protocol.Errorf(protocol.Code_INVALID_ARGUMENT, "replica %d has owner %v",
				replica.TransactionId, replica.Owner)
		}
		s.resolvedIDs = append(s.resolvedIDs, replica.TransactionId)
		response.Resolutions = append(response.Resolutions, s.resolutions[replica.TransactionId])
	}
	return response, nil
}

func (s *coordinatorState) recordDamage(request *protocol.MarkDamaged) (*protocol.Empty, error) {
	for _, replica := range request.Replicas {
		s.damagedKeys[replica.Owner.Key] = request.VolumeId
	}
	return &protocol.Empty{}, nil
}
