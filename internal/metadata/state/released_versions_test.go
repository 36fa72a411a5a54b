package state

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/zalvora/zalstore/internal/metadata/metadatapb"
	"github.com/zalvora/zalstore/internal/protocol"
)

// addReleasedFields adds a line to lines for each field and enumeration value in message that a release can log.
func addReleasedFields(lines map[string]bool, message *messageFields) {
	for number, field := range message.byNumber {
		if field.descriptor == nil || field.minVersion == unreleasedVersion {
			continue
		}
		lines[fmt.Sprintf("%s field %d: %v %v, version %d\n",
			message.name, number, field.descriptor.Cardinality(), field.descriptor.Kind(), field.minVersion)] = true
		if field.message != nil {
			addReleasedFields(lines, field.message)
		}
		if field.enum == nil || field.enum.Name() == "Code" {
			continue
		}
		for index := range field.enum.Values().Len() {
			value := int32(field.enum.Values().Get(index).Number())
			if version := getMinVersion(field.enum, value); version < unreleasedVersion {
				lines[fmt.Sprintf("%s value %d: version %d\n", field.enum.Name(), value, version)] = true
			}
		}
	}
}

// The file lists the descriptors of cluster versions 0 to 3, as they were released.
func TestReleasedVersionsNeverChange(t *testing.T) {
	lines := map[string]bool{}
	addReleasedFields(lines, commandFields)
	expected, err := os.ReadFile("testdata/released_fields.txt")
	require.NoError(t, err)
	require.Equal(t, string(expected), strings.Join(slices.Sorted(maps.Keys(lines)), ""))
}

func TestLaterActionIsRefusedAtVersion2(t *testing.T) {
	machine := &Machine{state: &metadatapb.State{ClusterVersion: protocol.ClusterVersion2}}
	grant := &protocol.Grant{Bucket: "*", Actions: 127}
	creation := &protocol.CreateAccessKey{AccessKey: &protocol.AccessKey{Grants: []*protocol.Grant{grant}}}
	mutation := &protocol.Mutation{Operation: &protocol.Mutation_CreateAccessKey{CreateAccessKey: creation}}
	require.NoError(t, machine.validateValuesAtVersion(mutation))
	grant.Actions = 128
	require.EqualError(t, machine.validateValuesAtVersion(mutation),
		"bit set of a grant's actions is 128, expected 0 to 127")

	machine.state.ClusterVersion, grant.Actions = protocol.SupportedClusterVersion, protocol.AllActions
	require.NoError(t, machine.validateValuesAtVersion(mutation))
	grant.Actions++
	require.Error(t, machine.validateValuesAtVersion(mutation))
}

// Apply compares fields with these limits. A change needs a check of the old limit in validateValuesAtVersion.
func TestLimitsOfVersion2NeverChange(t *testing.T) {
	require.Equal(t, []int{512, 64 << 10, 1000, 1 << 14, 10_000},
		[]int{maxNameBytes, maxCORSBytes, maxGrantCount, maxChunksPerPart, maxAccessKeyCount})
	require.Equal(t, []int{1024, 8 << 10, 46 << 10, 8 << 20},
		[]int{protocol.MaxKeyBytes, protocol.MaxHeaderBytes, protocol.MaxTagBytes, protocol.MaxChunkBytes})
}

// As TestLimitsOfVersion2NeverChange, for the limits that cluster version 3 adds.
func TestLimitsOfVersion3NeverChange(t *testing.T) {
	require.EqualValues(t, 511, allActionsByVersion[protocol.ClusterVersion3])
	require.Equal(t, []int{80 << 10, 128, 64, 100_000, 10_000, 256, 64 << 10}, []int{
		maxBucketTagBytes, MaxPurgedKeyCount, MaxDroppedOwnerCount, maxTombstoneCount, maxTombstonesWithoutCellList,
		maxRevocationsPerCommand, maxSettingsPageBytes,
	})
	require.Equal(t, []uint64{63, 1000, 1000, 100, 256, 256 << 30}, []uint64{
		protocol.MaxCellNumber, protocol.MaxTargetCount, protocol.MaxNotificationCursorCount, protocol.MaxRetentionYears,
		protocol.MaxSkippedRangeCount, protocol.MaxTotalFeedBytes,
	})
}

// The leader would refuse such a field at every cluster version.
func TestNoFieldNeedsAnUnsupportedVersion(t *testing.T) {
	visitMessages(new(protocol.Command).ProtoReflect(), func(message protoreflect.Message) {
		for index := range message.Descriptor().Fields().Len() {
			field := message.Descriptor().Fields().Get(index)
			require.LessOrEqual(t, getMinVersion(message.Descriptor(), int32(field.Number())), protocol.SupportedClusterVersion,
				"%s needs a new cluster version: see CONTRIBUTING.md", field.FullName())
		}
	})
}

// CheckVersion does not see the values of a packed list.
func TestCommandsHaveNoListOfEnumerationValues(t *testing.T) {
	visitMessages(new(protocol.Command).ProtoReflect(), func(message protoreflect.Message) {
		for index := range message.Descriptor().Fields().Len() {
			field := message.Descriptor().Fields().Get(index)
			require.False(t, field.IsList() && field.Enum() != nil, field.FullName())
		}
	})
}
