package txn

import (
	"context"
	"sync"

	"github.com/zalvora/zalstore/internal/protocol"
)

// Keepalive restarts the keepalive timeout of the given transactions.
func (m *Manager) Keepalive(ids []protocol.TransactionID) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, id := range ids {
		if txn := m.transactions[id]; txn != nil {
			txn.idleDuration = 0
		}
	}
}

// advanceKeepaliveTimeout counts one tick and reports whether the leader must now decide txn by itself.
func advanceKeepaliveTimeout(txn *transaction) bool {
	txn.idleDuration += tickInterval
	return txn.idleDuration >= protocol.KeepaliveTimeout
}

func (m *Manager) isInherited(txn *transaction) bool {
	term, _ := protocol.SplitTransactionID(txn.prepare.TransactionId)
	return term < m.config.Proposer.GetTerm()
}

// startPoll polls, in the background, the votes of the idle transactions that isSelected accepts.
func (m *Manager) startPoll(ctx context.Context, isSelected func(*transaction) bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var selected []*transaction
	for _, txn := range m.transactions {
		if txn.activeStepCount.Load() == 0 && len(txn.waitingCommits) == 0 && isSelected(txn) {
			txn.activeStepCount.Add(1)
			selected = append(selected, txn)
		}
	}
	if len(selected) > 0 {
		m.goroutines.Go(func() { m.decideByPoll(ctx, selected) })
	}
}

// decideByPoll commits the transactions that have all of their votes. It aborts the others if their keepalives have
// stopped, and otherwise leaves them to the client that is still staging.
func (m *Manager) decideByPoll(ctx context.Context, transactions []*transaction) {
	votes := m.collectVotes(ctx, transactions)
	commitCount, abortCount := 0, 0
	for _, txn := range transactions {
		id := txn.prepare.TransactionId
		if len(votes[id]) == len(txn.prepare.VolumeIds) {
			m.Commit(&protocol.Commit{TransactionId: id, Votes: votes[id], Request: txn.prepare.Write.Request}, ignoreOutcome)
			commitCount++
		} else if m.isAbandoned(txn) {
			m.Abort(&protocol.Abort{TransactionId: id}, ignoreOutcome)
			abortCount++
		}
		txn.activeStepCount.Add(-1)
	}
	m.config.Logger.Info("polled the votes of in-doubt transactions",
		"transaction_count", len(transactions), "commit_count", commitCount, "abort_count", abortCount)
}

func (m *Manager) isAbandoned(txn *transaction) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return txn.idleDuration >= protocol.KeepaliveTimeout && len(txn.waitingCommits) == 0
}

// collectVotes asks each volume once, and returns every transaction's yes votes in the order of its volumes.
func (m *Manager) collectVotes(ctx context.Context, transactions []*transaction) map[protocol.TransactionID][]*protocol.Vote {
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
