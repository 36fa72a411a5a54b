package metadata

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
)

func TestLookupClampsRange(t *testing.T) {
	f := newFixture(t, testLimits)
	f.putObject("a") // 10 bytes
	for _, test := range []struct {
		request                        *protocol.LookupRequest
		expectedOffset, expectedLength uint64
	}{
		{&protocol.LookupRequest{}, 0, 10},
		{&protocol.LookupRequest{Offset: 3, Length: 4}, 3, 4},
		{&protocol.LookupRequest{Offset: 3, Length: math.MaxUint64}, 3, 7},
		{&protocol.LookupRequest{Offset: 10}, 10, 0},
		{&protocol.LookupRequest{Offset: math.MaxInt64, Length: 1}, 10, 0},
		{&protocol.LookupRequest{Offset: -4}, 6, 4},
		{&protocol.LookupRequest{Offset: math.MinInt64}, 0, 10},
		{&protocol.LookupRequest{PartNumber: 1, Offset: 3}, 0, 10},
		{&protocol.LookupRequest{PartNumber: 2}, 10, 0},
	} {
		test.request.Bucket, test.request.Key = testBucket, "a"
		response, err := f.Lookup(test.request)
		require.NoError(t, err)
		require.Equal(t, test.expectedOffset, response.RangeOffset, test.request)
		require.Equal(t, test.expectedLength, response.RangeLength, test.request)
		require.Len(t, response.Chunks, int(min(test.expectedLength, 1)))
	}
}
