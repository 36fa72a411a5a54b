package coordinator

import (
	"context"
	"slices"

	"github.com/zalvora/zalstore/internal/coordinator/proposer"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
)

// serveDamageReport takes a volume's word only for its own replicas. A report about the source of a copy is confirmed
// with that source.
func (l *leadership) serveDamageReport(
	ctx context.Context, request *protocol.MarkDamaged, reply rpc.Reply[*protocol.Empty],
) {
	if rpc.GetPeerRole(ctx) != rpc.RoleVolume || l.liveness.IsHeartbeatConnection(request.VolumeId, ctx.Done()) {
		l.logDamageReport(request, reply)
		return
	}
	l.goroutines.Go(func() {
		if err := l.removeIntactReplicas(ctx, request); err != nil {
			reply.Fail(protocol.WithCode(protocol.Code_UNAVAILABLE, err))
			return
		}
		l.logDamageReport(request, reply)
	})
}

// removeIntactReplicas removes the replicas from report that their volume can verify.
func (l *leadership) removeIntactReplicas(ctx context.Context, report *protocol.MarkDamaged) error {
	ctx, cancel := context.WithTimeout(ctx, protocol.CopyTimeout)
	defer cancel()
	check := &protocol.CheckReplicasRequest{ClusterId: l.clusterID, VolumeId: report.VolumeId, VerifyPayload: true}
	for _, replica := range report.Replicas {
		check.TransactionIds = append(check.TransactionIds, replica.TransactionId)
	}
	peer := l.client.GetPeer(l.store.GetVolume(report.VolumeId).GetAddress())
	response, err := protocol.MethodCheckReplicas.Call(ctx, peer, check)
	damagedIDs := slices.Sorted(slices.Values(response.GetDamagedTransactionIds()))
	report.Replicas = slices.DeleteFunc(report.Replicas, func(replica *protocol.OwnedReplica) bool {
		_, isDamaged := slices.BinarySearch(damagedIDs, replica.TransactionId)
		return !isDamaged
	})
	return err
}

func (l *leadership) logDamageReport(request *protocol.MarkDamaged, reply rpc.Reply[*protocol.Empty]) {
	// After a restore to a lower cluster version, the description of one fragment would get the whole report refused.
	for _, replica := range request.Replicas {
		if replica.GetOwner() != nil {
			replica.Owner.Fragment = nil
		}
	}
	command := &protocol.Command{Operation: &protocol.Command_MarkDamaged{MarkDamaged: request}}
	l.proposer.Submit(command, func(outcome *protocol.Outcome, err error) {
		sendReply(reply, &protocol.Empty{}, proposer.RequireSuccess(outcome, err))
	})
}

// mayForward is false for a request that the leader would trust more if it came from a coordinator.
func mayForward(ctx context.Context, request rpc.Message) bool {
	_, isDamageReport := request.(*protocol.MarkDamaged)
	return !isDamageReport || rpc.GetPeerRole(ctx) != rpc.RoleVolume
}
