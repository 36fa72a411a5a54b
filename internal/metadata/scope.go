package metadata

import (
	"cmp"

	"github.com/zeebo/xxh3"

	"github.com/zalvora/zalstore/internal/consensus"
	"github.com/zalvora/zalstore/internal/metadata/state"
	"github.com/zalvora/zalstore/internal/protocol"
)

// transactionScopeCount covers the transactions of more than a second at 50,000 puts/s.
const transactionScopeCount = 1 << 16

// transactionScopes remembers the scopes of recent transactions, because a Commit names no key. A transaction's slot
// is its ID modulo the length.
type transactionScopes [transactionScopeCount]struct {
	id    protocol.TransactionID
	scope consensus.Scope
}

// getKeyScope returns the scope of the objects with key in all buckets.
func getKeyScope(key string) consensus.Scope {
	return consensus.Scope(xxh3.HashString(key))
}

// accessKeyScope is changed only by the commands that write consensus.WholeState. A gateway needs the access keys for
// every get, so they must stay readable while writes of objects cannot commit.
const accessKeyScope consensus.Scope = 1

// GetReadScope returns the part of the state on which the answer to request depends.
func GetReadScope(request any) consensus.Scope {
	if lookup, isLookup := request.(*protocol.LookupRequest); isLookup {
		return getKeyScope(lookup.Key)
	}
	if query, isQuery := request.(*protocol.Query); isQuery && query.GetListAccessKeys() != nil {
		return accessKeyScope
	}
	return consensus.WholeState
}

// scopedWrite is the part of a state.Write that the Raft loop needs.
type scopedWrite struct {
	kind          state.WriteKind
	transactionID protocol.TransactionID
	scope         consensus.Scope
}

func newScopedWrite(write state.Write) scopedWrite {
	scoped := scopedWrite{write.Kind, write.TransactionID, consensus.WholeState}
	// Apply does not require the copy of an upload's chunk to name its object's key, and repair omits it once the
	// upload's row is gone.
	if key := cmp.Or(write.Name.Key, write.Owner.GetKey()); key != "" {
		scoped.scope = getKeyScope(key)
	}
	return scoped
}

// VisitWriteScopes implements consensus.DecodedCommands. Calls must not be concurrent with each other.
func (e *decodedEntry) VisitWriteScopes(visit func(consensus.Scope)) {
	e.finishDecoding()
	for _, write := range e.writes {
		switch slot := &e.store.transactionScopes[write.transactionID%transactionScopeCount]; {
		case write.kind == state.WritesNoObject:
		case write.kind == state.PreparesWrite:
			// Apply refuses an ID that does not ascend.
			if write.transactionID > slot.id {
				slot.id, slot.scope = write.transactionID, write.scope
			}
		case write.kind == state.CommitsWrite && slot.id == write.transactionID:
			visit(slot.scope)
		default:
			visit(write.scope)
		}
	}
}

var _ consensus.PreparingStateMachine = (*Store)(nil)

// VisitPreparedScopes implements consensus.PreparingStateMachine. It omits copies and the chunks of uploads, whose
// commits change no object.
func (s *Store) VisitPreparedScopes(unappliedCommands [][]byte, visit func(consensus.Scope)) {
	prepares := s.ListInDoubt()
	for _, encoded := range unappliedCommands {
		if command := new(protocol.Command); command.UnmarshalVT(encoded) == nil {
			prepares = append(prepares, command.GetPrepare())
		}
	}
	for _, prepare := range prepares {
		if prepare.GetWrite().GetOwner() == nil {
			continue
		}
		if name, takesLock := state.GetLockName(prepare); takesLock {
			visit(getKeyScope(name.Key))
		}
	}
}
