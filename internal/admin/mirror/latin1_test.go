package mirror

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/s3/latin1"
)

func TestS3DestinationGetsAHeaderInItsOriginalEncoding(t *testing.T) {
	expected := map[string]string{"content-type": "image/jpeg", "x-amz-meta-a": "caf\xe9", "x-amz-meta-b": "café"}
	stored := maps.Clone(expected)
	latin1.DecodeHeaders(stored)
	require.Equal(t, expected, selectS3Headers(stored))
}
