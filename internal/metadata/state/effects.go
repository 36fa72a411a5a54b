package state

import "github.com/zalvora/zalstore/internal/protocol"

// Effects reports what one call of Apply or RestoreCheckpoint changed. The receiver may retain it, but must not modify
// the messages that it refers to. A transaction can be in both Prepared and Decided, so handle Prepared first.
type Effects struct {
	// Prepared lists the transactions that became in doubt, in log order.
	Prepared []*protocol.Prepare
	// Decided lists the transactions that ended, in log order, including refused Prepares and transactions that
	// another command on their key aborted (R4).
	Decided []Decision
	// Expired lists what lifecycle rules have removed.
	Expired []Expiry
	// VolumesChanged reports that the result of ListVolumes changed.
	VolumesChanged bool
	// IsRestored reports that a checkpoint replaced the whole state.
	IsRestored bool
}

// Expiry is a removal by a lifecycle rule, which the leader of Term has logged.
type Expiry struct {
	Command *protocol.ExpireByRule
	RuleID  string
	Term    uint64
}

// Decision is the final, applied result of a transaction.
type Decision struct {
	Prepare *protocol.Prepare
	// IsCommitted reports whether an owner row took this transaction's replicas, so whether to publish or discard them.
	IsCommitted bool
	// Outcome is the answer to the transaction's request. It can be OK although IsCommitted is false, if another
	// transaction of the same request committed first (R5).
	Outcome *protocol.Outcome
}
