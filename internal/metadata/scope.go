package metadata

import (
	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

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

// Prepare and Commit are nearly all commands, so GetWriteScope decodes only these fields of them.
var (
	prepareIDPath  = newFieldPath("prepare", "transaction_id")
	prepareKeyPath = newFieldPath("prepare", "write", "owner", "key")
	commitIDPath   = newFieldPath("commit", "transaction_id")
)

// getKeyScope returns the scope of the objects with key in all buckets.
func getKeyScope(key string) consensus.Scope {
	return consensus.Scope(xxh3.HashString(key))
}

// GetReadScope returns the part of the state on which the answer to request depends.
func GetReadScope(request any) consensus.Scope {
	if lookup, isLookup := request.(*protocol.LookupRequest); isLookup {
		return getKeyScope(lookup.Key)
	}
	return consensus.WholeState
}

// GetWriteScope returns the scope of the lookups whose answer the encoded command can change, or false if there are
// none. Calls must not be concurrent with each other.
func (s *Store) GetWriteScope(encoded []byte) (scope consensus.Scope, isWrite bool) {
	if id, size := protowire.ConsumeFixed64(prepareIDPath.find(encoded)); size > 0 {
		// Apply refuses an ID that does not ascend.
		if slot := &s.transactionScopes[id%transactionScopeCount]; protocol.TransactionID(id) > slot.id {
			slot.id, slot.scope = protocol.TransactionID(id), getTransactionScope(encoded)
		}
		return 0, false
	}
	if id, size := protowire.ConsumeFixed64(commitIDPath.find(encoded)); size > 0 {
		if slot := s.transactionScopes[id%transactionScopeCount]; slot.id == protocol.TransactionID(id) {
			return slot.scope, true
		}
		return consensus.WholeState, true
	}
	var command protocol.Command
	_ = command.UnmarshalVT(encoded) // A malformed command changes nothing, so any scope is correct.
	switch operation := command.Operation.(type) {
	case *protocol.Command_Mutation:
		return getMutationScope(operation.Mutation)
	case *protocol.Command_Abort, *protocol.Command_MarkDamaged, *protocol.Command_DeletionsDone, *protocol.Command_Expire:
		return 0, false
	default:
		return consensus.WholeState, true
	}
}

// getTransactionScope returns the scope that the commit of a Prepare command can change. Apply does not require the
// copy of an upload's chunk to name its object's key, and repair omits it once the upload's row is gone.
func getTransactionScope(encodedPrepare []byte) consensus.Scope {
	if key := prepareKeyPath.find(encodedPrepare); len(key) > 0 {
		return getKeyScope(string(key))
	}
	return consensus.WholeState
}

func getMutationScope(mutation *protocol.Mutation) (scope consensus.Scope, isWrite bool) {
	if name, writesObject := state.GetWrittenName(mutation); writesObject {
		return getKeyScope(name.Key), true
	}
	switch mutation.Operation.(type) {
	case *protocol.Mutation_CreateUpload, *protocol.Mutation_BeginPart, *protocol.Mutation_RenewLease,
		*protocol.Mutation_FinishPart, *protocol.Mutation_AbortPart, *protocol.Mutation_AbortUpload:
		// These change only open uploads, which no lookup reads.
		return 0, false
	default:
		return consensus.WholeState, true
	}
}

// fieldPath holds the field numbers that lead from a Command to a nested field.
type fieldPath []protowire.Number

func newFieldPath(names ...protoreflect.Name) (path fieldPath) {
	message := (&protocol.Command{}).ProtoReflect().Descriptor()
	for _, name := range names {
		field := message.Fields().ByName(name)
		path, message = append(path, field.Number()), field.Message()
	}
	return path
}

// find returns the field's encoded value without its length, or nil. It takes the first occurrence of each field,
// which is the only one in a command that the leader has encoded.
func (p fieldPath) find(message []byte) []byte {
	for len(p) > 0 {
		number, kind, tagBytes := protowire.ConsumeTag(message)
		_, _, fieldBytes := protowire.ConsumeField(message)
		switch {
		case fieldBytes < 0:
			return nil
		case number != p[0]:
			message = message[fieldBytes:]
			continue
		case kind == protowire.BytesType:
			message, _ = protowire.ConsumeBytes(message[tagBytes:])
		default:
			message = message[tagBytes:fieldBytes]
		}
		p = p[1:]
	}
	return message
}
