package metadata

import (
	"slices"

	"github.com/zalvora/zalstore/internal/protocol"
)

// transaction is an in-doubt write or copy of one chunk.
type transaction struct {
	prepare *protocol.Prepare
	// unwrittenRow is the transaction's row until the end of the batch that prepared it. A transaction that is decided
	// in the same batch never gets a row.
	unwrittenRow []byte
}

// getLockName returns the key on whose lock the transaction queues. Copies and the chunks of uploads take no lock.
func (t *transaction) getLockName() (name objectName, takesLock bool) {
	owner := t.prepare.Write.Owner
	return objectName{owner.Bucket, owner.Key}, owner.UploadId == 0 && t.prepare.Replaces == nil
}

func (m *machine) loadTransactions(r *reader) {
	for command := range decodeRecords[protocol.Command](r, r.scanPrefix(newKey(tableInDoubt))) {
		m.addTransaction(&transaction{prepare: command.GetPrepare()})
	}
}

func (m *machine) writeNewTransactions() {
	for _, t := range m.newTransactions {
		if t.unwrittenRow != nil {
			m.batch.set(makeInDoubtKey(t.prepare.TransactionId), t.unwrittenRow)
			t.unwrittenRow = nil
		}
	}
	clear(m.newTransactions)
	m.newTransactions = m.newTransactions[:0]
}

func (m *machine) addTransaction(t *transaction) {
	m.inDoubt[t.prepare.TransactionId] = t
	if name, takesLock := t.getLockName(); takesLock {
		m.lockQueues[name] = append(m.lockQueues[name], t)
	}
}

// recordDecision ends t. The first decision in log order is final, because no later command finds t (R2).
func (m *machine) recordDecision(t *transaction, isCommitted bool, outcome *protocol.Outcome) {
	delete(m.inDoubt, t.prepare.TransactionId)
	if name, takesLock := t.getLockName(); takesLock {
		m.leaveLockQueue(name, t)
	}
	if t.unwrittenRow == nil {
		m.batch.deleteWrittenOnce(makeInDoubtKey(t.prepare.TransactionId))
	}
	t.unwrittenRow = nil
	m.effects.Decided = append(m.effects.Decided, Decision{Prepare: t.prepare, IsCommitted: isCommitted, Outcome: outcome})
}

func (m *machine) leaveLockQueue(name objectName, t *transaction) {
	queue := m.lockQueues[name]
	if len(queue) == 1 {
		delete(m.lockQueues, name)
		return
	}
	// Transactions mostly leave at the head, so shift the predecessors, not the successors.
	copy(queue[1:], queue[:slices.Index(queue, t)])
	queue[0] = nil
	m.lockQueues[name] = queue[1:]
}

// abortPredecessors aborts the transactions that queue on name with an ID below successorID (R4).
func (m *machine) abortPredecessors(name objectName, successorID protocol.TransactionID) {
	for queue := m.lockQueues[name]; len(queue) > 0 && queue[0].prepare.TransactionId < successorID; queue = queue[1:] {
		m.recordDecision(queue[0], false, newAborted(queue[0].prepare.TransactionId, "a later write to its key took effect"))
	}
}

func newAborted(id protocol.TransactionID, reason string) *protocol.Outcome {
	return newRefusal(protocol.Code_ABORTED, "transaction %s is aborted: %s", protocol.FormatTransactionID(id), reason)
}

func (m *machine) prepareTransaction(prepare *protocol.Prepare, encodedCommand []byte) *protocol.Outcome {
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
	t := &transaction{prepare: prepare, unwrittenRow: encodedCommand}
	m.addTransaction(t)
	m.newTransactions = append(m.newTransactions, t)
	m.effects.Prepared = append(m.effects.Prepared, prepare)
	return &protocol.Outcome{}
}

// abortTransaction succeeds on a decided transaction too. Only Effects tells what the decision was.
func (m *machine) abortTransaction(abort *protocol.Abort) *protocol.Outcome {
	if t := m.inDoubt[abort.TransactionId]; t != nil {
		m.recordDecision(t, false, newAborted(abort.TransactionId, "the leader logged an abort"))
	}
	return &protocol.Outcome{}
}

func (m *machine) commitTransaction(commit *protocol.Commit) *protocol.Outcome {
	t := m.inDoubt[commit.TransactionId]
	if t == nil {
		if validateRequest(commit.Request) == nil {
			if outcome := m.findFinalOutcome(commit.Request); outcome != nil {
				return outcome
			}
		}
		return newAborted(commit.TransactionId, "it is not in doubt")
	}
	decide := m.decideWrite
	if t.prepare.Replaces != nil {
		decide = m.decideCopy
	}
	outcome, isCommitted := decide(t.prepare, commit.Votes)
	if isCommitted {
		m.recordVotes(t.prepare, commit.Votes)
	}
	m.recordDecision(t, isCommitted, outcome)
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
