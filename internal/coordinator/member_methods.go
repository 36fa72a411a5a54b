package coordinator

import (
	"cmp"
	"context"
	"time"

	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/coordinator/registry"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
)

// registerMemberMethods registers the methods that every coordinator serves.
func (c *coordinator) registerMemberMethods() {
	protocol.MethodGetView.HandleInline(c.server, c.serveView)
	protocol.MethodCheckLiveVolumes.Handle(c.server, c.serveLiveRound)
	protocol.MethodProbeAddress.Handle(c.server,
		func(ctx context.Context, request *protocol.ProbeAddressRequest) (*protocol.MembershipReport, error) {
			return registry.ProbeAddress(ctx, c.client, request)
		})
	handleFromMemory(c.server, protocol.MethodHeartbeat, c.recordHeartbeat)
	handleFromMemory(c.server, protocol.MethodAnnounceCell, c.announcements.RecordAnnouncement)
	handleFromMemory(c.server, protocol.MethodClearAnnouncement, c.announcements.ClearAnnouncement)
	handleFromMemory(c.server, protocol.MethodGetLease, c.lease.ServeReport)
	handleFromMemory(c.server, protocol.MethodGetActivity, c.getActivity)
	handleFromMemory(c.server, protocol.MethodGetVersionReport, c.oldCallers.getVersionReport)
	c.handleLookups(c.durations.WithLabelValues(operationLookup))
	handleRead(c, protocol.MethodQuery, c.durations.WithLabelValues(operationQuery), c.store.Query)
	handleRead(c, protocol.MethodReadFeed, c.durations.WithLabelValues(operationQuery), c.readFeed)
	handleRead(c, protocol.MethodGetLifecycle, c.durations.WithLabelValues(operationQuery), c.store.GetLifecycle)
	handleRead(c, protocol.MethodGetDataKey, c.durations.WithLabelValues(operationQuery), c.getDataKey)
	handleRead(c, protocol.MethodGetRetainedDataKey, c.durations.WithLabelValues(operationQuery), c.getRetainedDataKey)
	handleRead(c, protocol.MethodListInventory, c.durations.WithLabelValues(operationQuery), c.store.ListInventory)
	handleRead(c, protocol.MethodGetInventory, c.durations.WithLabelValues(operationQuery), c.store.GetInventory)
	handleRead(c, protocol.MethodResolve, c.durations.WithLabelValues(operationResolve), c.resolveReplicas)
	handleRead(c, protocol.MethodConfirmErasure, c.durations.WithLabelValues(operationResolve), c.confirmErasure)
}

// handleFromMemory serves method on the connection's goroutine.
func handleFromMemory[Request, Response rpc.Message](
	server *rpc.Server, method rpc.Method[Request, Response], handler func(context.Context, Request) (Response, error),
) {
	method.HandleInline(server,
		func(ctx context.Context, request Request, payload *buffer.Buffer, reply rpc.Reply[Response]) {
			payload.Release()
			response, err := handler(ctx, request)
			sendReply(reply, response, err)
		})
}

// selectReadPool keeps the reads of access keys, without which a gateway serves nothing, apart from listings.
func (c *coordinator) selectReadPool(request rpc.Message) *readPool {
	switch request := request.(type) {
	case *protocol.LookupRequest:
		return c.lookups
	case *protocol.DataKey:
		return c.accessKeyReads
	case *protocol.Query:
		if request.GetListAccessKeys() != nil {
			return c.accessKeyReads
		}
	}
	return c.queries
}

// checkAnswer returns an error if a client must not get the answer to request. It follows the read, so the version is
// at least that of every row in the answer (R18).
func (c *coordinator) checkAnswer(request rpc.Message, arrivalTime time.Time) error {
	switch request := request.(type) {
	case *protocol.LookupRequest, *protocol.Query, *protocol.ReadFeedRequest, *protocol.GetLifecycleRequest,
		*protocol.ReadNotificationsRequest:
		versionErr := protocol.CheckSupportedVersion("gateway or client", getCallerVersion(request),
			c.store.GetClusterVersion())
		// A backup needs neither the raise nor the lease.
		if query, _ := request.(*protocol.Query); query.GetListBuckets().GetIsBarrier() {
			return cmp.Or(versionErr, c.marks.CheckNotRolledBack())
		}
		return cmp.Or(checkIsServing(&c.config, c.store), versionErr, c.checkOwnsSlots(arrivalTime))
	case *protocol.ListInventoryRequest:
		return cmp.Or(c.checkKnowsStripes(request.SupportedVersion), c.checkOwnsSlots(arrivalTime))
	case *protocol.GetInventoryRequest:
		return cmp.Or(c.checkKnowsStripes(request.SupportedVersion), c.checkOwnsSlots(arrivalTime))
	case *protocol.DataKey:
		return c.checkIsCurrent(arrivalTime)
	default:
		return nil
	}
}

// checkIsCurrent fails if the metadata may have been rolled back (R20), or replaced by a restore (R17).
func (c *coordinator) checkIsCurrent(arrivalTime time.Time) error {
	return cmp.Or(c.marks.CheckNotRolledBack(), c.lease.CheckRequest(arrivalTime, protocol.Code_UNAVAILABLE))
}

