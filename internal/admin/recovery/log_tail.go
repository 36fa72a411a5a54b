package recovery

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/zalvora/zalstore/internal/consensus"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
)

const volumeCallTimeout = 2 * time.Second

// replayLog applies the log in directory. Entries above the stored commit index may have been acknowledged, or a later
// leader may have discarded them. They are applied up to the recorded end of their term. Without that record, they are
// applied up to the first whose index a later term has used, or that would publish freed replicas. Each applied change
// counts in unprovenTailCount, unless a mark or a recorded end covers it, or the log appears to have the last term.
// From cluster version 2, that does not suffice for a client's write, unless the log is that of a sole voter.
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
	provenIndex, isLastWitnessedTerm := committedIndex, predecessor.IsWitnessed && !hasLaterTerm
	var unprovenWriteCount uint64
	err = log.ApplyTail(func(entry consensus.Entry) bool {
		if entry.Term != term {
			term, termID = entry.Term, 0
		}
		commands := decodeCommands(entry)
		for _, command := range commands {
			termID = cmp.Or(termID, command.GetSetTermId().GetTermId())
		}
		coversEntry := func(mark *protocol.Mark) bool {
			return termID != 0 && mark.TermId == termID && mark.Index >= entry.Index
		}
		endIndex, hasEnded := termEnds[cmp.Or(termID, term)]
		hasEnded = hasEnded && endIndex >= committedIndex
		switch {
		case entry.Index <= committedIndex || slices.ContainsFunc(marks, coversEntry) || hasEnded && entry.Index <= endIndex:
			// The entries before a committed one are committed.
			provenIndex, o.unprovenTailCount, unprovenWriteCount = max(provenIndex, entry.Index), 0, 0
			return true
		case hasEnded, hasLaterTerm && entry.Index >= predecessor.LastIndex:
			return false
		case !isLastWitnessedTerm && volumes.commitsFreedWrite(ctx, commands, hasLaterTerm):
			return false
		}
		if slices.ContainsFunc(commands, func(command *protocol.Command) bool { return command.GetSetTermId() == nil }) {
			o.unprovenTailCount++
		}
		if slices.ContainsFunc(commands, isWrite) {
			unprovenWriteCount++
		}
		return true
	})
	// A later term would be known to every voter or to the witnesses (R17). The volumes expose an old copy of a voter.
	excludesLaterTerm := slices.Contains(predecessor.Voters, o.address) && !hasLaterTerm &&
		(predecessor.IsWitnessed || len(predecessor.Voters) == 1)
	if excludesLaterTerm && findLastRecordedIndex(marks, termEnds) <= provenIndex {
		o.unprovenTailCount = 0
		// No volume knows a term that began and ended during an outage of all volumes. An acknowledged write has a mark
		// from version 2, unless that call timed out, so one without a mark can be neither applied nor omitted safely.
		if len(predecessor.Voters) > 1 && o.store.GetClusterVersion() >= protocol.ClusterVersion2 {
			o.unprovenTailCount = unprovenWriteCount
		}
	}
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

func isWrite(command *protocol.Command) bool {
	return command.GetCommit() != nil || command.GetMutation() != nil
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
