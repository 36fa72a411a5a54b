package state

import (
	"slices"

	"github.com/zalvora/zalstore/internal/protocol"
)

// transactionTable holds the transactions that are in doubt.
type transactionTable struct {
	inDoubt map[protocol.TransactionID]*protocol.Prepare
	// lockQueues holds the client writes of each object row, in Prepare order (R4).
	lockQueues map[ObjectName][]*protocol.Prepare
}

// newTransactionTable requires prepares in ascending ID.
func newTransactionTable(prepares []*protocol.Prepare) transactionTable {
	t := transactionTable{map[protocol.TransactionID]*protocol.Prepare{}, map[ObjectName][]*protocol.Prepare{}}
	for _, prepare := range prepares {
		t.add(prepare)
	}
	return t
}

// GetLockName returns the key on whose lock a transaction queues. Copies and the chunks of uploads take no lock.
func GetLockName(prepare *protocol.Prepare) (name ObjectName, takesLock bool) {
	owner := prepare.Write.Owner
	return ObjectName{owner.Bucket, owner.Key}, owner.UploadId == 0 && prepare.IsClientWrite()
}

func (t *transactionTable) add(prepare *protocol.Prepare) {
	t.inDoubt[prepare.TransactionId] = prepare
	if name, takesLock := GetLockName(prepare); takesLock {
		t.lockQueues[name] = append(t.lockQueues[name], prepare)
	}
}

func (t *transactionTable) remove(prepare *protocol.Prepare) {
	delete(t.inDoubt, prepare.TransactionId)
	if name, takesLock := GetLockName(prepare); takesLock {
		t.leaveLockQueue(name, prepare)
	}
}

func (t *transactionTable) leaveLockQueue(name ObjectName, prepare *protocol.Prepare) {
	queue := t.lockQueues[name]
	if len(queue) == 1 {
		delete(t.lockQueues, name)
		return
	}
	// Transactions mostly leave at the head, so shift the predecessors, not the successors.
	copy(queue[1:], queue[:slices.Index(queue, prepare)])
	queue[0] = nil
	t.lockQueues[name] = queue[1:]
}