// checkOwnsSlots also fails if the cell may have been declared lost (R36).
func (c *coordinator) checkOwnsSlots(arrivalTime time.Time) error {
	return cmp.Or(c.checkIsCurrent(arrivalTime), c.cellLease.CheckRequest(arrivalTime))
}

func sendReply[Response rpc.Message](reply rpc.Reply[Response], response Response, err error) {
	if err != nil {
		reply.Fail(err)
		return
	}
	reply.Send(response, nil)
}

func (c *coordinator) getView(_ context.Context, request *protocol.ViewRequest) (*protocol.View, error) {
	view, volumes := c.getCellView(), c.liveness.GetSnapshot()
	if view.VolumesVersion = volumes.RoutesVersion; view.VolumesVersion != request.VolumesVersion {
		view.Volumes, view.InitialCoordinatorAddresses = volumes.Routes, c.node.GetStatus().InitialMembers
	}
	view.SlotTable, view.DeploymentId = c.store.GetSlotTable(), c.config.DeploymentID
	view.ExportIdleMillis = c.store.GetMove().GetIdleTime(view.LogTime).Milliseconds()
	c.linkMonitor.AddSlowNodes(view)
	return view, nil
}

// getCellView returns a view without volumes and slots.
func (c *coordinator) getCellView() *protocol.View {
	view, cells := c.getGroupView(), c.store.GetCellState()
	view.PredecessorClusterIds = c.node.GetPredecessorIDs()
	view.CellList, view.ResumeRevision = cells.List, cells.ResumeRevision
	view.IsCellSuspended, view.IsCellFenced = cells.IsSuspended, cells.IsFenced
	view.HasCellLease = cells.HasCellList() && c.cellLease.GetRemaining(time.Now()) > 0
	return view
}

// getGroupView returns a view without volumes.
func (c *coordinator) getGroupView() *protocol.View {
	status := c.node.GetStatus()
	view := &protocol.View{
		ClusterId: status.ClusterID, Term: status.Term, LeaderAddress: status.LeaderAddress, LogTime: status.LogTime,
		ClusterVersion: status.ClusterVersion, IsDiskFull: c.config.diskSpace.isFull.Load(),
		HasCheckedMarks: c.marks.HasCheckedAll(), TermId: c.store.GetTermID(),
		SupportedVersion: protocol.SupportedClusterVersion, Cell: c.store.GetCellState().Cell,
	}
	// Clients take the log time from a view that names its sender, and a leader's clock starts only with its tasks.
	if !status.IsLeader && status.LeaderAddress == c.config.AdvertiseAddress {
		view.LeaderAddress = ""
	}
	for _, member := range status.Members {
		view.CoordinatorAddresses = append(view.CoordinatorAddresses, member.Address)
		if member.IsNonVoting {
			view.NonVotingAddresses = append(view.NonVotingAddresses, member.Address)
		}
	}
	return view
}

func (c *coordinator) recordHeartbeat(
	ctx context.Context, heartbeat *protocol.Heartbeat,
) (*protocol.HeartbeatResponse, error) {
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
	response.Volume = c.store.GetVolume(heartbeat.VolumeId)
	if leader := c.leadership.Load(); leader != nil {
		leader.registry.StartForkCheck(heartbeat, response.Volume)
		leader.markIssuer.ExchangeMarks(heartbeat, response)
	}
	c.reportVolumeProgress(heartbeat, response)
	c.liveness.RecordHeartbeat(heartbeat, ctx.Done())
	return response, nil
}

// reportVolumeProgress tells a volume how far it has been, so that it notices a return to an earlier state (R12). The
// recorded heartbeat keeps the highest sequence, in case this response is lost.
func (c *coordinator) reportVolumeProgress(heartbeat *protocol.Heartbeat, response *protocol.HeartbeatResponse) {
	if previous := c.liveness.GetHeartbeat(heartbeat.VolumeId); previous.GetEpoch() == heartbeat.Epoch {
		heartbeat.Sequence = max(heartbeat.Sequence, previous.GetSequence())
	}
	response.HighestSequence = heartbeat.Sequence
	response.RequiredEpoch, response.RequiredLogPosition = c.store.GetRequiredPosition(heartbeat.VolumeId)
}

func (c *coordinator) resolveReplicas(request *protocol.ResolveRequest) (*protocol.ResolveResponse, error) {
	clusterID := c.node.GetStatus().ClusterID
	if err := checkClusterID(request.ClusterId, clusterID); err != nil {
		return nil, err
	}
	if c.node.IsNonVoting() {
		return nil, protocol.Errorf(protocol.Code_UNAVAILABLE, "a non-voting coordinator resolves no replicas")
	}
	resolve := c.store.Resolve
	if request.ReportsQueued {
		resolve = c.store.ResolveWithQueued
	}
	resolutions, err := resolve(request.VolumeId, request.Replicas)
	return &protocol.ResolveResponse{ClusterId: clusterID, Resolutions: resolutions}, err
}

func checkClusterID(volumeClusterID, ownClusterID protocol.ClusterID) error {
	if volumeClusterID != ownClusterID {
		return protocol.Errorf(protocol.Code_WRONG_CLUSTER,
			"volume belongs to cluster %016x, but this coordinator belongs to cluster %016x", volumeClusterID, ownClusterID)
	}
	return nil
}
