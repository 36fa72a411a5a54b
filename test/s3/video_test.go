package s3_test

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"flag"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsv4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/zalvora/zalstore/test/fixture"
	"github.com/zalvora/zalstore/test/testcluster"
)

var videoBytes = flag.Int64("video-bytes", 200e6, "size of the video in TestVideoSurvivesLeaderAndVolumeLoss")

// videoStore transfers large objects with an SDK client that does not retry.
type videoStore struct {
	testcluster.S3Client
	bucket string
}

func newVideoStore(t testing.TB, cluster *testcluster.Cluster) videoStore {
	store := videoStore{S3Client: testcluster.NewS3Client(cluster.Manifest.S3), bucket: "videos"}
	_, err := store.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: &store.bucket})
	require.NoError(t, err)
	return store
}

// uploadWhole sends no digest, because over HTTP the SDK would have to read the content twice.
func (v videoStore) uploadWhole(ctx context.Context, key string, content io.Reader, size int64) error {
	_, err := v.PutObject(ctx,
		&s3.PutObjectInput{Bucket: &v.bucket, Key: &key, Body: io.LimitReader(content, size), ContentLength: &size},
		s3.WithAPIOptions(awsv4.SwapComputePayloadSHA256ForUnsignedPayloadMiddleware),
		func(options *s3.Options) {
			options.RequestChecksumCalculation = aws.RequestChecksumCalculationWhenRequired
		})
	return err
}

