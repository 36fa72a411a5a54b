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

func TestReusedVoteSignerComputesTheSameSignaturesWithoutAllocating(t *testing.T) {
	diskID, vote := []byte("disk"), &Vote{VolumeId: 3, Epoch: 4, LogPosition: 5, Checksum: 6, SupportedVersion: 2}
	var signer VoteSigner
	for id := range TransactionID(4) {
		for _, key := range [][]byte{diskID, []byte("other disk")} {
			require.Equal(t, vote.ComputeSignature(key, 1, id), signer.ComputeSignature(vote, key, 1, id))
		}
	}
	require.EqualValues(t, uint64(0xb4bfb461452c8a00), signer.ComputeSignature(vote, diskID, 1, 2), "released value")
	require.Zero(t, testing.AllocsPerRun(10, func() { signer.ComputeSignature(vote, diskID, 1, 2) }))
}
