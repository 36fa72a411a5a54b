package fsck

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
)

// manyChunkCount chunks take an inventory entry and at least two lookups.
const manyChunkCount = 3000

func newRequest() *protocol.Request {
	return &protocol.Request{
		Id: []byte(rand.Text())[:protocol.RequestIDBytes], DeadlineLogTime: time.Hour.Milliseconds(),
		SupportedVersion: protocol.SupportedClusterVersion,
	}
}

func (f *fixture) applyMutation(mutation *protocol.Mutation) *protocol.Outcome {
	mutation.Request = newRequest()
	outcome, err := routing.CallLeader(f.t.Context(), f.admin.Router, protocol.MethodMutate, mutation)
	require.NoError(f.t, err)
	require.Equal(f.t, protocol.Code_OK, outcome.Code, outcome.Message)
	return outcome
}

func (f *fixture) putChunk(owner *protocol.Owner, content []byte) {
	ctx := f.t.Context()
	write := &protocol.ChunkWrite{
		Request: newRequest(), Owner: owner, Size: uint32(len(content)), Checksum: protocol.ComputeChunkChecksum(content),
	}
	begun, err := routing.CallLeader(ctx, f.admin.Router, protocol.MethodBegin, &protocol.BeginRequest{Write: write})
	require.NoError(f.t, err)
	commit := &protocol.Commit{TransactionId: begun.TransactionId}
	for _, route := range begun.Volumes {
		vote, _, err := protocol.MethodStage.CallWithPayload(ctx, f.admin.RPC.GetPeer(route.Address), &protocol.StageRequest{
			ClusterId: begun.ClusterId, VolumeId: route.VolumeId, TransactionId: begun.TransactionId, Owner: owner,
			Checksum: write.Checksum, NeedsSignature: begun.NeedsSignatures,
		}, buffer.Wrap(content))
		require.NoError(f.t, err)
		commit.Votes = append(commit.Votes, vote)
	}
	_, err = routing.CallLeader(ctx, f.admin.Router, protocol.MethodCommit, commit)
	require.NoError(f.t, err)
}

// putFragmentedObject stores key as manyChunkCount chunks of one byte.
func (f *fixture) putFragmentedObject(key string) {
	upload := &protocol.UploadReference{Bucket: "photos", Key: key}
	upload.UploadId = f.applyMutation(&protocol.Mutation{Operation: &protocol.Mutation_CreateUpload{
		CreateUpload: &protocol.CreateUpload{Upload: &protocol.Upload{Bucket: "photos", Key: key, IsMultipart: true}},
	}}).UploadId
	partID := f.applyMutation(&protocol.Mutation{Operation: &protocol.Mutation_BeginPart{
		BeginPart: &protocol.BeginPart{Upload: upload, Number: 1},
	}}).PartId
	for index := range uint32(manyChunkCount) {
		f.putChunk(
			&protocol.Owner{Bucket: "photos", Key: key, UploadId: upload.UploadId, PartId: partID, ChunkIndex: index}, []byte{1})
	}
	f.applyMutation(&protocol.Mutation{Operation: &protocol.Mutation_FinishPart{
		FinishPart: &protocol.FinishPart{Upload: upload, PartId: partID, Size: manyChunkCount},
	}})
	f.applyMutation(&protocol.Mutation{Operation: &protocol.Mutation_CompleteUpload{
		CompleteUpload: &protocol.CompleteUpload{Upload: upload, PartIds: []uint64{partID}},
	}})
}

func TestEveryChunkOfAFragmentedObjectIsChecked(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		f.putFragmentedObject("video")
		replicas := f.getReplicas("video")
		require.Len(t, replicas, protocol.ReplicaCount*manyChunkCount)
		f.dropReplica(replicas[len(replicas)-1])

		actual := f.checkCluster(Options{})
		require.Equal(t, manyChunkCount, actual.ChunkCount)
		require.Len(t, actual.Problems, 1)
		require.Equal(t, "chunk 2999 has 2 of 3 replicas", actual.Problems[0].Detail)
	})
}

func TestPartialEntryIsNotCompletedFromAnotherVersion(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		f.putFragmentedObject("video")
		request := &protocol.ListInventoryRequest{Bucket: "photos", MaxEntryBytes: maxEntryBytes}
		page, err := callCoordinator(t.Context(), f.admin, protocol.MethodListInventory, request)
		require.NoError(t, err)
		require.Less(t, len(page.Entries[0].Chunks), manyChunkCount/2)
		completeEntry := func() *protocol.InventoryEntry {
			entries := page.CloneVT().Entries
			require.NoError(t, (&inspector{volumeSet: volumeSet{admin: f.admin}}).completeEntries(t.Context(), entries))
			return entries[0]
		}

		f.putObject("video", manyChunkCount)
		require.Len(t, completeEntry().Chunks, 1)
		require.NoError(t, f.store.Delete(t.Context(), "photos", "video", nil))
		require.Nil(t, completeEntry().Object)
	})
}
