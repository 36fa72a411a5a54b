package proposer

import (
	"github.com/zalvora/zalstore/internal/metadata/state"
	"github.com/zalvora/zalstore/internal/protocol"
)

// ErrDateUncertain refuses a command that would store a date which no majority of the clocks supports (R27).
var ErrDateUncertain = protocol.Errorf(protocol.Code_UNAVAILABLE,
	"the write cannot be dated, because the clocks of the reachable coordinators disagree; "+
		"correct the wrong clock, or start the coordinator that is down")

// IsUndatable reports whether Start would refuse command with ErrDateUncertain.
func (p *Proposer) IsUndatable(command *protocol.Command) bool {
	status := p.node.GetStatus()
	return status.IsDateUncertain && storesDate(command, status.LogTime)
}

// storesDate reports whether command, proposed at logTime, leads to a date from which a lifecycle rule or undelete
// would count. A commit past its deadline only frees its replicas, and a copy has no request.
func storesDate(command *protocol.Command, logTime int64) bool {
	switch operation := command.Operation.(type) {
	case *protocol.Command_Prepare:
		return operation.Prepare.IsClientWrite()
	case *protocol.Command_Commit:
		return operation.Commit.TransactionId != 0 && operation.Commit.Request != nil &&
			operation.Commit.Request.DeadlineLogTime >= logTime
	case *protocol.Command_Mutation:
		_, writesObject := state.GetWrittenName(operation.Mutation)
		return writesObject || operation.Mutation.GetCreateUpload() != nil
	default:
		return command.GetExpireByRule() != nil || command.GetDiscardLostVersion() != nil ||
			command.GetMove().GetSeal()
	}
}
