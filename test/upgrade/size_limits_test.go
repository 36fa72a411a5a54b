package upgrade_test

import (
	"crypto/rand"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
)

// The requests bypass the client's validation, so that each leader logs whatever its own limits admit.
func TestTagsNearEachLimitLeaveBothReleasesWithEqualRows(t *testing.T) {
	t.Parallel()
	c := formCluster(t, protocol.ClusterVersion2)
	c.workload.startWorkers(c.workload.endpoints...)
	c.installRelease(c.current, (*node).Stop, c.Coordinators[0])
	for _, leader := range c.Coordinators[:2] {
		c.transferLeadership(leader)
		c.runWithoutWorkload(func() {
			for _, tagBytes := range []int{
				4 << 10, 4<<10 + 1, protocol.MaxHeaderBytes - len(protocol.TagsHeader), protocol.MaxHeaderBytes,
				protocol.MaxHeaderBytes + 1, protocol.MaxTagBytes - len(protocol.TagsHeader), protocol.MaxTagBytes,
				protocol.MaxTagBytes + 1,
			} {
				c.sendTags(fmt.Sprint(leader.Name, "-", tagBytes), tagBytes)
			}
			c.requireEqualRows()
		})
	}
	c.workload.stopWorkers(c.workload.endpoints...)
}

// sendTags creates bucket, and sends it each request that can hold tags.
func (c *mixedCluster) sendTags(bucket string, tagBytes int) {
	ctx, store, tags := c.t.Context(), c.NewClient(), "a="+strings.Repeat("t", tagBytes-2)
	require.NoError(c.t, store.CreateBucket(ctx, bucket))
	_, err := store.Put(ctx, bucket, "photo", strings.NewReader("photo"), nil)
	require.NoError(c.t, err)
	headers := []*protocol.Header{{Name: protocol.TagsHeader, Value: tags}}
	rules := []*protocol.LifecycleRule{{Id: "rule", Tags: tags, CurrentAgeSeconds: 86400}}
	for _, mutation := range []*protocol.Mutation{
		{Operation: &protocol.Mutation_SetLifecycle{SetLifecycle: &protocol.SetLifecycle{
			Bucket: bucket, Lifecycle: &protocol.Lifecycle{Rules: rules},
		}}},
		{Operation: &protocol.Mutation_SetObjectTags{SetObjectTags: &protocol.SetObjectTags{
			Bucket: bucket, Key: "photo", Tags: tags,
		}}},
		{Operation: &protocol.Mutation_PutEmptyObject{PutEmptyObject: &protocol.PutEmptyObject{
			Bucket: bucket, Key: "empty", Headers: headers,
		}}},
		{Operation: &protocol.Mutation_CreateUpload{CreateUpload: &protocol.CreateUpload{
			Upload: &protocol.Upload{Bucket: bucket, Key: "video", IsMultipart: true, Headers: headers},
		}}},
	} {
		mutation.Request = c.newRequest()
		outcome, err := routing.CallLeader(ctx, c.admin.Router, protocol.MethodMutate, mutation)
		code := outcome.GetCode()
		if err != nil {
			code = protocol.GetCode(err)
		}
		if tagBytes <= protocol.MaxTagBytes-len(protocol.TagsHeader) {
			require.Equal(c.t, protocol.Code_OK, code, "%v %v", outcome, err)
		} else if tagBytes > protocol.MaxTagBytes {
			require.Equal(c.t, protocol.Code_INVALID_ARGUMENT, code, "%v %v", outcome, err)
		}
	}
	// A leader may answer Begin before its Prepare has applied, so only the rows show the result.
	write := &protocol.ChunkWrite{
		Request: c.newRequest(), Owner: &protocol.Owner{Bucket: bucket, Key: "staged"}, Size: 1, Headers: headers,
	}
	_, err = routing.CallLeader(ctx, c.admin.Router, protocol.MethodBegin, &protocol.BeginRequest{Write: write})
	c.logStep("%s: Begin returned %v", bucket, err)
}

func (c *mixedCluster) newRequest() *protocol.Request {
	logTime, err := c.admin.Router.GetLogTime(c.t.Context())
	require.NoError(c.t, err)
	return &protocol.Request{
		Id: []byte(rand.Text()[:protocol.RequestIDBytes]), SupportedVersion: protocol.ClusterVersion2,
		DeadlineLogTime: logTime + protocol.BaseRequestTimeout.Milliseconds(),
	}
}
