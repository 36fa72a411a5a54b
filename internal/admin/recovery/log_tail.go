package recovery

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/zalvora/zalstore/internal/consensus"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
)

const volumeCallTimeout = 2 * time.Second

// replayLog applies the log in directory. Entries above the stored commit index may have been acknowledged, or a later
// leader may have discarded them. They are applied up to the recorded end of their term. Without that record, they are
// applied up to the first whose index a later term has used, or that would publish freed replicas, and count in
// unprovenTailCount if a later term exists.
func (o *origin) replayLog(ctx context.Context, config Config, directory string) (err error) {
	log, err := consensus.OpenStoppedLog(config.FS, directory, o.store)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, log.Close(), ctx.Err()) }()
	o.cluster, o.address = log.Identity.Cluster, log.Identity.Address
	successor, err := o.newSuccessor(config, directory)
	if err != nil {
		return err
	}
	tailCount, predecessor := log.CountTail(), successor.ProbePredecessor(ctx)
	marks, termEnds := o.gatherMarks(ctx, config.Client)
	committedIndex := o.findCommittedIndex(marks)
	// A later term begins above every committed entry, unless it is that of coordinators that were rolled back.
	hasLaterTerm := predecessor.LastTerm > log.LastTerm && predecessor.LastIndex > committedIndex
	volumes := &replicaProbe{origin: o, client: config.Client, isSilent: map[protocol.VolumeID]bool{}}
	_, latest := o.store.CheckMark(nil)
	term, termID := o.store.GetAppliedState().Term, latest.GetTermId()
	lastTermEnd := slices.Max(append(slices.Collect(maps.Values(termEnds)), 0))
	err = log.ApplyTail(func(entry consensus.Entry) bool {
		if entry.Term != term {
			term, termID = entry.Term, 0
		}
		commands := decodeCommands(entry)
		for _, command := range commands {
			termID = cmp.Or(termID, command.GetSetTermId().GetTermId())
		}
		switch endIndex, hasEnded := termEnds[cmp.Or(termID, term)]; {
		case entry.Index <= committedIndex || predecessor.IsWitnessed && !hasLaterTerm:
			return true
		case hasEnded && endIndex >= committedIndex:
			if entry.Index > endIndex {
				return false
			}
			o.unprovenTailCount = 0 // The entries before a committed one are committed.
			return true
		case hasLaterTerm && entry.Index >= predecessor.LastIndex:
			return false
		case volumes.commitsFreedWrite(ctx, commands, hasLaterTerm):
			return false
		}
		// A repeated recovery knows of later terms only from their recorded ends.
		isChange := func(command *protocol.Command) bool { return command.GetSetTermId() == nil }
		if (hasLaterTerm || entry.Index <= lastTermEnd) && slices.ContainsFunc(commands, isChange) {
			o.unprovenTailCount++
		}
		return true
	})
	o.compareMarks(marks)
	o.appliedTailCount, o.omittedTailCount = tailCount-log.CountTail(), log.CountTail()
	o.hasWholeLog = log.HasEntries && log.CountTail() == 0
	return err
}

// replicaProbe asks the volumes of the old cluster which replicas they hold.
type replicaProbe struct {
	origin   *origin
	client   *rpc.Client
	isSilent map[protocol.VolumeID]bool
}

func decodeCommands(entry consensus.Entry) []*protocol.Command {
	commands := make([]*protocol.Command, len(entry.Commands))
	for index, encoded := range entry.Commands {
		commands[index] = new(protocol.Command)
		_ = commands[index].UnmarshalVT(encoded) // The state machine refuses a malformed command.
	}
	return commands
}

// commitsFreedWrite reports whether commands commit a transaction that some of its volumes lack, and that none is known
// to hold. If needsProof, silent volumes count as lacking it.
func (p *replicaProbe) commitsFreedWrite(ctx context.Context, commands []*protocol.Command, needsProof bool) bool {
	for _, command := range commands {
		commit, isMissing, isHeld := command.GetCommit(), false, false
		for _, vote := range commit.GetVotes() {
			isMissing = isMissing || needsProof
			if hasReplica, isKnown := p.findReplica(ctx, vote.VolumeId, commit.TransactionId); isKnown {
				isMissing, isHeld = isMissing || !hasReplica, isHeld || hasReplica
			}
		}
		if isMissing && !isHeld {
			return true
		}
	}
	return false
}

func (p *replicaProbe) findReplica(
	ctx context.Context, volumeID protocol.VolumeID, id protocol.TransactionID,
) (hasReplica, isKnown bool) {
	volume := p.origin.store.GetVolume(volumeID)
	if volume == nil || p.isSilent[volumeID] {
		return false, false
	}
	ctx, cancel := context.WithTimeout(ctx, volumeCallTimeout)
	defer cancel()
	response, err := protocol.MethodCheckReplicas.Call(ctx, p.client.GetPeer(volume.Address),
		&protocol.CheckReplicasRequest{
			ClusterId: p.origin.cluster.ClusterId, VolumeId: volumeID, TransactionIds: []protocol.TransactionID{id},
			VerifyPayload: true, DiskHash: protocol.HashDiskID(volume.DiskId),
		})
	p.isSilent[volumeID] = err != nil
	return len(response.GetDamagedTransactionIds()) == len(response.GetUnreadableTransactionIds()), err == nil
}
