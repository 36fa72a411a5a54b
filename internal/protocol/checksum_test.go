package protocol

import (
	"crypto/rand"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestVerifyBlocks(t *testing.T) {
	payload := make([]byte, 2*BlockBytes+100)
	_, _ = rand.Read(payload)
	table, checksum := AppendBlockChecksums(nil, payload), ComputeChunkChecksum(payload)
	require.NoError(t, VerifyBlocks(checksum, table, 0, payload))
	require.NoError(t, VerifyBlocks(checksum, table, 1, payload[BlockBytes:]))

	require.ErrorContains(t, VerifyBlocks(checksum, table, 0, payload[BlockBytes:]), "block 0 has checksum")
	require.ErrorContains(t, VerifyBlocks(checksum, table, 1, payload), "the chunk has 3 blocks")
	payload[len(payload)-1] ^= 1
	require.ErrorContains(t, VerifyBlocks(checksum, table, 0, payload), "block 2 has checksum")
	err := VerifyBlocks(checksum, AppendBlockChecksums(nil, payload), 0, payload)
	require.ErrorContains(t, err, "block table has checksum")
	require.Equal(t, Code_REPLICA_CORRUPT, GetCode(err))
}
