package coordinator

import (
	"cmp"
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
	handleFromMemory(c.server, protocol.MethodGetVersionReport, c.oldCallers.getVersionReport)
	handleRead(c, protocol.MethodLookup, c.lookups, c.durations.WithLabelValues(operationLookup), c.store.Lookup)
	handleRead(c, protocol.MethodQuery, c.queries, c.durations.WithLabelValues(operationQuery), c.store.Query)
	handleRead(c, protocol.MethodListInventory, c.queries, c.durations.WithLabelValues(operationQuery), c.store.ListInventory)
	handleRead(c, protocol.MethodGetInventory, c.queries, c.durations.WithLabelValues(operationQuery), c.store.GetInventory)
	handleRead(c, protocol.MethodResolve, c.queries, c.durations.WithLabelValues(operationResolve), c.resolveReplicas)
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
	c *coordinator, method rpc.Method[Request, Response], pool *readPool, duration prometheus.Observer,
	read func(Request) (Response, error),
) {
	method.HandleInline(c.server, func(ctx context.Context, request Request, payload *buffer.Buffer, reply rpc.Reply[Response]) {
		payload.Release()
		c.oldCallers.recordRequest(ctx, request)
		arrivalTime := time.Now()
		pool.start(metadata.GetReadScope(request), func(err error) {
			if err != nil {
				reply.Fail(err)
				return
			}
			response, err := read(request)
			// The version is read last, so that it is at least that of every row in the response (R18).
			sendReply(reply, response, cmp.Or(c.checkCallerVersion(request), err))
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
	view := &protocol.View{
		ClusterId: status.ClusterID, Term: status.Term, LeaderAddress: status.LeaderAddress, LogTime: status.LogTime,
		ClusterVersion: status.ClusterVersion,
	}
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
	if heartbeat.ClusterId != 0 {
		c.volumeClusterID.Store(uint64(heartbeat.ClusterId))
	}
	// A volume that is too old counts as down, so nothing is placed on it and its replicas are repaired (R18).
	err := protocol.CheckSupportedVersion("volume", heartbeat.SupportedVersion, response.View.ClusterVersion)
	if err != nil {
		return nil, err
	}
	if heartbeat.ClusterId == 0 || response.View.ClusterId == 0 {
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
