package volume

import (
	"context"
	"errors"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/chunkstore"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
)

// maxCopyBytes bounds the payload that the copies in progress hold in memory.
const maxCopyBytes = 128 << 20

const sourceRefreshInterval = 5 * time.Second

// refreshSources lets the router learn the other volumes, so that it resolves their names before a copy needs them.
func (v *volume) refreshSources(ctx context.Context) {
	async.RunPeriodically(ctx, sourceRefreshInterval, func() {
		if v.rpcClient.ResolvesNames() && v.canCallCoordinators() {
			v.router.RequestViews()
		}
	})
}

// handleCopy stages a replica that it reads from another volume (R13).
func (v *volume) handleCopy(ctx context.Context, request *protocol.CopyRequest) (*protocol.Vote, error) {
	if _, err := v.admitRequest(request.Stage, accessVote); err != nil {
		return nil, err
	}
	if request.Size == 0 || request.Size > protocol.MaxChunkBytes || len(request.Sources) == 0 {
		return nil, protocol.Errorf(protocol.Code_INVALID_ARGUMENT, "copy has size %d and %d sources",
			request.Size, len(request.Sources))
	}
	waitContext, cancel := context.WithTimeout(ctx, protocol.CopyStepTimeout)
	defer cancel()
	if err := v.copyBytes.Acquire(waitContext, int64(request.Size)); err != nil {
		return nil, protocol.Errorf(protocol.Code_OVERLOADED, "copies in progress hold %d bytes", maxCopyBytes)
	}
	defer v.copyBytes.Release(int64(request.Size))

	payload, err := v.readFirstIntactSource(ctx, request)
	if err != nil {
		return nil, err
	}
	defer payload.Release()
	return v.stageCopy(ctx, request, payload)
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

func (v *volume) readFirstIntactSource(ctx context.Context, request *protocol.CopyRequest) (*buffer.Buffer, error) {
	ctx, cancel := context.WithTimeout(ctx, protocol.CopyTimeout)
	defer cancel()
	var failures error
	for _, source := range request.Sources {
		payload, err := v.readSource(ctx, request, source)
		if err == nil {
			return payload, nil
		}
		failures = errors.Join(failures, err)
		if code := protocol.GetCode(err); code == protocol.Code_REPLICA_CORRUPT || code == protocol.Code_REPLICA_NOT_FOUND {
			routing.NotifyLeader(v.router, protocol.MethodReportDamage, &protocol.MarkDamaged{
				VolumeId: source.Replica.GetVolumeId(),
				Replicas: []*protocol.OwnedReplica{{TransactionId: source.Replica.GetTransactionId(), Owner: request.Stage.Owner}},
			})
		}
	}
	// A source's code is not passed on, because the caller would attribute it to this volume.
	return nil, protocol.Errorf(protocol.Code_UNAVAILABLE, "no source of the copy is readable: %v", failures)
}
