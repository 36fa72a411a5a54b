package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/base/disconnect"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/rpctest"
)

// pausingSender disconnects during the check with the number pausedCheckNumber, and then runs duringPause.
type pausingSender struct {
	pausedCheckNumber int32
	// isSeen says whether the disconnect arrives just before that check, or just after it.
	isSeen      bool
	duringPause func()
	checkCount  atomic.Int32
}

func (s *pausingSender) IsDisconnected() bool {
	number := s.checkCount.Add(1)
	if number == s.pausedCheckNumber {
		s.duringPause()
		return s.isSeen
	}
	return number > s.pausedCheckNumber
}

// abandonAtEachCheck abandons write before and after each of its checks. laterWrite runs in the pause, and
// requireLaterState when write has ended. A retry under the same token must then succeed.
func abandonAtEachCheck(
	t *testing.T, prepare func() func(context.Context) error, laterWrite, requireLaterState func(),
) {
	for checkNumber := int32(1); ; checkNumber++ {
		for _, isSeen := range []bool{true, false} {
			write, ctx := prepare(), client.WithIdempotencyToken(t.Context(), fmt.Sprint(checkNumber, isSeen))
			sender := &pausingSender{pausedCheckNumber: checkNumber, isSeen: isSeen, duringPause: laterWrite}
			err := write(disconnect.WithDetector(ctx, sender))
			if sender.checkCount.Load() < checkNumber {
				require.NoError(t, err)
				require.Greater(t, checkNumber, int32(1), "the write never checked its sender")
				return
			}
			require.True(t, errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrOutcomeUnknown),
				"check %d, seen %t: %v", checkNumber, isSeen, err)
			time.Sleep(3 * time.Second) // The leader decides whatever is in doubt.
			requireLaterState()
			require.NoError(t, write(ctx))
		}
	}
}

func (f *fixture) preparePut(size int) func(context.Context) error {
	return func(ctx context.Context) error {
		_, err := f.Put(ctx, bucket, "key", bytes.NewReader(generateContent(size)), nil)
		return err
	}
}

func (f *fixture) prepareCompletion() func(context.Context) error {
	upload, err := f.CreateUpload(f.t.Context(), bucket, "key", nil)
	require.NoError(f.t, err)
	part, err := f.PutPart(f.t.Context(), upload, 1, strings.NewReader("part"), nil)
	require.NoError(f.t, err)
	return func(ctx context.Context) error {
		_, err := f.CompleteUpload(ctx, upload, []client.Part{part}, nil)
		return err
	}
}

var writePreparations = map[string]func(*fixture) func(context.Context) error{
	"put":        func(f *fixture) func(context.Context) error { return f.preparePut(400_000) },
	"empty put":  func(f *fixture) func(context.Context) error { return f.preparePut(0) },
	"large put":  func(f *fixture) func(context.Context) error { return f.preparePut(videoBytes) },
	"completion": (*fixture).prepareCompletion,
	"delete": func(f *fixture) func(context.Context) error {
		return func(ctx context.Context) error { return f.Delete(ctx, bucket, "key", nil) }
	},
	"copy": func(f *fixture) func(context.Context) error {
		f.putContent("source", []byte("source"))
		return func(ctx context.Context) error {
			_, err := f.Copy(ctx, bucket, "key", client.CopySource{Bucket: bucket, Key: "source"}, nil)
			return err
		}
	},
}

func TestAbandonedWriteDoesNotOvertakeALaterOne(t *testing.T) {
	t.Parallel()
	for name, prepare := range writePreparations {
		for _, later := range []string{"put", "empty put", "put after an election"} {
			t.Run(name+" before "+later, func(t *testing.T) {
				runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
					other, expected := store.connect(client.Config{}), []byte("later")
					if later == "empty put" {
						expected = nil
					}
					laterWrite := func() {
						if later == "put after an election" {
							leader := store.findLeader()
							leader.Kill()
							leader.Start()
						}
						_, err := other.Put(t.Context(), bucket, "key", bytes.NewReader(expected),
							&client.PutOptions{Headers: map[string]string{"writer": "later"}})
						assert.NoError(t, err)
					}
					abandonAtEachCheck(t, func() func(context.Context) error { return prepare(store) }, laterWrite,
						func() {
							info, err := other.Head(t.Context(), bucket, "key")
							require.NoError(t, err)
							require.Equal(t, "later", info.Headers["writer"])
						})
				})
			})
		}
	}
}

