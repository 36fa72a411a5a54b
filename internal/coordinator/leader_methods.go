package coordinator

import (
	"cmp"
	"context"

	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/coordinator/admin"
	"github.com/zalvora/zalstore/internal/coordinator/proposer"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
)

// registerLeaderMethods registers the methods that redirect unless this coordinator leads.
func (c *coordinator) registerLeaderMethods() {
	handleOnLeader(c, protocol.MethodBegin, (*leadership).serveBegin)
	handleOnLeader(c, protocol.MethodBeginAtVersion1, (*leadership).serveBegin)
	handleOnLeader(c, protocol.MethodCommit, (*leadership).serveCommit)
	handleOnLeader(c, protocol.MethodAbort, (*leadership).serveAbort)
	handleOnLeader(c, protocol.MethodKeepalive, (*leadership).serveKeepalive)
	handleCallerOnLeader(c, protocol.MethodMutate, (*leadership).serveMutation)
	handleOnLeader(c, protocol.MethodTakePosition, (*leadership).servePositionRequest)
	handleCallerOnLeader(c, protocol.MethodMutateAtPosition, (*leadership).servePositionedMutation)
	handleOnLeader(c, protocol.MethodRegister, (*leadership).serveRegistration)
	handleCallerOnLeader(c, protocol.MethodReportDamage, (*leadership).serveDamageReport)
	c.registerSettingsMethods()
	c.registerNotificationMethods()

	handleAdmin(c, protocol.MethodDrainVolume, (*admin.Service).DrainVolume)
	handleAdmin(c, protocol.MethodRemoveVolume, (*admin.Service).RemoveVolume)
	handleAdmin(c, protocol.MethodRotateDataKey, (*admin.Service).RotateDataKey)
	handleAdmin(c, protocol.MethodSetRepairRate, (*admin.Service).SetRepairRate)
	handleAdmin(c, protocol.MethodRaiseClusterVersion, (*admin.Service).RaiseClusterVersion)
	handleAdmin(c, protocol.MethodDismissVolumes, (*admin.Service).DismissVolumes)
	handleAdmin(c, protocol.MethodRunLockOperation, (*admin.Service).RunLockOperation)

	// An operator needs these while no volume runs. In a fenced cluster, they affect nothing that is in use. SetRootKey
	// waits for the lease itself.
	handleAdminWithoutLease(c, protocol.MethodGetStatus, (*admin.Service).GetStatus)
	handleAdminWithoutLease(c, protocol.MethodReportGateway, (*admin.Service).ReportGateway)
	handleAdminWithoutLease(c, protocol.MethodIdentifyDisk, (*admin.Service).IdentifyDisk)
	handleAdminWithoutLease(c, protocol.MethodPreviewMaintenance, (*admin.Service).PreviewMaintenance)
	handleAdminWithoutLease(c, protocol.MethodSetMaintenance, (*admin.Service).SetMaintenance)
	handleAdminWithoutLease(c, protocol.MethodBeginMaintenance, (*admin.Service).BeginMaintenance)
	handleAdminWithoutLease(c, protocol.MethodSetRootKey, (*admin.Service).SetRootKey)
	handleAdminWithoutLease(c, protocol.MethodRecordBackup, (*admin.Service).RecordBackup)
	handleAdminWithoutLease(c, protocol.MethodAddCoordinator, (*admin.Service).AddCoordinator)
	handleAdminWithoutLease(c, protocol.MethodAddNonVoting, (*admin.Service).AddNonVoting)
	handleAdminWithoutLease(c, protocol.MethodRemoveCoordinator, (*admin.Service).RemoveCoordinator)
	handleAdminWithoutLease(c, protocol.MethodTransferLeadership, (*admin.Service).TransferLeadership)
}

// handleOnLeader serves method on the connection's goroutine, so handler must not block.
func handleOnLeader[Request, Response rpc.Message](
	c *coordinator, method rpc.Method[Request, Response], handler func(*leadership, Request, rpc.Reply[Response]),
) {
	handleCallerOnLeader(c, method, func(l *leadership, _ context.Context, request Request, reply rpc.Reply[Response]) {
		handler(l, request, reply)
	})
}

