package volume

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
	"github.com/zalvora/zalstore/internal/rpc"
)

// This file holds every path that removes a replica. Each needs an explicit decision of the volume's own cluster (R3, R7).

const resolveBatchReplicas = 1024

func (v *volume) handleApplyDecisions(_ context.Context, request *protocol.DecisionsRequest, payload *buffer.Buffer, reply rpc.Reply[*protocol.Empty]) {
	payload.Release()
	store, err := v.admitRequest(request, accessMaintain)
	if err != nil {
		reply.Fail(err)
		return
	}
	store.Publish(request.PublishTransactionIds)
	v.removeReplicas(request.DiscardTransactionIds)
	reply.Send(&protocol.Empty{}, nil)
}

func (v *volume) handleDeleteReplicas(ctx context.Context, request *protocol.DeleteReplicasRequest) (*protocol.Empty, error) {
	store, err := v.admitRequest(request, accessMaintain)
	if err != nil {
		return nil, err
	}
	v.removeReplicas(request.TransactionIds)
	if err := store.Sync(ctx); err != nil {
		return nil, err
	}
	return &protocol.Empty{}, v.recordDeletions(ctx, request)
}

// runResolver settles the staged replicas whose decision was lost, or arrived before their payload (R6).
func (v *volume) runResolver(ctx context.Context) {
	// IDs rise with time, so the replicas up to the last one that was staged a round ago are overdue.
	var lastOverdueID protocol.TransactionID = math.MaxUint64
	for async.Sleep(ctx, protocol.ResolveInterval) {
		if !v.canCallCoordinators() {
			continue
		}
		if err := v.resolveStagedReplicas(ctx, lastOverdueID); err != nil && ctx.Err() == nil {
			v.logger.Warn("resolving staged replicas failed", "error", err)
		}
		lastOverdueID = 0
		for entry := range v.store.Load().IterateStagedReplicas() {
			lastOverdueID = entry.TransactionID
		}
	}
}

func (v *volume) resolveStagedReplicas(ctx context.Context, lastID protocol.TransactionID) error {
	var ids []protocol.TransactionID
	resolveBatch := func() error {
		replicas, err := v.readOwners(ctx, ids)
		if err == nil {
			_, err = v.resolveReplicas(ctx, replicas)
		}
		ids = ids[:0]
		return err
	}
	for entry := range v.store.Load().IterateStagedReplicas() {
		if entry.TransactionID > lastID {
			break
		}
		if ids = append(ids, entry.TransactionID); len(ids) == resolveBatchReplicas {
			if err := resolveBatch(); err != nil {
				return err
			}
		}
	}
	return resolveBatch()
}

// resolveReplicas publishes the live replicas and removes the dead ones. It returns their IDs by resolution.
func (v *volume) resolveReplicas(ctx context.Context, replicas []*protocol.OwnedReplica) (map[protocol.Resolution][]protocol.TransactionID, error) {
	if len(replicas) == 0 {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, coordinatorCallTimeout)
	defer cancel()
	current := v.status.Load()
	response, err := routing.CallAny(ctx, v.router, protocol.MethodResolve, &protocol.ResolveRequest{
		ClusterId: current.ClusterID, VolumeId: current.VolumeID, Replicas: replicas,
	})
	if err != nil {
		return nil, err
	}
	if response.ClusterId != current.ClusterID || len(response.Resolutions) != len(replicas) {
		return nil, fmt.Errorf("cluster %016x returned %d resolutions, expected %d from cluster %016x",
			response.ClusterId, len(response.Resolutions), len(replicas), current.ClusterID)
	}
	resolved := map[protocol.Resolution][]protocol.TransactionID{}
	for position, resolution := range response.Resolutions {
		resolved[resolution] = append(resolved[resolution], replicas[position].TransactionId)
		if resolution == protocol.Resolution_RESOLUTION_DEAD && replicas[position].IsAuditedWithoutOwner {
			// If the payload was damaged first, the loss of the footer caused no audit, and a row may still name it.
			v.store.Load().RequestAudit()
		}
	}
	v.store.Load().Publish(resolved[protocol.Resolution_RESOLUTION_LIVE])
	v.removeReplicas(resolved[protocol.Resolution_RESOLUTION_DEAD])
	return resolved, nil
}

// removeReplicas spares the retained replicas. It publishes them instead, so that they are not resolved over and over.
func (v *volume) removeReplicas(ids []protocol.TransactionID) {
	store := v.store.Load()
	if lastID := v.getLastRetainedID(); lastID != 0 {
		store.Publish(ids)
		ids = slices.DeleteFunc(slices.Clone(ids), func(id protocol.TransactionID) bool { return id <= lastID })
	}
	store.Remove(ids)
}
