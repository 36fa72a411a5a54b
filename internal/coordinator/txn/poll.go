package txn

import (
	"context"
	"sync"

	"github.com/zalvora/zalstore/internal/protocol"
)

// startPoll decides transactions by their votes, in the background, and then ends their poll steps.
func (m *Manager) startPoll(ctx context.Context, transactions []*transaction) {
	if len(transactions) == 0 {
		return
	}
	m.goroutines.Go(func() {
		votes := m.collectVotes(ctx, transactions)
		commitCount, abortCount := 0, 0
		for _, txn := range transactions {
			switch isCommit, isProposed := m.decideByVotes(txn, votes[txn.prepare.TransactionId]); {
			case isCommit:
				commitCount++
			case isProposed:
				abortCount++
			}
			m.timers.endStep(txn)
		}
		m.config.Logger.Info("polled the votes of in-doubt transactions",
			"transaction_count", len(transactions), "commit_count", commitCount, "abort_count", abortCount)
	})
}

// decideByVotes commits txn if it has all of its votes, and otherwise aborts it if its keepalives have stopped. It
// proposes nothing if a decision or a late keepalive has arrived during the poll, because a leader that is late with
// keepalives is overloaded, and a second decision would add to the load.
//
// It also aborts txn if its commit cannot be dated (R27). Nothing else is logged then, so each election would restart
// the deadline of txn while reads find its key unchanged.
func (m *Manager) decideByVotes(txn *transaction, votes []*protocol.Vote) (isCommit, isProposed bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	id := txn.prepare.TransactionId
	commit := &protocol.Commit{TransactionId: id, Votes: votes, Request: txn.prepare.Write.Request}
	isUndatable := m.config.Proposer.IsUndatable(&protocol.Command{Operation: &protocol.Command_Commit{Commit: commit}})
	// Votes do not show that the fragments of a conversion are right (R29).
	mustAbort := isUndatable || txn.prepare.GetKind() == protocol.KindConversion
	switch needsDecision, hasExpired := m.timers.getPollState(txn); {
	case needsDecision && !mustAbort && len(votes) == len(txn.prepare.VolumeIds):
		m.commitInOrder(txn, m.encodeCommit(commit), ignoreOutcome)
		return true, true
	case needsDecision && (hasExpired || mustAbort):
		abort := &protocol.Command_Abort{Abort: &protocol.Abort{TransactionId: id}}
		m.proposeDecision(txn, m.config.Proposer.Encode(&protocol.Command{Operation: abort}), ignoreOutcome)
		return false, true
	default:
		return false, false
	}
}

// collectVotes asks each volume once, and returns every transaction's yes votes in the order of its volumes.
func (m *Manager) collectVotes(
	ctx context.Context, transactions []*transaction,
) map[protocol.TransactionID][]*protocol.Vote {
	type volumePoll struct {
		ids   []protocol.TransactionID
		votes map[protocol.TransactionID]*protocol.Vote
	}
	polls := map[protocol.VolumeID]*volumePoll{}
	for _, txn := range transactions {
		for _, volumeID := range txn.prepare.VolumeIds {
			if polls[volumeID] == nil {
				polls[volumeID] = &volumePoll{}
			}
			polls[volumeID].ids = append(polls[volumeID].ids, txn.prepare.TransactionId)
		}
	}
	var calls sync.WaitGroup
	for volumeID, poll := range polls {
		calls.Go(func() { poll.votes = m.pollVolume(ctx, volumeID, poll.ids) })
	}
	calls.Wait()

	votes := make(map[protocol.TransactionID][]*protocol.Vote, len(transactions))
	for _, txn := range transactions {
		id := txn.prepare.TransactionId
		for _, volumeID := range txn.prepare.VolumeIds {
			if vote := polls[volumeID].votes[id]; vote != nil {
				votes[id] = append(votes[id], vote)
			}
		}
	}
	return votes
}

func (m *Manager) pollVolume(
	ctx context.Context, volumeID protocol.VolumeID, ids []protocol.TransactionID,
) map[protocol.TransactionID]*protocol.Vote {
	volume := m.config.GetVolumes().GetVolume(volumeID)
	if volume.State == protocol.VolumeState_VOLUME_REMOVED {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, protocol.VotePollTimeout)
	defer cancel()
	request := &protocol.PollVotesRequest{ClusterId: m.config.ClusterID, VolumeId: volumeID, TransactionIds: ids}
	response, err := protocol.MethodPollVotes.Call(ctx, m.config.Client.GetPeer(volume.Address), request)
	if err != nil {
		m.config.Logger.Debug("poll for votes failed", "volume_id", volumeID, "error", err)
		return nil
	}
	return response.Votes
}
