package volume

import (
	"context"

	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
	"github.com/zalvora/zalstore/internal/volume/cluster"
)

func (v *volume) handleApplyDecisions(
	_ context.Context, request *protocol.DecisionsRequest, payload *buffer.Buffer, reply rpc.Reply[*protocol.Empty],
) {
	payload.Release()
	store, err := v.admitRequest(request, cluster.AccessMaintain)
	if err != nil {
		reply.Fail(err)
		return
	}
	v.member.ObserveCommits(request)
	store.Publish(request.PublishTransactionIds)
	reply.Send(&protocol.Empty{}, nil)
}

// handleDeleteReplicas fails unless it may erase all of the request's replicas, so that they stay in their queue.
func (v *volume) handleDeleteReplicas(
	ctx context.Context, request *protocol.DeleteReplicasRequest,
) (*protocol.Empty, error) {
	store, err := v.admitRequest(request, cluster.AccessMaintain)
	if err != nil {
		return nil, err
	}
	if len(request.QueueRanges) > 0 {
		// Each voter reads a range of its queue, which costs far less than looking up the owners.
		evidence := &protocol.ConfirmErasureRequest{QueueRanges: request.QueueRanges}
		_, err = v.eraseReplicas(ctx, request.TransactionIds, evidence)
	} else {
		var replicas []*protocol.OwnedReplica
		if replicas, err = v.readOwners(ctx, request.TransactionIds); err == nil {
			_, err = v.eraseDeadReplicas(ctx, replicas)
		}
	}
	if err != nil {
		return nil, err
	}
	if err := store.Sync(ctx); err != nil {
		return nil, err
	}
	return &protocol.Empty{}, v.member.RecordDeletions(ctx, request)
}
