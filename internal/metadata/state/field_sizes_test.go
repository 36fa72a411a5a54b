package state

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
)

func TestEveryTextFieldHasASizeLimit(t *testing.T) {
	command, text, fieldCount := &protocol.Command{}, strings.Repeat("a", 300<<10), 0
	values := map[protoreflect.Kind]protoreflect.Value{
		protoreflect.StringKind: protoreflect.ValueOfString(text),
		protoreflect.BytesKind:  protoreflect.ValueOfBytes([]byte(text)),
	}
	visitMessages(command.ProtoReflect(), func(message protoreflect.Message) {
		for index := range message.Descriptor().Fields().Len() {
			field := message.Descriptor().Fields().Get(index)
			if value, isText := values[field.Kind()]; isText && !field.IsList() {
				message.Set(field, value)
				require.Error(t, CheckFieldSizes(encodeCommand(t, command)), field.FullName())
				message.Clear(field)
				fieldCount++
			}
		}
	})
	require.Greater(t, fieldCount, 50)
}

func encodeMutation(t *testing.T, mutation *protocol.Mutation) []byte {
	return encodeCommand(t, &protocol.Command{Operation: &protocol.Command_Mutation{Mutation: mutation}})
}

func TestListsHaveASizeLimit(t *testing.T) {
	completion := &protocol.CompleteUpload{PartIds: make([]uint64, 300_000)}
	require.ErrorContains(t, CheckFieldSizes(encodeMutation(t, &protocol.Mutation{
		Operation: &protocol.Mutation_CompleteUpload{CompleteUpload: completion},
	})), "CompleteUpload.part_ids")
	put := &protocol.PutEmptyObject{Headers: slices.Repeat([]*protocol.Header{{}}, 300_000)}
	require.ErrorContains(t, CheckFieldSizes(encodeMutation(t, &protocol.Mutation{
		Operation: &protocol.Mutation_PutEmptyObject{PutEmptyObject: put},
	})), "PutEmptyObject.headers")
}

func TestOfferOfEveryBucketsFeedIsWithinTheLimits(t *testing.T) {
	barrier := &protocol.FeedBarrier{Cell: 1, Position: &protocol.FeedPosition{Sequence: 1 << 40, Digest: math.MaxUint32}}
	end := &protocol.FeedEnd{SharedId: math.MaxUint64, Barriers: slices.Repeat([]*protocol.FeedBarrier{barrier}, 30)}
	encoded, err := (&protocol.SlotOffer{FeedEnds: slices.Repeat([]*protocol.FeedEnd{end}, maxBucketCount)}).MarshalVT()
	require.NoError(t, err)
	require.NoError(t, describeMessage(new(protocol.SlotOffer).ProtoReflect().Descriptor()).checkSizes(encoded))
}

func TestLargestValidCommandsAreWithinTheLimits(t *testing.T) {
	bucket, key := strings.Repeat("b", 63), strings.Repeat("k", protocol.MaxKeyBytes)
	var shortHeaders []*protocol.Header
	for index := range protocol.MaxHeaderBytes / 2 {
		shortHeaders = append(shortHeaders, &protocol.Header{Name: fmt.Sprintf("%02x", index%256)})
	}
	for _, mutation := range []*protocol.Mutation{
		{Operation: &protocol.Mutation_SetBucketCors{SetBucketCors: &protocol.SetBucketCORS{
			CorsConfiguration: make([]byte, maxCORSBytes),
		}}},
		{Operation: &protocol.Mutation_PutEmptyObject{PutEmptyObject: &protocol.PutEmptyObject{
			Key: key, Headers: []*protocol.Header{{Name: "a", Value: strings.Repeat("v", protocol.MaxHeaderBytes-1)}},
		}}},
		{Operation: &protocol.Mutation_PutEmptyObject{PutEmptyObject: &protocol.PutEmptyObject{Headers: shortHeaders}}},
		{Operation: &protocol.Mutation_CompleteUpload{CompleteUpload: &protocol.CompleteUpload{
			PartIds: slices.Repeat([]uint64{math.MaxUint64}, protocol.MaxPartCount),
		}}},
		{Operation: &protocol.Mutation_CreateAccessKey{CreateAccessKey: &protocol.CreateAccessKey{
			AccessKey: &protocol.AccessKey{Grants: slices.Repeat([]*protocol.Grant{{Bucket: bucket}}, maxGrantCount)},
		}}},
	} {
		require.NoError(t, CheckFieldSizes(encodeMutation(t, mutation)))
	}
	replica := &protocol.OwnedReplica{TransactionId: 1, Owner: &protocol.Owner{Bucket: bucket, Key: key}}
	cursor := schema.DeletionCursor{}
	cursor.Runs[0].IDs = slices.Repeat([]protocol.TransactionID{math.MaxUint64}, schema.MaxReplicasPerCommand)
	for _, command := range []*protocol.Command{
		{Operation: &protocol.Command_MarkDamaged{MarkDamaged: &protocol.MarkDamaged{
			Replicas: slices.Repeat([]*protocol.OwnedReplica{replica}, schema.MaxReplicasPerCommand),
		}}},
		{Operation: &protocol.Command_DeletionsDone{DeletionsDone: &protocol.DeletionsDone{Cursor: cursor.Encode()}}},
	} {
		require.NoError(t, CheckFieldSizes(encodeCommand(t, command)))
	}
}
