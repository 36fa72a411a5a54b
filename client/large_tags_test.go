package client_test

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
)

// generateLongTags returns count tags that take 4.5 KiB each when they are percent-encoded.
func generateLongTags(count int) map[string]string {
	tags := map[string]string{}
	for index := range count {
		key := strconv.Itoa(index) + strings.Repeat("\U00020BB7", client.MaxTagKeyLength-1)
		tags[key] = strings.Repeat("\U00020BB7", client.MaxTagValueLength)
	}
	return tags
}

func TestTenNonASCIITagsOfFullLengthAreStored(t *testing.T) {
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		store.putContent("key", nil)
		tags := generateLongTags(client.MaxTagCount)
		requireTags := func(key string) {
			stored, err := store.Head(t.Context(), bucket, key)
			require.NoError(t, err)
			require.Equal(t, tags, stored.GetTags())
		}
		require.NoError(t, store.SetTags(t.Context(), bucket, "key", tags))
		requireTags("key")

		options := &client.PutOptions{Tags: tags, Headers: map[string]string{"cache-control": strings.Repeat("a", 8000)}}
		for _, size := range []int{0, 1, 9 << 20} {
			key := strconv.Itoa(size)
			_, err := store.Put(t.Context(), bucket, key, strings.NewReader(strings.Repeat("a", size)), options)
			require.NoError(t, err)
			_, err = store.Copy(t.Context(), bucket, key+"-copy", client.CopySource{Bucket: bucket, Key: key}, nil)
			require.NoError(t, err)
			requireTags(key + "-copy")
		}
	})
}

func TestLifecycleRuleMatchesTagsOfFullLength(t *testing.T) {
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		rule := client.LifecycleRule{Tags: generateLongTags(client.MaxTagCount), ExpireAfter: time.Second}
		store.putContent("tagged", nil)
		store.putContent("untagged", []byte("photo"))
		require.NoError(t, store.SetTags(t.Context(), bucket, "tagged", rule.Tags))
		require.NoError(t, store.SetLifecycle(t.Context(), bucket, rule))
		time.Sleep(20 * time.Second)
		_, err := store.Head(t.Context(), bucket, "tagged")
		require.ErrorIs(t, err, client.ErrKeyNotFound)
		store.requireContent("untagged", []byte("photo"))
	})
}
