package volume

import (
	"context"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/chunkstore"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/volume/cluster"
)

// maxCopyBytes bounds the payload that the copies in progress hold in memory.
const maxCopyBytes = 128 << 20

const sourceRefreshInterval = 5 * time.Second

// refreshSources lets the router learn the other volumes, so that it resolves their names before a copy needs them.
func (v *volume) refreshSources(ctx context.Context) {
	async.RunPeriodically(ctx, sourceRefreshInterval, v.member.RefreshVolumeAddresses)
}

// handleCopy stages a replica that it reads from another volume (R13).
func (v *volume) handleCopy(ctx context.Context, request *protocol.CopyRequest) (*protocol.Vote, error) {
	if _, err := v.admitRequest(request.Stage, cluster.AccessVote); err != nil {
		return nil, err
	}
	if request.Size == 0 || request.Size > protocol.MaxChunkBytes || len(request.Sources) == 0 {
		return nil, protocol.Errorf(protocol.Code_INVALID_ARGUMENT, "copy has size %d and %d sources",
			request.Size, len(request.Sources))
	}
	memoryBytes := int64(request.Size)
	if request.StripedChunk != nil {
		memoryBytes *= 2 // The chunk, and the fragments from which it is decoded.
	} else if request.Stage.Owner.GetFragment() != nil {
		memoryBytes /= protocol.MinDataFragmentCount
	}
	if err := v.acquireCopyBytes(ctx, memoryBytes); err != nil {
		return nil, err
	}
	defer v.copyBytes.Release(memoryBytes)

	payload, err := v.readCopy(ctx, request)
	if err != nil {
		return nil, err
	}
	defer payload.Release()
	return v.stageCopy(ctx, request, payload)
}

func (v *volume) acquireCopyBytes(ctx context.Context, byteCount int64) error {
	ctx, cancel := context.WithTimeout(ctx, protocol.CopyStepTimeout)
	defer cancel()
	if err := v.copyBytes.Acquire(ctx, byteCount); err != nil {
		return protocol.Errorf(protocol.Code_OVERLOADED, "copies in progress hold %d bytes", maxCopyBytes)
	}
	return nil
}

// stageCopy waits for the vote or for ctx, because a stopping volume drops the read job that would repeat a vote.
func (v *volume) stageCopy(
	ctx context.Context, request *protocol.CopyRequest, payload *buffer.Buffer,
) (*protocol.Vote, error) {
	hints := chunkstore.StageHints{IsBackground: true, FullnessLimit: protocol.CopyFullnessLimit}
	if request.MayFillVolume {
		hints.FullnessLimit = protocol.UrgentCopyFullnessLimit
	}
	var vote *protocol.Vote
	results := make(chan error, 1)
	v.stageReplica(request.Stage, payload, hints, func(stageVote *protocol.Vote, err error) {
		vote = stageVote
		results <- err
	})
	select {
	case err := <-results:
		return vote, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// readCopy gives up once the leader has not extended the copy for protocol.CopyTimeout.
func (v *volume) readCopy(ctx context.Context, request *protocol.CopyRequest) (*buffer.Buffer, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timeout := time.AfterFunc(protocol.CopyTimeout, cancel)
	defer timeout.Stop()
	v.copyTimeouts.Store(request.Stage.TransactionId, timeout)
	defer v.copyTimeouts.CompareAndDelete(request.Stage.TransactionId, timeout)
	if request.Stage.Owner.GetFragment() != nil || request.StripedChunk != nil {
		return v.buildFragment(ctx, request)
	}
	content, table, err := v.readFromReplicas(ctx, request)
	request.Stage.Seal = table.GetSeal(int(request.Size))
	return content, err
}

func (v *volume) handleExtendCopies(
	_ context.Context, request *protocol.ExtendCopiesRequest,
) (*protocol.ExtendCopiesResponse, error) {
	if _, err := v.admitRequest(request, cluster.AccessVote); err != nil {
		return nil, err
	}
	response := &protocol.ExtendCopiesResponse{}
	for _, id := range request.TransactionIds {
		value, _ := v.copyTimeouts.Load(id)
		if timeout, isReading := value.(*time.Timer); isReading && timeout.Stop() {
			timeout.Reset(protocol.CopyTimeout)
			response.IsAnyReading = true
		}
	}
	return response, nil
}
