package client_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/rpc"
)

// A bucket with the largest CORS configuration, or an access key with the most grants, has at least largeRecordBytes.
const (
	largeRecordBytes = 64 << 10
	largeRecordCount = rpc.MaxMessageBytes/largeRecordBytes + 1
)

func TestListBucketsBeyondOneMessage(t *testing.T) {
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		require.NoError(t, store.DeleteBucket(t.Context(), bucket))
		configuration := generateContent(largeRecordBytes)
		for index := range largeRecordCount {
			name := fmt.Sprintf("bucket-%03d", index)
			require.NoError(t, store.CreateBucket(t.Context(), name))
			require.NoError(t, store.SetBucketCORS(t.Context(), name, configuration))
		}
		buckets, err := store.ListBuckets(t.Context())
		require.NoError(t, err)
		require.Equal(t, largeRecordCount, len(buckets))
		for index, info := range buckets {
			require.Equal(t, fmt.Sprintf("bucket-%03d", index), info.Name)
			require.Equal(t, configuration, info.CORS)
		}
	})
}

func TestListAccessKeysBeyondOneMessage(t *testing.T) {
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		grants := slices.Repeat([]client.Grant{{Bucket: strings.Repeat("b", 63)}}, 1000)
		var expectedIDs, actualIDs []string
		for range largeRecordCount {
			key, err := store.CreateAccessKey(t.Context(), "", grants)
			require.NoError(t, err)
			expectedIDs = append(expectedIDs, key.ID)
		}
		keys, err := store.ListAccessKeys(t.Context())
		require.NoError(t, err)
		for _, key := range keys {
			actualIDs = append(actualIDs, key.ID)
		}
		require.ElementsMatch(t, expectedIDs, actualIDs)
	})
}
