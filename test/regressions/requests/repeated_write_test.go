package requests

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/test/regressions/harness"
	"github.com/zalvora/zalstore/test/testcluster"
)

// newConflictingSource returns key as a copy source that calls write once, between the copy's lookup and its commit.
func newConflictingSource(key string, write func()) client.CopySource {
	writeOnce := sync.OnceFunc(write)
	return client.CopySource{Bucket: harness.Bucket, Key: key,
		GetOptions: client.GetOptions{Check: func(client.ObjectInfo) error {
			writeOnce()
			return nil
		}}}
}

// The test passes Tee and Verify as the gateway does for CopyObject with x-amz-checksum-algorithm. Client.Copy repeats
// a copy onto the same key after a conflict, when the Tee has already received the first version.
func TestRepeatedSelfCopyStoresChecksumOfItsContent(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.Fixture) {
		key := f.PutKeys("photo/", 1, 400_000)[0]
		source := newConflictingSource(key, func() {
			_, err := f.Store.Put(t.Context(), harness.Bucket, key, bytes.NewReader(harness.GenerateContent(100, 400_000)), nil)
			require.NoError(t, err)
		})
		hash := sha256.New()
		info, err := f.Store.Copy(t.Context(), harness.Bucket, key, source,
			&client.PutOptions{Tee: hash, Verify: func() (client.Checksum, error) {
				return client.Checksum{Algorithm: "SHA256", Value: hash.Sum(nil)}, nil
			}})
		require.NoError(t, err)

		content, err := f.ReadKey(key)
		require.NoError(t, err)
		require.Equal(t, fmt.Sprintf("%x", sha256.Sum256(content)), fmt.Sprintf("%x", info.Checksum.Value),
			"stored SHA-256 of key %q", key)
	})
}

// This is the same race through S3. The SDK verifies the stored checksum by default.
func TestSDKReadsObjectAfterSelfCopyWithChecksumAlgorithm(t *testing.T) {
	const keyCount, size = 200, 400_000
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{GatewayCount: 1})
	store := cluster.NewClient()
	require.NoError(t, store.CreateBucket(t.Context(), harness.Bucket))
	sdk := s3.New(testcluster.NewS3Client(cluster.Manifest.S3).Options(), func(options *s3.Options) {
		options.ResponseChecksumValidation = aws.ResponseChecksumValidationWhenSupported
		options.DisableLogOutputChecksumValidationSkipped = true
	})
	unreadableCount := 0
	for index := range keyCount {
		key := fmt.Sprint("self-copy/", index)
		_, err := store.Put(t.Context(), harness.Bucket, key, bytes.NewReader(harness.GenerateContent(index, size)), nil)
		require.NoError(t, err)
		var writers sync.WaitGroup
		writers.Go(func() {
			time.Sleep(time.Duration(index%20) * 100 * time.Microsecond)
			_, err := sdk.CopyObject(t.Context(), &s3.CopyObjectInput{
				Bucket: aws.String(harness.Bucket), Key: &key, CopySource: aws.String(harness.Bucket + "/" + key),
				ChecksumAlgorithm: types.ChecksumAlgorithmSha256,
			})
			assert.NoError(t, err)
		})
		_, err = store.Put(t.Context(), harness.Bucket, key, bytes.NewReader(harness.GenerateContent(keyCount+index, size)),
			nil)
		require.NoError(t, err)
		writers.Wait()

		output, err := sdk.GetObject(t.Context(), &s3.GetObjectInput{Bucket: aws.String(harness.Bucket), Key: &key})
		require.NoError(t, err)
		if _, err := io.Copy(io.Discard, output.Body); err != nil {
			unreadableCount++
		}
		require.NoError(t, output.Body.Close())
	}
	require.Zero(t, unreadableCount, "of %d objects, those whose download fails the SDK's checksum validation",
		keyCount)
}

// A change of headers keeps the ETag. In either serial order the new header survives.
func TestSelfCopyKeepsConcurrentHeaderChange(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.Fixture) {
		const key = "photo"
		putWithHeader := func(cacheControl string) {
			options := &client.PutOptions{Headers: map[string]string{"cache-control": cacheControl}}
			_, err := f.Store.Put(t.Context(), harness.Bucket, key, bytes.NewReader(harness.GenerateContent(1, 1000)), options)
			require.NoError(t, err)
		}
		putWithHeader("public")
		_, err := f.Store.Copy(t.Context(), harness.Bucket, key, newConflictingSource(key, func() {
			putWithHeader("private")
		}), nil)
		require.NoError(t, err)

		info, err := f.Store.Head(t.Context(), harness.Bucket, key)
		require.NoError(t, err)
		require.Equal(t, "private", info.Headers["cache-control"], "header of the acknowledged put")
	})
}

// throttledReader returns 64 KiB per readInterval.
type throttledReader struct {
	source       io.Reader
	readInterval time.Duration
}

func (r throttledReader) Read(destination []byte) (int, error) {
	time.Sleep(r.readInterval)
	return r.source.Read(destination[:min(len(destination), 64<<10)])
}

// The request ID depends on the MD5 of the body, so the stored outcome is looked up only after the whole body has
// arrived. A 2 GB video takes longer than the retention of an outcome on any link below 18 Mbit/s.
func TestImmediateRetryOfSlowPutDoesNotRestoreDeletedKey(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.Fixture) {
		const size = 10 << 20
		content, tokenContext := harness.GenerateContent(1, size), client.WithIdempotencyToken(t.Context(), "token")
		putSlowly := func() error {
			body := throttledReader{bytes.NewReader(content),
				(protocol.IdempotencyRetention + time.Minute) / (size >> 16)}
			_, err := f.Store.Put(tokenContext, harness.Bucket, "video", body, &client.PutOptions{Size: size})
			return err
		}
		require.NoError(t, putSlowly(), "first attempt, whose response the caller does not receive")
		require.NoError(t, f.Store.Delete(t.Context(), harness.Bucket, "video", nil))
		require.NoError(t, putSlowly(), "retry that begins at once")

		_, err := f.Store.Head(t.Context(), harness.Bucket, "video")
		require.ErrorIs(t, err, client.ErrKeyNotFound)
	})
}