func TestAbandonedPartDoesNotReplaceALaterOne(t *testing.T) {
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		upload, err := store.CreateUpload(t.Context(), bucket, "key", nil)
		require.NoError(t, err)
		putPart := func(ctx context.Context, content string) error {
			_, err := store.PutPart(ctx, upload, 1, strings.NewReader(content), nil)
			return err
		}
		abandonAtEachCheck(t, func() func(context.Context) error {
			return func(ctx context.Context) error { return putPart(ctx, "abandoned") }
		}, func() { assert.NoError(t, putPart(t.Context(), "later")) }, func() {
			page, err := store.ListParts(t.Context(), upload, nil)
			require.NoError(t, err)
			require.Equal(t, computeETag([]byte("later")), page.Parts[0].ETag)
		})
	})
}

func TestAbandonedBucketChangeDoesNotOvertakeALaterOne(t *testing.T) {
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		abandonAtEachCheck(t, func() func(context.Context) error {
			return func(ctx context.Context) error { return store.SetBucketCORS(ctx, bucket, []byte("abandoned")) }
		}, func() { assert.NoError(t, store.SetBucketCORS(t.Context(), bucket, []byte("later"))) }, func() {
			info, err := store.GetBucket(t.Context(), bucket)
			require.NoError(t, err)
			require.Equal(t, "later", string(info.CORS))
		})
	})
}

func TestCancelledDeleteThatTheNetworkDelaysDoesNotUndoALaterPut(t *testing.T) {
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		other := store.connect(client.Config{})
		delayMutation := &pausingSender{pausedCheckNumber: 1, duringPause: func() {
			store.cluster.Fabric.SetDelay(clientHost, rpctest.AnyHost, 2*time.Second)
		}}
		ctx, cancel := context.WithTimeout(disconnect.WithDetector(t.Context(), delayMutation), time.Second/2)
		defer cancel()
		require.ErrorIs(t, store.Delete(ctx, bucket, "key", nil), client.ErrOutcomeUnknown)
		other.putContent("key", []byte("later"))
		time.Sleep(5 * time.Second)
		other.requireContent("key", []byte("later"))
	})
}

func TestPutsAndDeletesOfABusyKeyDoNotAbortEachOther(t *testing.T) {
	runWithCluster(t, clustertest.Config{}, func(t *testing.T, store *fixture) {
		store.cluster.Fabric.SetDelay(rpctest.AnyHost, rpctest.AnyHost, time.Millisecond)
		var writers sync.WaitGroup
		for index := range 16 {
			write := writePreparations[[]string{"put", "delete"}[index%2]](store)
			writers.Go(func() {
				for range 10 {
					assert.NoError(t, write(t.Context()))
				}
			})
		}
		writers.Wait()
		require.Zero(t, store.getMetric("transaction_retries_total"))
	})
}

func TestDisconnectAfterALostReplyLeavesTheOutcomeUnknown(t *testing.T) {
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		store.putContent("key", []byte("content"))
		fabric := store.cluster.Fabric
		loseReply := &pausingSender{pausedCheckNumber: 1, duringPause: func() {
			fabric.Block(rpctest.AnyHost, clientHost)
			time.AfterFunc(time.Second/2, func() {
				fabric.ResetConnections(clientHost)
				fabric.Heal()
			})
		}}
		err := store.Delete(disconnect.WithDetector(t.Context(), loseReply), bucket, "key", nil)
		require.ErrorIs(t, err, disconnect.ErrDisconnected)
		require.ErrorIs(t, err, client.ErrOutcomeUnknown)
		store.requireAbsent("key")
	})
}

func TestOneChunkPutChecksItsSenderOnce(t *testing.T) {
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		const delay = 10 * time.Millisecond
		store.putContent("key", []byte("opens the connections"))
		store.cluster.Fabric.SetDelay(clientHost, rpctest.AnyHost, delay)
		sender := &pausingSender{pausedCheckNumber: 2}
		ctx := disconnect.WithDetector(client.WithIdempotencyToken(t.Context(), "token"), sender)
		duration := measureDuration(func() { require.NoError(t, store.preparePut(1000)(ctx)) })
		require.EqualValues(t, 1, sender.checkCount.Load())
		require.EqualValues(t, 3, duration/delay, "round trips: Begin, Stage and Commit")
	})
}

func TestLargePutChecksItsSenderOnlyAfterItsBody(t *testing.T) {
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		ctx := disconnect.WithDetector(t.Context(), &pausingSender{})
		body := interruptBody(generateContent(videoBytes), func() { time.Sleep(time.Second) })
		_, err := store.Put(ctx, bucket, "key", body, &client.PutOptions{Size: videoBytes + 1})
		require.ErrorIs(t, err, client.ErrSizeMismatch)
	})
}
