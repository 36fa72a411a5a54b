package state

import (
	"fmt"
	"reflect"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/zalvora/zalstore/internal/protocol"
)

// scope tells which cells of a cluster must log an operation. The zero value is invalid.
type scope uint8

const (
	// scopeSetting changes what every cell stores. The home cell orders these changes.
	scopeSetting scope = iota + 1
	// scopeKey can change a key, one of its uploads or the outcome of a request for it. Only the key's cell logs it.
	scopeKey
	// scopeCell changes only the state of the cell that logs it, such as its volumes and background work.
	scopeCell
	// scopeEveryCell needs no order between cells, so its sender has each of them log it.
	scopeEveryCell
)

// rule defines the operation whose message is T. Only scope and apply are required.
type rule[T any] struct {
	scope scope
	// minVersion is the lowest cluster version at which the operation may be logged (R18). Fields that were added to
	// an older operation have their own; see version0Fields.
	minVersion protocol.ClusterVersion
	// validate checks what needs no state, above all the size of every field that apply stores. Its error becomes an
	// INVALID_ARGUMENT refusal, which is not stored as the outcome of a request.
	validate func(T) error
	apply    func(*Machine, T) *protocol.Outcome
	// describeWrite may be nil, and then every lookup waits for the command.
	describeWrite func(T) Write
	// settingKey is required exactly with scopeSetting. It returns the key of the one record that apply changes; see
	// settingKinds.
	settingKey func(T) []byte
}

// operation is a rule without its type parameter.
type operation struct {
	// field is a member of the oneof of protocol.Command or of protocol.Mutation, and caseType its Go type.
	field         protoreflect.FieldDescriptor
	caseType      reflect.Type
	scope         scope
	minVersion    protocol.ClusterVersion
	validate      func(*protocol.Command) error
	apply         func(*Machine, *protocol.Command) *protocol.Outcome
	describeWrite func(*protocol.Command) Write
	settingKey    func(*protocol.Command) []byte
	// getKey is set exactly for the mutations with scopeKey.
	getKey func(*protocol.Command) ObjectName
}

func defineCommand[T proto.Message](get func(*protocol.Command) T, r rule[T]) *operation {
	field, example := findOneofCase(new(protocol.Command), get)
	return newOperation(field, reflect.TypeOf(example.Operation), get, r)
}

// defineMutation defines an operation that takes effect at most once per request (R5).
func defineMutation[T proto.Message](get func(*protocol.Mutation) T, r rule[T]) *operation {
	field, example := findOneofCase(new(protocol.Mutation), get)
	getFromCommand := func(command *protocol.Command) T { return get(command.GetMutation()) }
	defined := newOperation(field, reflect.TypeOf(example.Operation), getFromCommand, r)
	if r.scope == scopeKey {
		getMutationKey(get(example)) // Panics at the start of the program if T names no key.
		defined.getKey = func(command *protocol.Command) ObjectName { return getMutationKey(getFromCommand(command)) }
	}
	return defined
}

// getMutationKey returns the key that the message of a mutation with scopeKey names.
func getMutationKey(message proto.Message) ObjectName {
	switch message := message.(type) {
	case keyedMessage:
		return ObjectName{message.GetBucket(), message.GetKey()}
	case interface {
		GetUpload() *protocol.UploadReference
	}:
		return getMutationKey(message.GetUpload())
	case *protocol.CreateUpload:
		return getMutationKey(message.GetUpload())
	default:
		panic(fmt.Sprintf("state: %T has scopeKey, but names no key", message))
	}
}

type keyedMessage interface {
	GetBucket() string
	GetKey() string
}

// findOneofCase returns the field that get reads, and parent with that field set.
func findOneofCase[P, T proto.Message](parent P, get func(P) T) (protoreflect.FieldDescriptor, P) {
	message := parent.ProtoReflect()
	fields := message.Descriptor().Oneofs().ByName("operation").Fields()
	for index := range fields.Len() {
		if message.Mutable(fields.Get(index)); get(parent).ProtoReflect().IsValid() {
			return fields.Get(index), parent
		}
	}
	panic(fmt.Sprintf("state: %T reads no operation of %T", get, parent))
}

func newOperation[T any](
	field protoreflect.FieldDescriptor, caseType reflect.Type, get func(*protocol.Command) T, r rule[T],
) *operation {
	if r.validate == nil {
		r.validate = func(T) error { return nil }
	}
	if r.describeWrite == nil {
		r.describeWrite = func(T) Write { return Write{} }
	}
	if (r.scope == scopeSetting) != (r.settingKey != nil) {
		panic(fmt.Sprintf("state: %s must have a settingKey exactly if it has scopeSetting", field.Name()))
	}
	return &operation{
		field:      field,
		caseType:   caseType,
		scope:      r.scope,
		minVersion: r.minVersion,
		validate:   func(command *protocol.Command) error { return r.validate(get(command)) },
		apply: func(m *Machine, command *protocol.Command) *protocol.Outcome {
			return r.apply(m, get(command))
		},
		describeWrite: func(command *protocol.Command) Write { return r.describeWrite(get(command)) },
		settingKey:    func(command *protocol.Command) []byte { return r.settingKey(get(command)) },
	}
}

var operationsByType = func() map[reflect.Type]*operation {
	result := map[reflect.Type]*operation{}
	for _, entry := range commandTable {
		result[entry.caseType] = entry
	}
	return result
}()

// findOperation returns nil if command, or the mutation that it holds, has no operation.
func findOperation(command *protocol.Command) *operation {
	if mutation := command.GetMutation(); mutation != nil {
		return operationsByType[reflect.TypeOf(mutation.Operation)]
	}
	return operationsByType[reflect.TypeOf(command.Operation)]
}
