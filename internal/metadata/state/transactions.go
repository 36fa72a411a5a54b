package state

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/zalvora/zalstore/internal/protocol"
)

// preparedOutcome is shared by all accepted Prepares.
var preparedOutcome = &protocol.Outcome{}

// recordDecision ends a transaction. The first decision in log order is final, because no later command
// finds the transaction in doubt (R2).
func (m *Machine) recordDecision(prepare *protocol.Prepare, isCommitted bool, outcome *protocol.Outcome) {
	m.transactions.remove(prepare)
	m.effects.Decided = append(m.effects.Decided, Decision{
		Prepare: prepare, IsCommitted: isCommitted, Outcome: outcome,
	})
}

// abortPredecessors aborts the transactions that queue on name with an ID below successorID (R4).
func (m *Machine) abortPredecessors(name ObjectName, successorID protocol.TransactionID) {
	queue := m.transactions.lockQueues[name]
	for ; len(queue) > 0 && queue[0].TransactionId < successorID; queue = queue[1:] {
		m.recordDecision(queue[0], false, newAborted(queue[0].TransactionId, "a later write to its key took effect"))
	}
}

func newAborted(id protocol.TransactionID, reason string) *protocol.Outcome {
	return newRefusal(protocol.Code_ABORTED, "transaction %s is aborted: %s", protocol.FormatTransactionID(id), reason)
}

func (m *Machine) prepareTransaction(prepare *protocol.Prepare) *protocol.Outcome {
	// The watermark's term is the entry's. A refusal here is no Decision: the ID may belong to another transaction,
	// whose replicas must not be discarded.
	id, watermark := prepare.TransactionId, m.state.Watermark
	if id <= watermark || id > watermark|protocol.MaxSequence {
		return newRefusal(protocol.Code_INVALID_ARGUMENT,
			"transaction ID %s does not follow the watermark %s in its term",
			protocol.FormatTransactionID(id), protocol.FormatTransactionID(watermark))
	}
	m.state.Watermark = id
	if refusal := m.checkPrepare(prepare); refusal != nil {
		m.effects.Decided = append(m.effects.Decided, Decision{Prepare: prepare, Outcome: refusal})
		return refusal
	}
	m.transactions.add(prepare)
	m.effects.Prepared = append(m.effects.Prepared, prepare)
	return preparedOutcome
}

// checkPrepare refuses a write in a slot that is not writable. It could otherwise commit once the slot is, with an ID
// below those of imported versions.
func (m *Machine) checkPrepare(prepare *protocol.Prepare) *protocol.Outcome {
	if err := m.validatePrepare(prepare); err != nil {
		return toRefusal(err)
	}
	if prepare.IsClientWrite() {
		return m.checkWritable(getOwnerName(prepare.Write.Owner))
	}
	return nil
}

// abortTransaction succeeds on a decided transaction too. Only Effects tells what the decision was.
func (m *Machine) abortTransaction(abort *protocol.Abort) *protocol.Outcome {
	if prepare := m.transactions.inDoubt[abort.TransactionId]; prepare != nil {
		m.recordDecision(prepare, false, newAborted(abort.TransactionId, "the leader logged an abort"))
	}
	return &protocol.Outcome{}
}

func (m *Machine) commitTransaction(commit *protocol.Commit) *protocol.Outcome {
	prepare := m.transactions.inDoubt[commit.TransactionId]
	if prepare == nil {
		if validateRequest(commit.Request) == nil {
			startLogTime := m.logTime
			if commit.StartLogTime != 0 {
				startLogTime = min(commit.StartLogTime, m.logTime)
				m.outcomes.holdGenerations(startLogTime)
			}
			var outcome *protocol.Outcome
			if commit.TransactionId == 0 {
				// The caller takes ABORTED as proof that there is no outcome, which only the slot's owner knows.
				outcome = m.findFinalOutcome(commit.Request, ObjectName{commit.Bucket, commit.Key}, startLogTime)
			} else {
				outcome = m.outcomes.findFinalSince(commit.Request, startLogTime, m.logTime)
			}
			if outcome != nil {
				return cmp.Or(m.checkIsDelivered(commit.Request), outcome)
			}
		}
		return newAborted(commit.TransactionId, "it is not in doubt")
	}
	outcome, isCommitted := m.decideTransaction(prepare, commit)
	if isCommitted {
		m.recordVotes(prepare, commit.Votes)
	}
	m.recordDecision(prepare, isCommitted, outcome)
	return outcome
}

