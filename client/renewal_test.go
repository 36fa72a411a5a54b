package client_test

import (
	"bytes"
	"context"
	"io"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/protocol"
)

const slowBodyDuration = protocol.IdempotencyRetention + time.Minute

func newSlowBody(content []byte, duration time.Duration) io.Reader {
	return interruptBody(content, func() { time.Sleep(duration) })
}

func TestSlowRepetitionOfAWriteTakesNoEffect(t *testing.T) {
	t.Parallel()
	photo, video := generateContent(400_000), generateContent(videoBytes)
	put := func(content []byte) func(context.Context, *fixture, time.Duration) error {
		return func(ctx context.Context, f *fixture, duration time.Duration) error {
			_, err := f.Put(ctx, bucket, "key", newSlowBody(content, duration), nil)
			return err
		}
	}
	copySource := func(ctx context.Context, f *fixture, duration time.Duration) error {
		f.putContent("source", photo)
		source := client.CopySource{Bucket: bucket, Key: "source"}
		source.Check = func(client.ObjectInfo) error {
			time.Sleep(duration)
			return nil
		}
		_, err := f.Copy(ctx, bucket, "key", source, nil)
		return err
	}
	for name, test := range map[string]struct {
		write         func(context.Context, *fixture, time.Duration) error
		firstDuration time.Duration
	}{
		"slow photo": {put(photo), 2 * time.Minute},
		"fast photo": {put(photo), 0},
		"fast video": {put(video), 0},
		"fast copy":  {copySource, 0},
	} {
		t.Run(name, func(t *testing.T) {
			runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
				ctx := client.WithIdempotencyToken(t.Context(), "token")
				require.NoError(t, test.write(ctx, store, test.firstDuration))
				require.NoError(t, store.Delete(t.Context(), bucket, "key", nil))
				require.NoError(t, test.write(ctx, store.connect(client.Config{}), slowBodyDuration))
				store.requireAbsent("key")
			})
		})
	}
}

func TestSlowRepetitionOfAPartDoesNotReplaceALaterOne(t *testing.T) {
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		upload, err := store.CreateUpload(t.Context(), bucket, "key", nil)
		require.NoError(t, err)
		ctx, content := client.WithIdempotencyToken(t.Context(), "token"), generateContent(videoBytes)
		_, err = store.PutPart(ctx, upload, 1, bytes.NewReader(content), nil)
		require.NoError(t, err)
		expected, err := store.PutPart(t.Context(), upload, 1, bytes.NewReader([]byte("later")), nil)
		require.NoError(t, err)
		_, err = store.PutPart(ctx, upload, 1, newSlowBody(content, slowBodyDuration), nil)
		require.NoError(t, err)
		page, err := store.ListParts(t.Context(), upload, nil)
		require.NoError(t, err)
		require.Equal(t, []client.Part{expected}, page.Parts)
	})
}

func TestOtherContentUnderALinkedTokenIsAnotherRequest(t *testing.T) {
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		for _, content := range [][]byte{generateContent(videoBytes), generateContent(videoBytes + 1)} {
			_, err := store.Put(client.WithIdempotencyToken(t.Context(), "token"), bucket, "key",
				bytes.NewReader(content), nil)
			require.NoError(t, err)
			store.requireContent("key", content)
		}
	})
}

func TestRepetitionThatCouldNotRenewTheOutcomeIsRefused(t *testing.T) {
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		ctx, content := client.WithIdempotencyToken(t.Context(), "token"), generateContent(400_000)
		_, err := store.Put(ctx, bucket, "key", bytes.NewReader(content), nil)
		require.NoError(t, err)
		require.NoError(t, store.Delete(t.Context(), bucket, "key", nil))
		_, err = store.Put(ctx, bucket, "key", interruptBody(content, func() {
			store.cluster.Fabric.Isolate(clientHost)
			time.Sleep(slowBodyDuration)
			store.cluster.Fabric.Reconnect(clientHost)
			time.Sleep(2 * time.Minute)
		}), nil)
		require.ErrorIs(t, err, client.ErrUnavailable)
		store.requireAbsent("key")
	})
}

func TestLateRepetitionOfAFastPutTakesNoEffect(t *testing.T) {
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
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

func TestOnlyASmallBodyUnderATokenHasATimeLimit(t *testing.T) {
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		var writers sync.WaitGroup
		put := func(key, token string, size int, expected error) {
			writers.Go(func() {
				body := newSlowBody(generateContent(size), protocol.OutcomeHoldDuration)
				_, err := store.Put(client.WithIdempotencyToken(t.Context(), token), bucket, key, body, nil)
				assert.ErrorIs(t, err, expected, key)
			})
		}
		put("photo", "token", 400_000, client.ErrUnavailable)
		put("photo without a token", "", 400_000, nil)
		put("video", "token", videoBytes, nil)
		writers.Wait()
		store.requireAbsent("photo")
	})
}

func TestRepetitionWhoseFirstRenewalIsLateIsRefused(t *testing.T) {
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		store.putContent("source", generateContent(400_000))
		ctx, source := client.WithIdempotencyToken(t.Context(), "token"), client.CopySource{Bucket: bucket, Key: "source"}
		_, err := store.Copy(ctx, bucket, "key", source, nil)
		require.NoError(t, err)
		require.NoError(t, store.Delete(t.Context(), bucket, "key", nil))
		time.Sleep(protocol.IdempotencyRetention - 4*time.Minute)
		source.Check = func(client.ObjectInfo) error {
			store.cluster.Fabric.Isolate(clientHost)
			time.Sleep(5 * time.Minute)
			store.cluster.Fabric.Reconnect(clientHost)
			time.Sleep(2 * time.Minute)
			return nil
		}
		_, err = store.Copy(ctx, bucket, "key", source, nil)
		require.ErrorIs(t, err, client.ErrUnavailable)
		store.requireAbsent("key")
	})
}
