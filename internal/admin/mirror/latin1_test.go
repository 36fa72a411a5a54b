package mirror

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
)

func TestS3DestinationGetsAHeaderInItsOriginalEncoding(t *testing.T) {
	expected := map[string]string{"content-type": "image/jpeg", "x-amz-meta-a": "caf\xe9", "x-amz-meta-b": "café"}
	stored := maps.Clone(expected)
	protocol.DecodeLatin1Headers(stored)
	require.Equal(t, expected, selectS3Headers(stored))
}
