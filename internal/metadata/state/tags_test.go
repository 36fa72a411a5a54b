package state

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/metadata/metadatapb"
	"github.com/zalvora/zalstore/internal/protocol"
)

func TestLargeTagsNeedClusterVersion2(t *testing.T) {
	tags := strings.Repeat("t", protocol.MaxHeaderBytes+1)
	headers := []*protocol.Header{{Name: protocol.TagsHeader, Value: tags}}
	for _, mutation := range []*protocol.Mutation{
		{Operation: &protocol.Mutation_SetObjectTags{SetObjectTags: &protocol.SetObjectTags{Tags: tags}}},
		{Operation: &protocol.Mutation_PutEmptyObject{PutEmptyObject: &protocol.PutEmptyObject{Headers: headers}}},
		{Operation: &protocol.Mutation_CreateUpload{CreateUpload: &protocol.CreateUpload{
			Upload: &protocol.Upload{Headers: headers},
		}}},
	} {
		machine := &Machine{state: &metadatapb.State{ClusterVersion: protocol.ClusterVersion1}}
		require.ErrorContains(t, machine.validateTagSizeAtVersion(mutation), "8192")
		machine.state.ClusterVersion = protocol.ClusterVersion2
		require.NoError(t, machine.validateTagSizeAtVersion(mutation))
	}
}
