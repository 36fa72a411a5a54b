package testcluster

import (
	"bytes"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
)

const (
	loadBucket        = "load"
	loadWorkerCount   = 6
	loadKeysPerWorker = 40
	loadMaxBytes      = 32 << 10
	loadThinkTime     = 10 * time.Millisecond
	// loadOverlapCount is the number of requests that precede and follow whatever the test does under load.
	loadOverlapCount = 200
)

// Load is a background workload of puts, overwrites, gets and deletes through the first gateway. Nothing is retried,
// and each key has one writer, so every answer is checked against the key's last write.
type Load struct {
	t            testing.TB
	client       S3Client
	workers      sync.WaitGroup
	requestCount atomic.Int64
	isStopping   atomic.Bool
	failure      atomic.Pointer[error]
}

// GenerateContent returns size random bytes.
func GenerateContent(size int) []byte {
	content := make([]byte, size)
	_, _ = cryptorand.Read(content) // It never fails.
	return content
}

// StartLoad creates a bucket for the workload and returns once the workload is under way.
func (c *Cluster) StartLoad() *Load {
	c.t.Helper()
	c.MustRun("bucket", "create", loadBucket)
	load := &Load{t: c.t, client: NewS3Client(c.Manifest.S3)}
	for index := range loadWorkerCount {
		load.workers.Go(func() {
			if err := load.runWorker(c.t.Context(), index); err != nil {
				load.failure.CompareAndSwap(nil, new(fmt.Errorf("at %s: %w", time.Now().Format(time.StampMilli), err)))
			}
		})
	}
	c.t.Cleanup(load.workers.Wait)
	load.WaitForRequests()
	return load
}

// WaitForRequests waits until further requests have succeeded, and fails the test if any request has not.
func (l *Load) WaitForRequests() {
	l.t.Helper()
	expectedCount := l.requestCount.Load() + loadOverlapCount
	WaitUntil(l.t, func() error {
		if l.failure.Load() == nil && l.requestCount.Load() < expectedCount {
			return errors.New("workload makes no progress")
		}
		return nil
	})
	l.requireNoFailure()
}

// StopAndVerify ends the workload, reads all of its keys, and fails the test if any request failed or was wrong.
func (l *Load) StopAndVerify() {
	l.t.Helper()
	l.WaitForRequests()
	l.isStopping.Store(true)
	l.workers.Wait()
	l.requireNoFailure()
}

func (l *Load) requireNoFailure() {
	l.t.Helper()
	if failure := l.failure.Load(); failure != nil {
		require.NoError(l.t, *failure, "background workload")
	}
}

func (l *Load) runWorker(ctx context.Context, workerIndex int) error {
	// A deleted key has nil content.
	contents := make(map[string][]byte)
	for !l.isStopping.Load() {
		key := fmt.Sprintf("%d/%d", workerIndex, rand.IntN(loadKeysPerWorker))
		var err error
		switch choice := rand.IntN(10); {
		case choice < 4:
			contents[key] = GenerateContent(rand.IntN(loadMaxBytes))
			err = l.client.PutBytes(ctx, loadBucket, key, contents[key])
		case choice < 5:
			contents[key] = nil
			_, err = l.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: new(loadBucket), Key: &key})
		default:
			err = l.verifyKey(ctx, key, contents[key])
		}
		if err != nil {
			return fmt.Errorf("key %s: %w", key, err)
		}
		l.requestCount.Add(1)
		time.Sleep(loadThinkTime)
	}
	for key, content := range contents {
		if err := l.verifyKey(ctx, key, content); err != nil {
			return fmt.Errorf("final read of key %s: %w", key, err)
		}
	}
	return nil
}

func (l *Load) verifyKey(ctx context.Context, key string, expected []byte) error {
	actual, err := l.client.GetBytes(ctx, loadBucket, key)
	if _, isAbsent := errors.AsType[*types.NoSuchKey](err); isAbsent && expected == nil {
		return nil
	}
	if err == nil && (expected == nil || !bytes.Equal(expected, actual)) {
		return fmt.Errorf("get returned %d bytes that are not the last write of %d bytes", len(actual), len(expected))
	}
	return err
}
