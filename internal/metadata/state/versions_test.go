package state

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/zalvora/zalstore/internal/protocol"
)

// visitMessages calls visit for root and for one new instance of every message that it can contain.
func visitMessages(root protoreflect.Message, visit func(protoreflect.Message)) {
	visit(root)
	for index := range root.Descriptor().Fields().Len() {
		switch field := root.Descriptor().Fields().Get(index); {
		case field.Message() == nil:
			continue
		case field.IsList():
			visitMessages(root.Mutable(field).List().AppendMutable().Message(), visit)
			root.Clear(field)
		default:
			visitMessages(root.Mutable(field).Message(), visit)
			root.Clear(field)
		}
	}
}

func TestUnknownFieldIsRefusedAtEveryDepth(t *testing.T) {
	command := new(protocol.Command)
	visitMessages(command.ProtoReflect(), func(message protoreflect.Message) {
		message.SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 999, protowire.VarintType), 1))
		err := CheckVersion(encodeCommand(t, command), protocol.SupportedClusterVersion)
		require.ErrorContains(t, err, "field 999 of "+string(message.Descriptor().Name())+" is unknown")
		require.Error(t, CheckVersion(encodeCommand(t, command), protocol.ClusterVersion0))
		message.SetUnknown(nil)
	})
}

// The encoding of a map follows its iteration order, so a logged or stored one would differ between coordinators.
func TestCommandsHaveNoMapField(t *testing.T) {
	visitMessages(new(protocol.Command).ProtoReflect(), func(message protoreflect.Message) {
		for index := range message.Descriptor().Fields().Len() {
			require.False(t, message.Descriptor().Fields().Get(index).IsMap(), message.Descriptor().FullName())
		}
	})
}

// pretendReleasedUpTo makes the fields or values of name above lastNumber need version 1 for the rest of the test.
func pretendReleasedUpTo(t *testing.T, name protoreflect.Name, lastNumber int32) {
	originalNumber, originalNumbers, originalFields := version0Fields[name], version1Fields[name], commandFields
	t.Cleanup(func() {
		version0Fields[name], version1Fields[name], commandFields = originalNumber, originalNumbers, originalFields
	})
	version0Fields[name] = lastNumber
	for number := lastNumber + 1; number <= originalNumber; number++ {
		version1Fields[name] = append(version1Fields[name], number)
	}
	commandFields = describeMessage(new(protocol.Command).ProtoReflect().Descriptor())
}

func TestLaterFieldIsRefusedAndIgnoredAtVersion0(t *testing.T) {
	pretendReleasedUpTo(t, "Header", 1)
	put := &protocol.PutEmptyObject{Key: "a", Headers: []*protocol.Header{{Name: "name", Value: "later"}}}
	operation := &protocol.Mutation_PutEmptyObject{PutEmptyObject: put}
	encoded := encodeCommand(t, wrapMutation(&protocol.Mutation{Operation: operation}))
	require.EqualError(t, CheckVersion(encoded, 0),
		"Header.value needs cluster version 1, but the cluster has version 0")
	require.NoError(t, CheckVersion(encoded, 1))

	for version, expected := range []string{"", "later"} {
		decoded := &DecodeCommands([][]byte{encoded}, protocol.ClusterVersion(version))[0]
		require.NoError(t, decoded.err)
		header := decoded.message.GetMutation().GetPutEmptyObject().Headers[0]
		require.Equal(t, []string{"name", expected}, []string{header.Name, header.Value})
	}
}

func TestLaterEnumerationValueIsRefusedAtVersion0(t *testing.T) {
	pretendReleasedUpTo(t, "VolumeState", int32(protocol.VolumeState_VOLUME_LOST))
	change := &protocol.SetVolumeState{State: protocol.VolumeState_VOLUME_REMOVED}
	encoded := encodeCommand(t, &protocol.Command{Operation: &protocol.Command_SetVolumeState{SetVolumeState: change}})
	require.ErrorContains(t, CheckVersion(encoded, 0), "VolumeState.VOLUME_REMOVED needs cluster version 1")
	require.NoError(t, CheckVersion(encoded, 1))
}

// The numbers of version 1 have gaps, and an earlier release stops at an entry with a field that fills one.
func TestFieldThatNoReleaseHasNeedsVersion4(t *testing.T) {
	command := new(protocol.Command).ProtoReflect().Descriptor()
	for number, expected := range map[int32]protocol.ClusterVersion{
		10: 0, 11: 4, 15: 0, 16: 4, 25: 1, 33: 2, 34: 4, 40: 3, 92: 1, 93: 4, 171: 3, 172: 4,
	} {
		require.Equal(t, expected, getMinVersion(command, number), "field %d", number)
	}
	require.Equal(t, unreleasedVersion, getMinVersion(new(protocol.Empty).ProtoReflect().Descriptor(), 1))
}

func TestMalformedFieldIsRefused(t *testing.T) {
	for name, encoded := range map[string]string{
		"field number 0": "\x00\x00", "truncated tag": "\x8a", "no length": "\x0a", "truncated content": "\x0a\x02\x08",
		"truncated varint": "\x0a\x02\x08\x80", "no varint": "\x0a\x01\x08", "reserved wire type": "\x0e\x00",
	} {
		require.ErrorContains(t, CheckVersion([]byte(encoded), protocol.SupportedClusterVersion), "is malformed", name)
	}
}

func BenchmarkCheckVersion(b *testing.B) {
	commit := &protocol.Commit{TransactionId: protocol.NewTransactionID(3, 100_000)}
	for range protocol.ReplicaCount {
		commit.Votes = append(commit.Votes, &protocol.Vote{VolumeId: 5, Epoch: 2, Checksum: 1 << 30})
	}
	encoded, err := (&protocol.Command{Operation: &protocol.Command_Commit{Commit: commit}}).MarshalVT()
	for err == nil && b.Loop() {
		err = CheckVersion(encoded, protocol.SupportedClusterVersion)
	}
	require.NoError(b, err)
}
