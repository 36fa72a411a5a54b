package state

import (
	"go/build"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/zalvora/zalstore/internal/protocol"
)

// listEmptyCommands returns a command for each operation in the .proto files.
func listEmptyCommands() map[protoreflect.FieldDescriptor]*protocol.Command {
	commands := map[protoreflect.FieldDescriptor]*protocol.Command{}
	for _, parent := range []proto.Message{new(protocol.Command), new(protocol.Mutation)} {
		fields := parent.ProtoReflect().Descriptor().Oneofs().ByName("operation").Fields()
		for index := range fields.Len() {
			message := parent.ProtoReflect().New()
			message.Mutable(fields.Get(index))
			switch typed := message.Interface().(type) {
			case *protocol.Mutation:
				commands[fields.Get(index)] = wrapMutation(typed)
			case *protocol.Command:
				if typed.GetMutation() == nil {
					commands[fields.Get(index)] = typed
				}
			}
		}
	}
	return commands
}

func wrapMutation(mutation *protocol.Mutation) *protocol.Command {
	return &protocol.Command{Operation: &protocol.Command_Mutation{Mutation: mutation}}
}

func encodeCommand(t *testing.T, command *protocol.Command) []byte {
	encoded, err := command.MarshalVT()
	require.NoError(t, err)
	return encoded
}

func TestEveryOperationHasOneTableEntry(t *testing.T) {
	commands := listEmptyCommands()
	for field, command := range commands {
		entry := findOperation(command)
		require.NotNil(t, entry, "commandTable lacks %s", field.FullName())
		require.Equal(t, field, entry.field)
	}
	require.Len(t, commandTable, len(commands))
}

func TestOnlyReleasedOperationsHaveVersion0(t *testing.T) {
	for field, command := range listEmptyCommands() {
		isReleased := field.Number() <= 10 || field.Number() == 15 || command.GetMutation() != nil &&
			field.Number() <= 16
		require.Equal(t, isReleased, findOperation(command).minVersion == 0, "minVersion of %s", field.FullName())
		require.Equal(t, isReleased, CheckVersion(encodeCommand(t, command), 0) == nil, field.FullName())
		require.NoError(t, CheckVersion(encodeCommand(t, command), protocol.SupportedClusterVersion))
	}
}

func TestRulesImportNoClockAndNoStorageEngine(t *testing.T) {
	for _, directory := range []string{".", "../schema"} {
		source, err := build.ImportDir(directory, 0)
		require.NoError(t, err)
		for _, path := range source.Imports {
			for _, forbidden := range []string{"time", "rand", "pebble", "consensus"} {
				require.NotContains(t, strings.Split(path, "/"), forbidden, directory)
			}
		}
	}
}
