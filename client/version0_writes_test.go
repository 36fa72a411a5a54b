package client_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
)

func TestLateRepetitionOfAFastPutTakesNoEffectAtClusterVersion0(t *testing.T) {
	config := clustertest.Config{InitialVersion: new(protocol.ClusterVersion0)}
	runWithCluster(t, config, func(t *testing.T, store *fixture) {
		ctx, content := client.WithIdempotencyToken(t.Context(), "token"), generateContent(400_000)
		_, err := store.Put(ctx, bucket, "key", bytes.NewReader(content), nil)
		require.NoError(t, err)
		require.NoError(t, store.Delete(t.Context(), bucket, "key", nil))
		time.Sleep(protocol.IdempotencyRetention - 2*time.Minute)
		_, err = store.Put(ctx, bucket, "key", newSlowBody(content, 3*time.Minute), nil)
		require.NoError(t, err)
		store.requireAbsent("key")
	})
}

func TestSelfCopyRevertsNoHeaderAtClusterVersion0(t *testing.T) {
	config := clustertest.Config{InitialVersion: new(protocol.ClusterVersion0)}
	runWithCluster(t, config, func(t *testing.T, store *fixture) {
		content, private := generateContent(1000), &client.PutOptions{Headers: map[string]string{"cache-control": "private"}}
		store.putContent("key", content)
		source := client.CopySource{Bucket: bucket, Key: "key"}
		source.Check = func(client.ObjectInfo) error {
			_, err := store.Put(t.Context(), bucket, "key", bytes.NewReader(content), private)
			return err
		}
		_, copyErr := store.Copy(t.Context(), bucket, "key", source, nil)
		info, err := store.Head(t.Context(), bucket, "key")
		require.NoError(t, err)
		require.Equal(t, private.Headers, info.Headers)
		require.ErrorIs(t, copyErr, client.ErrUnsupported)

		_, err = store.Copy(t.Context(), bucket, "key", source, private)
		require.NoError(t, err, "a copy that replaces the headers")
	})
}