// handleCallerOnLeader is handleOnLeader for a handler that needs the context of the caller's connection.
func handleCallerOnLeader[Request, Response rpc.Message](
	c *coordinator, method rpc.Method[Request, Response],
	handler func(*leadership, context.Context, Request, rpc.Reply[Response]),
) {
	method.HandleInline(c.server,
		func(ctx context.Context, request Request, payload *buffer.Buffer, reply rpc.Reply[Response]) {
			payload.Release()
			c.oldCallers.recordRequest(ctx, request)
			if err := checkCallerRole(ctx, request); err != nil {
				reply.Fail(err)
			} else if leader := c.leadership.Load(); leader == nil && mayForward(ctx, request) {
				forwardToLeader(ctx, c, method, request, reply)
			} else if leader == nil {
				reply.Fail(protocol.NewNotLeaderError())
			} else if err := leader.checkRequest(request); err != nil {
				reply.Fail(err)
			} else {
				handler(leader, ctx, request, reply)
			}
		})
}

// handleAdmin serves each call of method on its own goroutine, and only under the volume lease (R17).
func handleAdmin[Request, Response rpc.Message](
	c *coordinator, method rpc.Method[Request, Response],
	handler func(*admin.Service, context.Context, Request) (Response, error),
) {
	handleAdminWithoutLease(c, method,
		func(service *admin.Service, ctx context.Context, request Request) (response Response, err error) {
			if err := c.lease.WaitForOperator(ctx); err != nil {
				return response, err
			}
			return handler(service, ctx, request)
		})
}

func handleAdminWithoutLease[Request, Response rpc.Message](
	c *coordinator, method rpc.Method[Request, Response],
	handler func(*admin.Service, context.Context, Request) (Response, error),
) {
	method.Handle(c.server, func(ctx context.Context, request Request) (response Response, err error) {
		leader := c.leadership.Load()
		if leader == nil {
			return response, protocol.NewNotLeaderError()
		}
		response, err = handler(leader.admin, ctx, request)
		err = proposer.ConvertError(err)
		leader.logAdminCall(ctx, method.GetName(), request, err)
		return response, err
	})
}

func (l *leadership) serveBegin(request *protocol.BeginRequest, reply rpc.Reply[*protocol.BeginResponse]) {
	if err := cmp.Or(l.checkSlot(request.Write), l.checkDataKey(request)); err != nil {
		reply.Fail(err)
		return
	}
	l.transactions.Begin(request, func(response *protocol.BeginResponse, err error) {
		if err == nil {
			response.NeedsSignatures = true
			response.WriteWindowMicros = uint32(l.transactions.GetWriteWindow().Microseconds())
		}
		sendReply(reply, response, err)
	})
}

func (l *leadership) serveCommit(commit *protocol.Commit, reply rpc.Reply[*protocol.Outcome]) {
	l.removeUnsignedVotes(commit)
	volumeIDs := make([]protocol.VolumeID, 0, protocol.VolumeQuorumSize)
	for _, vote := range commit.Votes[:min(len(commit.Votes), protocol.VolumeQuorumSize)] {
		volumeIDs = append(volumeIDs, vote.VolumeId)
	}
	l.transactions.Commit(commit, func(outcome *protocol.Outcome, err error) {
		l.markIssuer.SyncCommit(volumeIDs, outcome, err, func() {
			// With a longer window than the client's, the reply shares the write of the next replies to Begin.
			sendReply(reply.WithWriteWindow(l.transactions.GetWriteWindow()*3/2), outcome, err)
		})
	})
}

func (l *leadership) serveAbort(abort *protocol.Abort, reply rpc.Reply[*protocol.Empty]) {
	l.transactions.Abort(abort, func(_ *protocol.Outcome, err error) { sendReply(reply, &protocol.Empty{}, err) })
}

func (l *leadership) serveKeepalive(request *protocol.KeepaliveRequest, reply rpc.Reply[*protocol.Empty]) {
	l.transactions.Keepalive(request.TransactionIds)
	l.liveness.RecordVotes(request.VoteLatencies)
	l.links.RecordClientReport(request.SilentCoordinatorAddresses)
	reply.Send(&protocol.Empty{}, nil)
}

func (l *leadership) servePositionRequest(request *protocol.PositionRequest, reply rpc.Reply[*protocol.QueueTicket]) {
	l.transactions.TakePosition(request, func(position *protocol.QueueTicket, err error) {
		sendReply(reply, position, err)
	})
}

func (l *leadership) serveRegistration(request *protocol.RegisterVolume, reply rpc.Reply[*protocol.RegisterResponse]) {
	if request.ClusterId != 0 {
		if err := checkClusterID(request.ClusterId, l.clusterID); err != nil {
			reply.Fail(err)
			return
		}
	}
	l.registry.Register(request, func(response *protocol.RegisterResponse, err error) {
		sendReply(reply, response, err)
	})
}