func (m *Machine) decideTransaction(
	prepare *protocol.Prepare, commit *protocol.Commit,
) (outcome *protocol.Outcome, isCommitted bool) {
	//exhaustive:enforce
	switch prepare.GetKind() {
	case protocol.KindClientWrite:
		return m.decideWrite(prepare, commit.Votes)
	case protocol.KindRepairCopy:
		return m.decideCopy(prepare, commit.Votes)
	case protocol.KindConversion:
		return m.decideConversion(prepare, commit)
	case protocol.KindImport:
		return m.decideImport(prepare, commit.Votes)
	}
	return newAborted(prepare.TransactionId, "its kind has no commit rule"), false
}

// decideWrite writes the owner row of a client's transaction, if its request, votes and conditions allow it.
func (m *Machine) decideWrite(
	prepare *protocol.Prepare, votes []*protocol.Vote,
) (outcome *protocol.Outcome, isCommitted bool) {
	write, name := prepare.Write, getOwnerName(prepare.Write.Owner)
	if outcome = m.findFinalOutcome(write.Request, name, m.logTime); outcome != nil {
		return outcome, false
	}
	if refusal := m.checkSenderVersion("gateway or client", write.Request.SupportedVersion); refusal != nil {
		return refusal, false
	}
	if refusal := m.checkVotes(prepare, votes, func(int) uint32 { return write.Checksum }); refusal != nil {
		return refusal, false // An abort is not the request's outcome (R5).
	}
	if refusal := m.checkRootKey(prepare); refusal != nil {
		return refusal, false
	}
	if refusal := m.checkPutDomains(prepare); refusal != nil {
		return refusal, false
	}
	if write.Owner.UploadId == 0 {
		outcome = m.putSingleChunkObject(prepare)
	} else {
		outcome = m.putUploadChunk(prepare)
	}
	m.storeFirstOutcome(write.Request, name, write.SourceVersionId, outcome)
	if isCommitted = outcome.Code == protocol.Code_OK; isCommitted {
		m.countAddedChunk(protocol.NewPerShard(write.GetLayout(), prepare.VolumeIds...))
	}
	return outcome, isCommitted
}

func (m *Machine) validatePrepare(prepare *protocol.Prepare) error {
	write := prepare.Write
	if write.GetOwner() == nil {
		return errors.New("transaction has no owner")
	}
	if write.Owner.Fragment != nil {
		return errors.New("owner of the transaction describes a fragment")
	}
	if err := validateRange("chunk size", write.Size, 1, protocol.MaxChunkBytes); err != nil {
		return err
	}
	//exhaustive:enforce
	switch prepare.GetKind() {
	case protocol.KindClientWrite:
		return m.validateClientWrite(prepare)
	case protocol.KindRepairCopy:
		return validateVolumeIDs(prepare.VolumeIds, 1)
	case protocol.KindConversion:
		return validateConversion(prepare)
	case protocol.KindImport:
		return validateImport(prepare)
	}
	return fmt.Errorf("transaction kind %d has no validation rule", prepare.GetKind())
}

func (m *Machine) validateClientWrite(prepare *protocol.Prepare) error {
	write := prepare.Write
	chunkIndex := write.Owner.ChunkIndex
	if m.isCompletionRecord(write.Owner) {
		chunkIndex = 0 // The index of a record is a checksum.
	}
	return cmp.Or(
		validateVolumeIDs(prepare.VolumeIds, write.GetLayout().CountShards()),
		validateRequest(write.Request),
		protocol.ValidateKey(write.Owner.Key),
		validateRange("chunk index", chunkIndex, 0, maxChunksPerPart-1),
		protocol.ValidateHeadersAtVersion(write.Headers, m.state.ClusterVersion),
		validateDigests(write.Digests),
		write.Lock.Validate())
}

func validateVolumeIDs(ids []protocol.VolumeID, expectedCount int) error {
	if len(ids) != expectedCount {
		return fmt.Errorf("transaction has %d volumes, expected %d", len(ids), expectedCount)
	}
	for index, id := range ids {
		if slices.Contains(ids[:index], id) {
			return fmt.Errorf("transaction names volume %d twice", id)
		}
	}
	return nil
}
