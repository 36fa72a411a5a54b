package fsck

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
)

func TestWritesThatShareTransactionIDAreNotMerged(t *testing.T) {
	cat, dog := &protocol.Owner{Key: "cat"}, &protocol.Owner{Key: "dog"}
	var streams []*writeStream
	for index, replica := range []RetainedWrite{
		{Owner: cat, Checksum: 1}, {Owner: dog, Checksum: 1}, {Owner: cat, Checksum: 2}, {Owner: cat, Checksum: 1},
	} {
		replica.TransactionID, replica.VolumeIDs = 7, []protocol.VolumeID{protocol.VolumeID(index + 1)}
		streams = append(streams, &writeStream{pending: []RetainedWrite{replica}})
	}
	var groups [][]protocol.VolumeID
	for _, write := range mergePages(streams) {
		groups = append(groups, write.VolumeIDs)
	}
	require.ElementsMatch(t, [][]protocol.VolumeID{{1, 4}, {2}, {3}}, groups)
}
