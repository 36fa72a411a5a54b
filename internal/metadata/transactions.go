package metadata

import (
	"slices"

	"github.com/zalvora/zalstore/internal/protocol"
)

// preparedOutcome is shared by all accepted Prepares.
var preparedOutcome = &protocol.Outcome{}

// GetLockName returns the key on whose lock a transaction queues. Copies and the chunks of uploads take no lock.
func GetLockName(prepare *protocol.Prepare) (name ObjectName, takesLock bool) {
	owner := prepare.Write.Owner
	return ObjectName{owner.Bucket, owner.Key}, owner.UploadId == 0 && prepare.Replaces == nil
}

func (m *machine) addTransaction(prepare *protocol.Prepare) {
	m.inDoubt[prepare.TransactionId] = prepare
	if name, takesLock := GetLockName(prepare); takesLock {
		m.lockQueues[name] = append(m.lockQueues[name], prepare)
	}
}

// recordDecision ends a transaction. The first decision in log order is final, because no later command
// finds the transaction in doubt (R2).
func (m *machine) recordDecision(prepare *protocol.Prepare, isCommitted bool, outcome *protocol.Outcome) {
	delete(m.inDoubt, prepare.TransactionId)
	if name, takesLock := GetLockName(prepare); takesLock {
		m.leaveLockQueue(name, prepare)
	}
	m.effects.Decided = append(m.effects.Decided, Decision{Prepare: prepare, IsCommitted: isCommitted, Outcome: outcome})
}

func (m *machine) leaveLockQueue(name ObjectName, prepare *protocol.Prepare) {
	queue := m.lockQueues[name]
	if len(queue) == 1 {
		delete(m.lockQueues, name)
		return
	}
	// Transactions mostly leave at the head, so shift the predecessors, not the successors.
	copy(queue[1:], queue[:slices.Index(queue, prepare)])
	queue[0] = nil
	m.lockQueues[name] = queue[1:]
}

// abortPredecessors aborts the transactions that queue on name with an ID below successorID (R4).
func (m *machine) abortPredecessors(name ObjectName, successorID protocol.TransactionID) {
	for queue := m.lockQueues[name]; len(queue) > 0 && queue[0].TransactionId < successorID; queue = queue[1:] {
		m.recordDecision(queue[0], false, newAborted(queue[0].TransactionId, "a later write to its key took effect"))
	}
}

func newAborted(id protocol.TransactionID, reason string) *protocol.Outcome {
	return newRefusal(protocol.Code_ABORTED, "transaction %s is aborted: %s", protocol.FormatTransactionID(id), reason)
}

func (m *machine) prepareTransaction(prepare *protocol.Prepare) *protocol.Outcome {
	// The watermark's term is the entry's. A refusal here is no Decision: the ID may belong to another transaction,
	// whose replicas must not be discarded.
	id, watermark := prepare.TransactionId, m.state.Watermark
	if id <= watermark || id > watermark|protocol.MaxSequence {
		return newRefusal(protocol.Code_INVALID_ARGUMENT, "transaction ID %s does not follow the watermark %s in its term",
			protocol.FormatTransactionID(id), protocol.FormatTransactionID(watermark))
	}
	m.state.Watermark = id
	if err := validatePrepare(prepare); err != nil {
		refusal := toRefusal(err)
		m.effects.Decided = append(m.effects.Decided, Decision{Prepare: prepare, Outcome: refusal})
		return refusal
	}
	m.addTransaction(prepare)
	m.effects.Prepared = append(m.effects.Prepared, prepare)
	return preparedOutcome
}

// abortTransaction succeeds on a decided transaction too. Only Effects tells what the decision was.
func (m *machine) abortTransaction(abort *protocol.Abort) *protocol.Outcome {
	if prepare := m.inDoubt[abort.TransactionId]; prepare != nil {
		m.recordDecision(prepare, false, newAborted(abort.TransactionId, "the leader logged an abort"))
	}
	return &protocol.Outcome{}
}

func (m *machine) commitTransaction(commit *protocol.Commit) *protocol.Outcome {
	prepare := m.inDoubt[commit.TransactionId]
	if prepare == nil {
		if validateRequest(commit.Request) == nil {
			if outcome := m.findFinalOutcome(commit.Request); outcome != nil {
				return outcome
			}
		}
		return newAborted(commit.TransactionId, "it is not in doubt")
	}
	decide := m.decideWrite
	if prepare.Replaces != nil {
		decide = m.decideCopy
	}
	outcome, isCommitted := decide(prepare, commit.Votes)
	if isCommitted {
		m.recordVotes(prepare, commit.Votes)
	}
	m.recordDecision(prepare, isCommitted, outcome)
	return outcome
}

// decideWrite writes the owner row of a client's transaction, if its request, votes and conditions allow it.
func (m *machine) decideWrite(prepare *protocol.Prepare, votes []*protocol.Vote) (outcome *protocol.Outcome, isCommitted bool) {
	write := prepare.Write
	if outcome = m.findFinalOutcome(write.Request); outcome != nil {
		return outcome, false
	}
	if refusal := m.checkVotes(prepare, votes); refusal != nil {
		return refusal, false // An abort is not the request's outcome (R5).
	}
	if write.Owner.UploadId == 0 {
		outcome = m.putInlineObject(prepare)
	} else {
		outcome = m.putUploadChunk(prepare)
	}
	m.storeOutcome(write.Request, outcome)
	return outcome, outcome.Code == protocol.Code_OK
}
