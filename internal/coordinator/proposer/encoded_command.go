package proposer

import (
	"encoding/binary"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/zalvora/zalstore/internal/metadata/state"
	"github.com/zalvora/zalstore/internal/protocol"
)

// EncodedCommand is a command that has been encoded and checked, which is most of the work of a proposal. A caller that
// orders its proposals with a mutex does that work before it takes the mutex (journal/leader-mutex.md).
type EncodedCommand struct {
	message *protocol.Command
	data    []byte
	// err is the refusal that a proposal of the command returns.
	err error
}

// Encode returns command, which must not be modified afterwards, in the form that StartEncoded takes. The cluster
// version never falls, so the result stays valid.
func (p *Proposer) Encode(command *protocol.Command) EncodedCommand {
	data, err := command.MarshalVT()
	if err != nil {
		return EncodedCommand{message: command, err: fmt.Errorf("encode command: %w", err)}
	}
	if err = state.CheckVersion(data, p.GetClusterVersion()); err == nil {
		err = state.CheckFieldSizes(data)
	}
	if err != nil {
		return EncodedCommand{message: command, err: protocol.Errorf(protocol.Code_INVALID_ARGUMENT, "%v", err)}
	}
	return EncodedCommand{message: command, data: data}
}

// IsZero reports whether c is the zero value, which holds no command.
func (c EncodedCommand) IsZero() bool {
	return c.message == nil
}

// placeholderID makes the encoder write the field, which it omits for 0.
const placeholderID protocol.TransactionID = 1

// EncodedPrepare is an EncodedCommand that lacks its transaction ID.
type EncodedPrepare struct {
	command EncodedCommand
}

// EncodePrepare is Encode for prepare, whose transaction ID it overwrites.
func (p *Proposer) EncodePrepare(prepare *protocol.Prepare) EncodedPrepare {
	prepare.TransactionId = placeholderID
	return EncodedPrepare{p.Encode(&protocol.Command{Operation: &protocol.Command_Prepare{Prepare: prepare}})}
}

// AssignID stores id in the Prepare and in its encoding, and returns the complete command.
func (e EncodedPrepare) AssignID(id protocol.TransactionID) EncodedCommand {
	e.command.message.GetPrepare().TransactionId = id
	if e.command.err != nil {
		return e.command
	}
	_, _, commandTagBytes := protowire.ConsumeTag(e.command.data)
	fields, _ := protowire.ConsumeBytes(e.command.data[commandTagBytes:])
	number, wireType, tagBytes := protowire.ConsumeTag(fields)
	if number != 1 || wireType != protowire.Fixed64Type {
		panic(fmt.Sprintf("proposer: Prepare begins with field %d of wire type %d, expected its ID", number, wireType))
	}
	binary.LittleEndian.PutUint64(fields[tagBytes:], uint64(id))
	return e.command
}
