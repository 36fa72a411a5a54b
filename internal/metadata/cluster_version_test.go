package metadata

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/zalvora/zalstore/internal/metadata/state"
	"github.com/zalvora/zalstore/internal/protocol"
)

var unknownField = protowire.AppendBytes(protowire.AppendTag(nil, 999, protowire.BytesType), nil)

// listUnknownCommands returns commands of a later release, of which the first would delete key if its unknown field
// were ignored.
func (f *fixture) listUnknownCommands(key string) (commands [][]byte) {
	deletion, unknownMutation := newDelete(key), new(protocol.Mutation)
	deletion.GetDeleteObject().ProtoReflect().SetUnknown(unknownField)
	unknownMutation.ProtoReflect().SetUnknown(unknownField)
	for _, mutation := range []*protocol.Mutation{deletion, unknownMutation} {
		encoded, err := f.newMutationCommand(mutation).MarshalVT()
		require.NoError(f.t, err)
		commands = append(commands, encoded)
	}
	return append(commands, unknownField, commands[0][:5])
}

func TestUnknownCommandStopsTheStoreAfterTheRaise(t *testing.T) {
	f := newFixture(t, testLimits)
	f.putObject("a")
	f.restart()
	expected := f.getDigest()
	for _, command := range f.listUnknownCommands("a") {
		entries := f.appendEntry(f.newMutationCommand(newPutEmpty("b")))
		entries[0].Commands = append(entries[0].Commands, command)
		_, err := f.tryApplyEntries(entries)
		require.ErrorIs(t, err, state.ErrUnsupportedEntry)
		_, err = f.tryApplyEntries(f.appendEntry())
		require.ErrorIs(t, err, state.ErrUnsupportedEntry, "the next entry must not apply")
		require.Equal(t, expected, f.getDigest())
		f.reopenOn(f.fs.Crash(nil))
		f.log = f.log[:expected.AppliedIndex]
	}
}

func TestUnknownCommandHasTheOutcomeOfTheFirstReleaseAtVersion0(t *testing.T) {
	f := newFixtureAtVersion(t, testLimits, protocol.ClusterVersion0)
	f.putObject("a")
	entries := f.appendEntry()
	entries[0].Commands = f.listUnknownCommands("a")
	var actual []string
	for _, result := range f.applyEntries(entries) {
		actual = append(actual, formatOutcome(result.(*protocol.Outcome)))
	}
	const malformed = "INVALID_ARGUMENT: command is malformed or has no known operation"
	expected := []string{"OK", "INVALID_ARGUMENT: mutation has no known operation", malformed, malformed}
	require.Equal(t, expected, actual)
	require.Zero(t, f.getVersion("a"))
}

func TestRaiseChangesTheFormatDurably(t *testing.T) {
	f := newFixtureAtVersion(t, testLimits, protocol.ClusterVersion0)
	version := f.putObject("a").TransactionId
	require.EqualValues(t, 3, f.getStateRow().FormatVersion)
	f.version++
	f.applyEntries(f.appendEntry())
	for range 2 {
		require.EqualValues(t, 4, f.getStateRow().FormatVersion)
		require.Equal(t, protocol.ClusterVersion1, f.GetClusterVersion())
		require.Equal(t, protocol.ClusterVersion1, f.GetAppliedState().ClusterVersion)
		require.EqualValues(t, version, f.getVersion("a"))
		f.restart()
	}
}

func TestEntryOfALowerOrUnsupportedVersionStopsTheStore(t *testing.T) {
	for _, version := range []protocol.ClusterVersion{protocol.ClusterVersion0, protocol.SupportedClusterVersion + 1} {
		f := newFixture(t, testLimits)
		f.version = version
		_, err := f.tryApplyEntries(f.appendEntry())
		require.ErrorContains(t, err, "cluster version is")
	}
}
