package consensus

import (
	"context"
	"errors"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/consensus/raftlog"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
	"github.com/zalvora/zalstore/internal/rpc"
)

// catchUpSource serves the log and checkpoints to joining members and to backups, and compacts the log behind them.
type catchUpSource struct {
	*storage
	isNonVoting func() bool
	checkpoints checkpointLease
	// fullLogBytes limits the log since the disk became full, or is 0. Only runCompaction uses it.
	fullLogBytes int64
}

func (s *catchUpSource) serve(server *rpc.Server) {
	consensuspb.MethodFetchEntries.HandleWithPayload(server, s.handleFetchEntries)
	consensuspb.MethodOpenCheckpoint.Handle(server, s.handleOpenCheckpoint)
	consensuspb.MethodReadCheckpoint.HandleWithPayload(server, s.handleReadCheckpoint)
}

func (s *catchUpSource) handleFetchEntries(
	_ context.Context, request *consensuspb.FetchEntriesRequest, _ *buffer.Buffer,
) (*consensuspb.FetchEntriesResponse, *buffer.Buffer, error) {
	if err := s.checkClusterID(request.ClusterId); err != nil {
		return nil, nil, err
	}
	previous := request.Previous
	copiedCheckpoint := s.checkpoints.renew(request.CheckpointId, previous.GetIndex())
	// The stored commit index trails the applied index. The latter says nothing about a log that lacks the applied
	// entry, so that is checked before the log is read.
	var appliedIndex uint64
	if applied := s.applier.getState(); s.log.HasEntry(applied.index, applied.term) {
		appliedIndex = applied.index
	}
	slice, err := s.log.ReadEntries(previous.GetIndex()+1, copyBatchBytes)
	entries := limitEntries(slice.Entries, copyBatchBytes)
	response := &consensuspb.FetchEntriesResponse{
		Last: getLastPosition(slice.State), CommitIndex: max(slice.State.Commit, appliedIndex),
	}
	switch {
	case errors.Is(err, raftlog.ErrCorrupt):
		// A starting member waits for these entries as long as this one reports them.
		if !s.canReplaceDamagedEntries(previous.GetIndex(), copiedCheckpoint) {
			return nil, nil, s.reportFailure(err)
		}
		s.config.Logger.Error("offering a checkpoint in place of damaged log entries", "error", err)
		fallthrough
	case errors.Is(err, raftlog.ErrCompacted):
		response.IsCompacted = true
		return response, nil, nil
	case err != nil:
		return nil, nil, err
	case previous.GetIndex() == 0 && uint64(len(entries)) < appliedIndex:
		// An empty member loads a checkpoint faster than it applies a log of more than one batch.
		response.IsCompacted = true
		return response, nil, nil
	case slice.PreviousTerm != previous.GetTerm():
		return response, nil, nil
	case request.PreviousEntry != nil && contradictsDigest(s.readEntry(previous.GetIndex()), request.PreviousEntry):
		response.HasDiverged = true
		return response, nil, nil
	}
	encoded, err := proto.Marshal(&raftpb.Message{Entries: entries})
	return response, buffer.Wrap(encoded), err
}

// canReplaceDamagedEntries reports whether a checkpoint can take a receiver at previousIndex past the damage in the
// log. It cannot if the damaged entries are unapplied, or if the receiver has discarded copiedCheckpoint as invalid.
func (s *catchUpSource) canReplaceDamagedEntries(previousIndex uint64, copiedCheckpoint *consensuspb.Checkpoint) bool {
	_, err := s.log.ReadEntries(max(previousIndex, s.applier.getState().index)+1, copyBatchBytes)
	return !errors.Is(err, raftlog.ErrCorrupt) && previousIndex >= copiedCheckpoint.GetApplied().GetIndex()
}
