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

// putChunkedObject stores key as an upload with one part of chunkCount chunks.
func (f *fixture) putChunkedObject(key string, chunkCount uint32) {
	upload := &protocol.UploadReference{
		Bucket: testBucket, Key: key, UploadId: f.mustSucceed(f.mutate(newCreateUpload(key, true))).UploadId,
	}
	finish := &protocol.FinishPart{Upload: upload}
	finish.PartId = f.mustSucceed(f.mutate(&protocol.Mutation{Operation: &protocol.Mutation_BeginPart{
		BeginPart: &protocol.BeginPart{Upload: upload, Number: 1},
	}})).PartId
	for index := range chunkCount {
		prepare := f.newPrepare(key)
		prepare.Write.Owner = &protocol.Owner{
			Bucket: testBucket, Key: key, UploadId: upload.UploadId, PartId: finish.PartId, ChunkIndex: index,
		}
		f.mustSucceed(f.apply(wrapPrepare(prepare)))
		f.mustSucceed(f.apply(wrapCommit(f.newCommit(prepare))))
		finish.Size += uint64(prepare.Write.Size)
	}
	f.mustSucceed(f.mutate(&protocol.Mutation{Operation: &protocol.Mutation_FinishPart{FinishPart: finish}}))
	f.mustSucceed(f.mutate(&protocol.Mutation{Operation: &protocol.Mutation_CompleteUpload{
		CompleteUpload: &protocol.CompleteUpload{Upload: upload, PartIds: []uint64{finish.PartId}},
	}}))
}

func TestLookupReturnsAsManyChunksAsFit(t *testing.T) {
	f := newFixture(t, testLimits)
	f.putChunkedObject("video", 5) // 50 bytes
	lookUp := func(maxResponseBytes int) *protocol.LookupResponse {
		response, err := f.Lookup(&protocol.LookupRequest{
			Bucket: testBucket, Key: "video", Offset: 15, IncludeParts: true, MaxResponseBytes: uint32(
				maxResponseBytes),
		})
		require.NoError(t, err)
		return response
	}
	expected := lookUp(0)
	require.Len(t, expected.Chunks, 4)
	for len(expected.Chunks) > 1 {
		responseBytes := expected.SizeVT()
		require.True(t, expected.EqualVT(lookUp(responseBytes)))
		expected.Chunks = expected.Chunks[:len(expected.Chunks)-1]
		require.True(t, expected.EqualVT(lookUp(responseBytes-1)))
	}
	require.True(t, expected.EqualVT(lookUp(1)))
}
