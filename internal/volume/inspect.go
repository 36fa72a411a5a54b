package volume

import (
	"cmp"
	"context"
	"errors"
	"math"
	"os"
	"sync"

	"github.com/zalvora/zalstore/internal/chunkstore"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/volume/cluster"
)

const (
	// inspectionParallelism is the queue depth that one maintenance request presents to the disk.
	inspectionParallelism = 8
	maxListedReplicas     = 2048
)

// inspectReplicas returns the result of inspect for each of ids. It fails only if ctx is done.
func inspectReplicas[Result any](
	ctx context.Context, ids []protocol.TransactionID, inspect func(protocol.TransactionID) Result,
) ([]Result, error) {
	results := make([]Result, len(ids))
	var workers sync.WaitGroup
	for first := range min(inspectionParallelism, len(ids)) {
		workers.Go(func() {
			for index := first; index < len(ids) && ctx.Err() == nil; index += inspectionParallelism {
				results[index] = inspect(ids[index])
			}
		})
	}
	workers.Wait()
	return results, ctx.Err()
}

// readOwners omits the replicas that are gone or whose footer is unreadable. The latter cause an audit.
func (v *volume) readOwners(ctx context.Context, ids []protocol.TransactionID) ([]*protocol.OwnedReplica, error) {
	footers, err := v.readFooters(ctx, ids)
	return footers.Replicas, err
}

// readFooters is readOwners that also returns the checksums.
func (v *volume) readFooters(ctx context.Context, ids []protocol.TransactionID) (*protocol.ReadOwnersResponse, error) {
	descriptions, err := inspectReplicas(ctx, ids, func(id protocol.TransactionID) *chunkstore.Description {
		description, err := v.store.Load().Describe(id)
		if err != nil {
			return nil
		}
		return &description
	})
	footers := &protocol.ReadOwnersResponse{ChunkChecksums: make(map[protocol.TransactionID]uint32, len(ids))}
	for index, description := range descriptions {
		if id := ids[index]; description != nil {
			footers.Replicas = append(footers.Replicas, &protocol.OwnedReplica{TransactionId: id, Owner: description.Owner})
			footers.ChunkChecksums[id] = description.Checksum
		}
	}
	return footers, err
}

func (v *volume) handleCheckReplicas(
	ctx context.Context, request *protocol.CheckReplicasRequest,
) (*protocol.CheckReplicasResponse, error) {
	store, err := v.admitRequest(request, cluster.AccessMaintain)
	if opened := v.store.Load(); opened != nil && request.DiskHash == protocol.HashDiskID(v.member.GetStatus().DiskID[:]) {
		store, err = opened, nil
	}
	if err != nil {
		return nil, err
	}
	// The epoch is read first, so that the checks reflect every loss that its registration reported.
	response := &protocol.CheckReplicasResponse{Epoch: v.member.GetStatus().Epoch}
	faults, err := inspectReplicas(ctx, request.TransactionIds, func(id protocol.TransactionID) (fault error) {
		if request.VerifyPayload {
			_, fault = store.Verify(id)
		} else if !store.HasReplica(id) {
			fault = os.ErrNotExist
		}
		return fault
	})
	mayHideReplicas := request.VerifyPayload && store.HasUnscannedExtents()
	for index, id := range request.TransactionIds {
		if faults[index] != nil {
			response.DamagedTransactionIds = append(response.DamagedTransactionIds, id)
		}
		isAbsent := protocol.GetCode(faults[index]) == protocol.Code_REPLICA_NOT_FOUND
		if errors.Is(faults[index], chunkstore.ErrReadFailed) || isAbsent && mayHideReplicas {
			response.UnreadableTransactionIds = append(response.UnreadableTransactionIds, id)
		}
	}
	return response, err
}

func (v *volume) handleListReplicas(
	_ context.Context, request *protocol.ListReplicasRequest,
) (*protocol.ListReplicasResponse, error) {
	store, err := v.admitRequest(request, cluster.AccessMaintain)
	if err != nil {
		return nil, err
	}
	response := &protocol.ListReplicasResponse{
		LastRetainedTransactionId: v.member.GetLastRetainedID(), RetainedSizes: map[protocol.TransactionID]uint32{},
		HasUnscannedExtents: store.HasUnscannedExtents(), IsSweeping: v.member.Sweep.IsRecorded(),
	}
	if request.StartAfterTransactionId == math.MaxUint64 {
		return v.addRecordedVolumes(response), nil
	}
	limit := int(min(cmp.Or(request.Limit, maxListedReplicas), maxListedReplicas))
	for entry := range store.IterateReplicas(request.StartAfterTransactionId + 1) {
		if entry.TransactionID <= response.LastRetainedTransactionId {
			response.RetainedSizes[entry.TransactionID] = entry.PayloadBytes
		}
		response.TransactionIds = append(response.TransactionIds, entry.TransactionID)
		if len(response.TransactionIds) == limit {
			break
		}
	}
	return v.addRecordedVolumes(response), nil
}

func (v *volume) addRecordedVolumes(page *protocol.ListReplicasResponse) *protocol.ListReplicasResponse {
	if page.LastRetainedTransactionId != 0 && len(page.TransactionIds) == 0 {
		page.RecordedVolumes = v.member.GetRecordedVolumes()
	}
	return page
}

func (v *volume) handleReadOwners(
	ctx context.Context, request *protocol.ReadOwnersRequest,
) (*protocol.ReadOwnersResponse, error) {
	if _, err := v.admitRequest(request, cluster.AccessMaintain); err != nil {
		return nil, err
	}
	return v.readFooters(ctx, request.TransactionIds)
}
