package metadata

import (
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/base/chunkcipher"
	"github.com/zalvora/zalstore/internal/protocol"
)

// Volumes store the signatures of earlier releases.
func TestMarkSignatureIsStable(t *testing.T) {
	f, key := newFixture(t, testLimits), chunkcipher.GenerateRootKey()
	mark := &protocol.Mark{ClusterId: 1 << 63, TermId: 20, Index: 300}
	require.Zero(t, f.SignMark(4, mark))
	f.mustSucceed(f.setRootKey(key))
	expected, err := hkdf.Expand(sha256.New, key.GetMaterial(),
		"zalstore signature v1mark 4 9223372036854775808 20 300", sha256.Size)
	require.NoError(t, err)
	for range 2 {
		require.Equal(t, binary.BigEndian.Uint64(expected), f.SignMark(4, mark))
	}
}
