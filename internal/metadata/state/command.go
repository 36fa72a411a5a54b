package state

import (
	"cmp"
	"errors"

	"github.com/zalvora/zalstore/internal/protocol"
)

// ErrUnsupportedEntry is wrapped by the error of a committed entry with a command or field that its cluster version
// does not have. No copy of the state helps: a coordinator must stop, and never skip the entry (R18).
var ErrUnsupportedEntry = errors.New("committed entry cannot be applied by this program")

// Command is a decoded command of a log entry.
type Command struct {
	message protocol.Command
	// operation is nil if the command has none.
	operation *operation
	// err is the reason why no coordinator of this release may apply the command.
	err error
}

// DecodeCommands decodes the commands of an entry that has the given cluster version.
func DecodeCommands(encoded [][]byte, version protocol.ClusterVersion) []Command {
	commands := make([]Command, len(encoded))
	for index := range commands {
		commands[index].decode(encoded[index], version)
	}
	return commands
}

func (c *Command) decode(encoded []byte, version protocol.ClusterVersion) {
	err, versionErr := c.message.UnmarshalVT(encoded), CheckVersion(encoded, version)
	switch {
	case version > protocol.ClusterVersion0:
		c.err = cmp.Or(err, versionErr)
	// The leaders of the first release log what they do not know, and its members treat it as follows.
	case err != nil:
		c.message.Operation = nil
	case versionErr != nil:
		hideLaterFields(c.message.ProtoReflect(), commandFields)
	}
	c.operation = findOperation(&c.message)
}

// DescribeWrite tells which lookups c can affect. It may not be concurrent with the ApplyEntry of c.
func (c *Command) DescribeWrite() Write {
	if c.operation == nil || c.err != nil {
		return Write{}
	}
	return c.operation.describeWrite(&c.message)
}

func (m *Machine) applyCommand(c *Command) *protocol.Outcome {
	m.cause = changeCause{c.message.GetMutation().GetRequest().GetOrigin(), c.message.GetExpireByRule() != nil}
	if mutation := c.message.GetMutation(); mutation != nil {
		return m.applyMutation(c, mutation.Request)
	}
	if c.operation == nil {
		return newRefusal(protocol.Code_INVALID_ARGUMENT, "command is malformed or has no known operation")
	}
	if err := c.operation.validate(&c.message); err != nil {
		return toRefusal(err)
	}
	if refusal := m.checkSettingChange(c); refusal != nil {
		return refusal
	}
	return m.applyOperation(c)
}

// applyMutation executes the mutation in c at most once per request (R5).
func (m *Machine) applyMutation(c *Command, request *protocol.Request) *protocol.Outcome {
	err := validateRequest(request)
	if err == nil && c.operation != nil {
		err = cmp.Or(m.validateValuesAtVersion(c.message.GetMutation()), c.operation.validate(&c.message))
	}
	if err != nil {
		return toRefusal(err)
	}
	var name ObjectName
	var outcome *protocol.Outcome
	if c.operation != nil && c.operation.getKey != nil {
		name = c.operation.getKey(&c.message)
		outcome = m.findFinalOutcome(request, name, m.logTime)
	} else {
		outcome = m.outcomes.findFinal(request, m.logTime)
	}
	if outcome != nil {
		return cmp.Or(m.checkIsDelivered(request), outcome)
	}
	if refusal := m.checkSettingChange(c); refusal != nil {
		return refusal
	}
	if refusal := m.checkSenderVersion("gateway or client", request.SupportedVersion); refusal != nil {
		return refusal
	}
	if c.operation == nil {
		outcome = newRefusal(protocol.Code_INVALID_ARGUMENT, "mutation has no known operation")
	} else {
		outcome = m.applyOperation(c)
	}
	m.storeFirstOutcome(request, name, c.message.GetMutation().SourceVersionId, outcome)
	return outcome
}

// storeFirstOutcome completes the outcome of a request that has just been executed, and stores it.
func (m *Machine) storeFirstOutcome(
	request *protocol.Request, name ObjectName, sourceVersionID string, outcome *protocol.Outcome,
) {
	if sourceVersionID != "" && outcome.Code == protocol.Code_OK {
		outcome.SourceVersionId = sourceVersionID
	}
	outcome.SlotPlusOne = m.getStoredSlot(name)
	m.outcomes.store(request, outcome, m.logTime)
}

// checkSenderVersion returns a refusal if a command comes from a program that is too old for the cluster (R18). It is
// not the outcome of a request, which an upgraded program may repeat.
func (m *Machine) checkSenderVersion(sender string, supportedVersion protocol.ClusterVersion) *protocol.Outcome {
	if err := protocol.CheckSupportedVersion(sender, supportedVersion, m.state.ClusterVersion); err != nil {
		return newRefusal(protocol.Code_UNSUPPORTED_VERSION, "%v", err)
	}
	return nil
}
