package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestVoteSignatureDependsOnEveryInput(t *testing.T) {
	diskID, empty := []byte("disk"), &Vote{}
	signatures := []uint64{
		empty.ComputeSignature([]byte("other disk"), 1, 1),
		empty.ComputeSignature(diskID, 2, 1),
		empty.ComputeSignature(diskID, 1, 2),
	}
	for _, vote := range []*Vote{{}, {VolumeId: 1}, {Epoch: 1}, {LogPosition: 1}, {Checksum: 1}, {SupportedVersion: 1}} {
		signature := vote.ComputeSignature(diskID, 1, 1)
		require.NotContains(t, signatures, signature)
		signatures = append(signatures, signature)
	}
}
