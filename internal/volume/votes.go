package volume

import (
	"context"
	"errors"

	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/base/chunkcipher"
	"github.com/zalvora/zalstore/internal/chunkstore"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
	"github.com/zalvora/zalstore/internal/volume/cluster"
)

func (v *volume) handleStage(
	_ context.Context, request *protocol.StageRequest, payload *buffer.Buffer, reply rpc.Reply[*protocol.Vote],
) {
	defer payload.Release()
	if request.Owner.GetFragment() != nil {
		reply.Fail(protocol.Errorf(protocol.Code_INVALID_ARGUMENT, "owner describes a fragment, which only a copy writes"))
		return
	}
	hints := chunkstore.StageHints{IsBackground: request.Owner.GetUploadId() != 0, IsReadSoon: request.IsReadSoon}
	hints.FullnessLimit = protocol.PutFullnessLimit
	// A shorter window means fewer writers, whose rate the wait would lower (journal/group-commit.md).
	hints.MayShareSync = !hints.IsBackground && int64(request.WriteWindowMicros) >= protocol.MaxWriteWindow.Microseconds()
	v.stageReplica(request, payload, hints, func(vote *protocol.Vote, err error) {
		if err != nil {
			v.metrics.refusedStages.WithLabelValues(protocol.GetCode(err).String()).Inc()
			reply.Fail(err)
			return
		}
		if request.NeedsSignature {
			diskID := v.member.GetStatus().DiskID[:]
			vote.Signature = v.voteSigner.ComputeSignature(vote, diskID, request.ClusterId, request.TransactionId)
		}
		reply.Send(vote, nil)
	})
}

// stageReplica does not block. It calls done with a vote once the replica is durable.
func (v *volume) stageReplica(
	request *protocol.StageRequest, payload *buffer.Buffer, hints chunkstore.StageHints,
	done func(*protocol.Vote, error),
) {
	store, err := v.admitRequest(request, cluster.AccessVote)
	if err == nil {
		err = v.member.CheckTerm(request.TransactionId)
	}
	var hash chunkcipher.RootKeyHash
	if err == nil {
		hash, err = v.member.FindUnrecordedRootKey(request.Seal)
	}
	if err != nil {
		done(nil, err)
		return
	}
	if hash != 0 {
		payload.Retain()
		resume := func(err error) {
			defer payload.Release()
			if err != nil {
				done(nil, err)
				return
			}
			v.stageReplica(request, payload, hints, done)
		}
		if err := v.queueReadJob(func() { resume(v.member.RecordRootKey(context.Background(), hash)) }); err != nil {
			resume(err)
		}
		return
	}
	hints.Seal = request.Seal
	store.Stage(request.TransactionId, request.Owner, request.Checksum, payload, hints, func(err error) {
		if err == nil {
			done(v.castVote(request.Checksum))
			return
		}
		if errors.Is(err, chunkstore.ErrExists) {
			err = v.queueReadJob(func() { done(v.repeatVote(request)) })
		}
		if err != nil {
			done(nil, err)
		}
	})
}

// castVote votes for a replica that is durable.
func (v *volume) castVote(checksum uint32) (*protocol.Vote, error) {
	// Reading the position before the status keeps it at or below the one that a concurrent registration reports.
	position := v.store.Load().GetPosition()
	current := v.member.GetStatus()
	if err := current.CheckAccess(cluster.AccessVote); err != nil {
		return nil, err
	}
	if v.HasUnlinkedFiles() {
		return nil, protocol.Errorf(protocol.Code_UNAVAILABLE, "files of volume %d were unlinked", current.VolumeID)
	}
	v.metrics.votes.Inc()
	return &protocol.Vote{
		VolumeId: current.VolumeID, Epoch: current.Epoch, LogPosition: position.Sequence, Checksum: checksum,
		SupportedVersion: protocol.SupportedClusterVersion,
	}, nil
}

func (v *volume) voteForStoredReplica(id protocol.TransactionID) (*protocol.Vote, error) {
	store := v.store.Load()
	description, err := store.Describe(id)
	if err != nil {
		return nil, err
	}
	if !store.HasReplica(id) {
		return nil, protocol.Errorf(protocol.Code_REPLICA_CORRUPT, "replica %s is damaged",
			protocol.FormatTransactionID(id))
	}
	return v.castVote(description.Checksum)
}

// repeatVote answers a Stage for a replica that exists. The stored bytes are kept, because they may have been voted on.
func (v *volume) repeatVote(request *protocol.StageRequest) (*protocol.Vote, error) {
	vote, err := v.voteForStoredReplica(request.TransactionId)
	if err == nil && vote.Checksum != request.Checksum {
		return nil, protocol.Errorf(protocol.Code_INVALID_ARGUMENT, "replica %s exists with checksum %08x, not %08x",
			protocol.FormatTransactionID(request.TransactionId), vote.Checksum, request.Checksum)
	}
	return vote, err
}

func (v *volume) handlePollVotes(
	ctx context.Context, request *protocol.PollVotesRequest,
) (*protocol.PollVotesResponse, error) {
	if _, err := v.admitRequest(request, cluster.AccessVote); err != nil {
		return nil, err
	}
	votes, err := inspectReplicas(ctx, request.TransactionIds, func(id protocol.TransactionID) *protocol.Vote {
		vote, _ := v.voteForStoredReplica(id) // The response omits a replica without a vote.
		return vote
	})
	response := &protocol.PollVotesResponse{Votes: map[protocol.TransactionID]*protocol.Vote{}}
	for index, vote := range votes {
		if vote != nil {
			response.Votes[request.TransactionIds[index]] = vote
		}
	}
	return response, err
}