// uploadParts uses the part size and the concurrency of the AWS CLI.
func (v videoStore) uploadParts(ctx context.Context, key string, content io.Reader, size int64) error {
	const partBytes, concurrency = 8 << 20, 10
	upload, err := v.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: &v.bucket, Key: &key})
	if err != nil {
		return err
	}
	buffers := make(chan *bytes.Buffer, concurrency)
	for range concurrency {
		buffers <- bytes.NewBuffer(make([]byte, 0, min(size, partBytes)+bytes.MinRead))
	}
	parts := make([]types.CompletedPart, (size+partBytes-1)/partBytes)
	var group errgroup.Group
	for index := range parts {
		number, buffer := int32(index+1), <-buffers
		buffer.Reset()
		if _, err := buffer.ReadFrom(io.LimitReader(content, partBytes)); err != nil {
			return err
		}
		group.Go(func() error {
			defer func() { buffers <- buffer }()
			output, err := v.UploadPart(ctx, &s3.UploadPartInput{
				Bucket: &v.bucket, Key: &key, UploadId: upload.UploadId, PartNumber: &number, Body: bytes.NewReader(buffer.Bytes()),
			})
			if err == nil {
				parts[index] = types.CompletedPart{PartNumber: &number, ETag: output.ETag}
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	_, err = v.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
		Bucket: &v.bucket, Key: &key, UploadId: upload.UploadId,
		MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
	})
	return err
}

func (v videoStore) downloadTo(ctx context.Context, key string, destination io.Writer) error {
	output, err := v.GetObject(ctx, &s3.GetObjectInput{Bucket: &v.bucket, Key: &key})
	if err != nil {
		return err
	}
	defer output.Body.Close()
	_, err = io.CopyBuffer(destination, output.Body, make([]byte, 1<<20))
	return err
}

// progressObserver is called with the size of each write.
type progressObserver func(byteCount int)

func (observe progressObserver) Write(data []byte) (int, error) {
	observe(len(data))
	return len(data), nil
}

// observeSteps calls onStep with 1 to stepCount, as each equal fraction of totalBytes has been written.
func observeSteps(totalBytes int64, stepCount int, onStep func(step int)) progressObserver {
	var writtenBytes int64
	step := 0
	return func(byteCount int) {
		for writtenBytes += int64(byteCount); int64(step) < writtenBytes*int64(stepCount)/totalBytes; {
			step++
			onStep(step)
		}
	}
}

// memoryMonitor records the largest growth of each node's resident memory.
type memoryMonitor struct {
	cluster                   *testcluster.Cluster
	initialBytes, growthBytes map[string]float64
}

func (m *memoryMonitor) takeSample(t *testing.T) {
	for _, node := range m.cluster.GetNodes() {
		if node.IsRunning() {
			residentBytes, err := node.ReadMetric("process_resident_memory_bytes")
			require.NoError(t, err)
			m.initialBytes[node.Name] = cmp.Or(m.initialBytes[node.Name], residentBytes)
			m.growthBytes[node.Name] = max(m.growthBytes[node.Name], residentBytes-m.initialBytes[node.Name])
		}
	}
}

func findOccupiedVolume(t *testing.T, cluster *testcluster.Cluster) (volume *testcluster.Node) {
	testcluster.WaitUntil(t, func() error {
		for _, volume = range cluster.Volumes {
			if liveBytes, err := volume.ReadMetric("zalstore_volume_live_bytes"); err != nil || liveBytes > 0 {
				return err
			}
		}
		return errors.New("no volume holds a replica")
	})
	return volume
}

func TestVideoSurvivesLeaderAndVolumeLoss(t *testing.T) {
	const stepCount = 20
	for name, upload := range map[string]func(videoStore, context.Context, string, io.Reader, int64) error{
		"put": videoStore.uploadWhole, "multipart": videoStore.uploadParts,
	} {
		t.Run(name, func(t *testing.T) {
			cluster := testcluster.Start(t, testcluster.Options{})
			store := newVideoStore(t, cluster)
			memory := memoryMonitor{cluster: cluster, initialBytes: map[string]float64{}, growthBytes: map[string]float64{}}
			memory.takeSample(t)

			expected, actual := sha256.New(), sha256.New()
			videoReader, videoWriter := io.Pipe()
			var uploader errgroup.Group
			uploader.Go(func() error {
				defer videoReader.Close()
				return upload(store, t.Context(), "video", videoReader, *videoBytes)
			})
			injectFaults := observeSteps(*videoBytes, stepCount, func(step int) {
				if memory.takeSample(t); step == stepCount/2 {
					testcluster.KillNodes(cluster.WaitForLeader(), findOccupiedVolume(t, cluster))
				}
			})
			_, err := io.CopyN(io.MultiWriter(videoWriter, expected, injectFaults), rand.NewChaCha8([32]byte{}), *videoBytes)
			require.NoError(t, errors.Join(videoWriter.Close(), uploader.Wait(), err))

			// The restart separates the gateway's memory for the download from that for the upload.
			cluster.Gateways[0].Restart()
			sampleMemory := observeSteps(*videoBytes, stepCount, func(int) { memory.takeSample(t) })
			require.NoError(t, store.downloadTo(t.Context(), "video", io.MultiWriter(actual, sampleMemory)))
			require.Equal(t, expected.Sum(nil), actual.Sum(nil))

			for name, growthBytes := range memory.growthBytes {
				t.Logf("%s grew by %.0f MiB", name, growthBytes/(1<<20))
				assert.Less(t, growthBytes, float64(128<<20), name)
			}
		})
	}
}

func TestLossOfAllVolumesBreaksDownloadButNotCachedPhoto(t *testing.T) {
	cluster := testcluster.Start(t,
		testcluster.Options{CoordinatorCount: 1, VolumeCount: 3, Environment: []string{"ZALSTORE_CACHE_SIZE=16MiB"}})
	store := newVideoStore(t, cluster)
	photo, video := testcluster.GenerateContent(400_000), testcluster.GenerateContent(96<<20)
	require.NoError(t, store.PutBytes(t.Context(), store.bucket, "photo", photo))
	require.NoError(t, store.PutBytes(t.Context(), store.bucket, "video", video))
	require.NoError(t, store.downloadTo(t.Context(), "video", io.Discard))

	output, err := store.GetObject(t.Context(), &s3.GetObjectInput{Bucket: &store.bucket, Key: new("video")})
	require.NoError(t, err)
	defer output.Body.Close()
	testcluster.KillNodes(cluster.Volumes...)
	received, err := io.ReadAll(output.Body)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	fixture.RequireSameContent(t, video[:len(received)], received)

	require.ErrorContains(t, store.downloadTo(t.Context(), "video", io.Discard), "ServiceUnavailable")
	actual, err := store.GetBytes(t.Context(), store.bucket, "photo")
	require.NoError(t, err)
	fixture.RequireSameContent(t, photo, actual)
}
