package coordinator

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/metadata"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
)

// registerMemberMethods registers the methods that every coordinator serves.
func (c *coordinator) registerMemberMethods() {
	handleFromMemory(c.server, protocol.MethodGetView, c.getView)
	handleFromMemory(c.server, protocol.MethodHeartbeat, c.recordHeartbeat)
	handleFromMemory(c.server, protocol.MethodGetActivity, c.getActivity)
	handleRead(c.server, protocol.MethodLookup, c.lookups, c.durations.WithLabelValues(operationLookup), c.store.Lookup)
	handleRead(c.server, protocol.MethodQuery, c.queries, c.durations.WithLabelValues(operationQuery), c.store.Query)
	handleRead(c.server, protocol.MethodListInventory, c.queries, c.durations.WithLabelValues(operationQuery), c.store.ListInventory)
	handleRead(c.server, protocol.MethodGetInventory, c.queries, c.durations.WithLabelValues(operationQuery), c.store.GetInventory)
	handleRead(c.server, protocol.MethodResolve, c.queries, c.durations.WithLabelValues(operationResolve), c.resolveReplicas)
}

// handleFromMemory serves method on the connection's goroutine.
func handleFromMemory[Request, Response rpc.Message](
	server *rpc.Server, method rpc.Method[Request, Response], handler func(context.Context, Request) (Response, error),
) {
	method.HandleInline(server, func(ctx context.Context, request Request, payload *buffer.Buffer, reply rpc.Reply[Response]) {
		payload.Release()
		response, err := handler(ctx, request)
		sendReply(reply, response, err)
	})
}

// handleRead serves method as a linearizable read.
func handleRead[Request, Response rpc.Message](
	server *rpc.Server, method rpc.Method[Request, Response], pool *readPool, duration prometheus.Observer,
	read func(Request) (Response, error),
) {
	method.HandleInline(server, func(_ context.Context, request Request, payload *buffer.Buffer, reply rpc.Reply[Response]) {
		payload.Release()
		arrivalTime := time.Now()
		pool.start(metadata.GetReadScope(request), func(err error) {
			if err != nil {
				reply.Fail(err)
				return
			}
			response, err := read(request)
			sendReply(reply, response, err)
			duration.Observe(time.Since(arrivalTime).Seconds())
		})
	})
}

func sendReply[Response rpc.Message](reply rpc.Reply[Response], response Response, err error) {
	if err != nil {
		reply.Fail(err)
		return
	}
	reply.Send(response, nil)
}

func (c *coordinator) getView(_ context.Context, request *protocol.ViewRequest) (*protocol.View, error) {
	view, volumes := c.getGroupView(), c.liveness.GetSnapshot()
	if view.VolumesVersion = volumes.RoutesVersion; view.VolumesVersion != request.VolumesVersion {
		view.Volumes = volumes.Routes
	}
	return view, nil
}

// getGroupView returns a view without volumes.
func (c *coordinator) getGroupView() *protocol.View {
	status := c.node.GetStatus()
	view := &protocol.View{ClusterId: status.ClusterID, Term: status.Term, LeaderAddress: status.LeaderAddress, LogTime: status.LogTime}
	// Clients take the log time from a view that names its sender, and a leader's clock starts only with its tasks.
	if !status.IsLeader && status.LeaderAddress == c.config.AdvertiseAddress {
		view.LeaderAddress = ""
	}
	for _, member := range status.Members {
		view.CoordinatorAddresses = append(view.CoordinatorAddresses, member.Address)
	}
	return view
}

func (c *coordinator) recordHeartbeat(ctx context.Context, heartbeat *protocol.Heartbeat) (*protocol.HeartbeatResponse, error) {
	response := &protocol.HeartbeatResponse{View: c.getGroupView()}
	if heartbeat.ClusterId == 0 {
		return response, nil
	}
	c.volumeClusterID.Store(uint64(heartbeat.ClusterId))
	if response.View.ClusterId == 0 {
		return response, nil
	}
	if err := checkClusterID(heartbeat.ClusterId, response.View.ClusterId); err != nil {
		return nil, err
	}
	c.liveness.RecordHeartbeat(heartbeat, ctx.Done())
	response.Volume = c.store.GetVolume(heartbeat.VolumeId)
	return response, nil
}

func (c *coordinator) resolveReplicas(request *protocol.ResolveRequest) (*protocol.ResolveResponse, error) {
	clusterID := c.node.GetStatus().ClusterID
	if err := checkClusterID(request.ClusterId, clusterID); err != nil {
		return nil, err
	}
	resolutions, err := c.store.Resolve(request.VolumeId, request.Replicas)
	return &protocol.ResolveResponse{ClusterId: clusterID, Resolutions: resolutions}, err
}

func checkClusterID(volumeClusterID, ownClusterID protocol.ClusterID) error {
	if volumeClusterID != ownClusterID {
		return protocol.Errorf(protocol.Code_WRONG_CLUSTER,
			"volume belongs to cluster %016x, but this coordinator belongs to cluster %016x", volumeClusterID, ownClusterID)
	}
	return nil
}
