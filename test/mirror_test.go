package test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/mirror"
	"github.com/zalvora/zalstore/internal/base/manifest"
	"github.com/zalvora/zalstore/test/testcluster"
)

// mirrorFixture has two clusters with the bucket "photos", of which the source's has a feed.
type mirrorFixture struct {
	t                   *testing.T
	source, destination *testcluster.Cluster
	// sourceStore and destinationStore are their clients.
	sourceStore, destinationStore *client.Client
	statePath                     string
	arguments, environment        []string
}

// runWithEachDestination runs test with a mirror that writes through the Go client, and with one that uses S3.
func runWithEachDestination(t *testing.T, options testcluster.Options, test func(*testing.T, *mirrorFixture)) {
	t.Parallel()
	for _, flag := range []string{"--to-cluster", "--to-endpoint"} {
		t.Run(flag[2:], func(t *testing.T) { test(t, newMirrorFixture(t, options, flag)) })
	}
}

func newMirrorFixture(t *testing.T, options testcluster.Options, destinationFlag string) *mirrorFixture {
	f := &mirrorFixture{t: t, source: startCluster(t, options), destination: testcluster.Start(t, options)}
	f.sourceStore, f.destinationStore = f.source.NewClient(), f.destination.NewClient()
	f.statePath = filepath.Join(t.TempDir(), "state")
	f.source.MustRun("bucket", "feed", "enable", "photos")
	f.destination.MustRun("bucket", "create", "photos")
	location := f.destination.ManifestPath
	if destinationFlag == "--to-endpoint" {
		location, f.environment = f.destination.Manifest.S3.Endpoints[0], formatS3Environment(f.destination.Manifest.S3)
	}
	f.arguments = []string{
		"mirror", "photos", "photos", "--json", "--cluster", f.source.ManifestPath, "--state-file", f.statePath,
		destinationFlag, location,
	}
	return f
}

func formatS3Environment(access manifest.S3) []string {
	return []string{
		"AWS_ACCESS_KEY_ID=" + access.AccessKeyID, "AWS_SECRET_ACCESS_KEY=" + access.SecretAccessKey,
		"AWS_EC2_METADATA_DISABLED=true",
	}
}

func (f *mirrorFixture) runOnce(flags ...string) testcluster.Result {
	return testcluster.Command{Environment: f.environment}.Run(f.t,
		slices.Concat(f.arguments, flags, []string{"--once"})...)
}

// mustRunOnce returns the final status.
func (f *mirrorFixture) mustRunOnce(flags ...string) mirror.Status {
	f.t.Helper()
	result := f.runOnce(flags...)
	require.Zero(f.t, result.ExitCode, result.Stderr)
	return findLastStatus(result.Stdout)
}

// findLastStatus returns a status with IsListing if output has none.
func findLastStatus(output string) mirror.Status {
	status := mirror.Status{IsListing: true}
	for line := range strings.Lines(output) {
		if strings.HasPrefix(line, "{") && strings.HasSuffix(line, "\n") {
			_ = json.Unmarshal([]byte(line), &status) // A kill may truncate a line.
		}
	}
	return status
}

func (f *mirrorFixture) startProcess(flags ...string) *testcluster.Node {
	node := testcluster.NewNode(f.t, manifest.Node{
		Name: "mirror", LogFile: filepath.Join(f.t.TempDir(), "mirror.log"),
		Argv: slices.Concat(
			[]string{testcluster.GetExecutable(f.t)}, f.arguments, []string{"--status-interval", "100ms"}, flags),
	})
	node.Environment = f.environment
	node.Start()
	f.t.Cleanup(func() {
		if node.Kill(); f.t.Failed() {
			testcluster.PrintLog(f.t, node.LogFile)
		}
	})
	return node
}

func (f *mirrorFixture) waitForStatus(node *testcluster.Node, isExpected func(mirror.Status) bool) {
	f.t.Helper()
	testcluster.WaitUntil(f.t, func() error {
		require.True(f.t, node.IsRunning(), "the mirror has exited")
		if status := findLastStatus(node.ReadLog()); !isExpected(status) {
			return fmt.Errorf("status is %+v", status)
		}
		return nil
	})
}

func (f *mirrorFixture) put(key string, content []byte, headers map[string]string) {
	f.t.Helper()
	options := &client.PutOptions{Headers: map[string]string{"content-type": "image/jpeg"}}
	maps.Copy(options.Headers, headers)
	_, err := f.sourceStore.Put(f.t.Context(), "photos", key, bytes.NewReader(content), options)
	require.NoError(f.t, err)
}

// describeBucket returns the ETag, the hash of the content and the headers of each key.
func describeBucket(ctx context.Context, store *client.Client) (map[string]string, error) {
	descriptions := map[string]string{}
	for info, err := range store.ListAll(ctx, "photos", "") {
		if err != nil {
			return nil, err
		}
		object, err := store.Get(ctx, "photos", info.Key, nil)
		if err != nil {
			return nil, err
		}
		hash := sha256.New()
		_, err = io.Copy(hash, object)
		if object.Close(); err != nil {
			return nil, err
		}
		descriptions[info.Key] = fmt.Sprintf("%s %x %v", object.ETag, hash.Sum(nil), object.Headers)
	}
	return descriptions, nil
}

func (f *mirrorFixture) mustDescribe(store *client.Client) map[string]string {
	f.t.Helper()
	descriptions, err := describeBucket(f.t.Context(), store)
	require.NoError(f.t, err)
	return descriptions
}

func (f *mirrorFixture) requireEqualBuckets() {
	f.t.Helper()
	expected := f.mustDescribe(f.sourceStore)
	require.NotEmpty(f.t, expected)
	require.Equal(f.t, expected, f.mustDescribe(f.destinationStore))
}

func (f *mirrorFixture) putMultipartObject(key string, partSizes map[int]int) {
	ctx := f.t.Context()
	upload, err := f.sourceStore.CreateUpload(ctx, "photos", key, &client.UploadOptions{
		Headers: map[string]string{"content-type": "video/mp4"}, Tags: map[string]string{"kind": "video"},
	})
	require.NoError(f.t, err)
	var parts []client.Part
	for number, size := range partSizes {
		part, err := f.sourceStore.PutPart(ctx, upload, number, bytes.NewReader(testcluster.GenerateContent(size)), nil)
		require.NoError(f.t, err)
		parts = append(parts, part)
	}
	slices.SortFunc(parts, func(left, right client.Part) int { return left.Number - right.Number })
	_, err = f.sourceStore.CompleteUpload(ctx, upload, parts, nil)
	require.NoError(f.t, err)
}

func TestMirrorCopiesResumesAndCatchesUp(t *testing.T) {
	runWithEachDestination(t, smallCluster, func(t *testing.T, f *mirrorFixture) {
		ctx := t.Context()
		keys := []string{
			"a//b", "../up", "/leading", "directory/", "a+b c%20?#&", "line\nbreak", "写真", strings.Repeat("k", 1024),
		}
		for index := range 1100 {
			keys = append(keys, fmt.Sprint("many/", index))
		}
		var puts sync.WaitGroup
		for group := range slices.Chunk(keys, 50) {
			puts.Go(func() {
				for _, key := range group {
					f.put(key, []byte(key), nil)
				}
			})
		}
		puts.Wait()
		f.put("empty", nil, nil)
		f.put("large", testcluster.GenerateContent(20<<20), nil)
		f.put("headers", []byte("text"),
			map[string]string{"expires": "never", "content-encoding": "gzip", "x-amz-meta-owner": "Zoë"})
		f.putMultipartObject("video", map[int]int{2: 6 << 20, 5: 5 << 20, 9: 100})
		require.EqualValues(t, len(keys)+4, f.mustRunOnce().CopiedCount)
		f.requireEqualBuckets()

		f.put("many/1", []byte("second"), nil)
		f.source.MustRun("rm", "photos/many/2")
		require.NoError(t, f.sourceStore.SetTags(ctx, "photos", "large", map[string]string{"a b": "c+d"}))
		require.NoError(t, f.sourceStore.SetTags(ctx, "photos", "video", nil))
		status := f.mustRunOnce()
		status.LagSeconds = 0
		require.Equal(t, mirror.Status{CopiedCount: 1, CopiedBytes: 6, DeletedCount: 1}, status)
		f.requireEqualBuckets()

		// The cursor expires, and these changes include some that no listing shows.
		f.put("many/3", []byte("many/3"), map[string]string{"cache-control": "no-store"})
		require.NoError(t, f.sourceStore.SetTags(ctx, "photos", "many/4", map[string]string{"a": "b"}))
		f.source.MustRun("rm", "photos/写真")
		f.put("new", []byte("new"), nil)
		expireEvents(t, f.sourceStore)
		refusal := f.runOnce()
		requireFailure(t, refusal, exitFailure, "--discard-conflicts")
		require.Contains(t, refusal.Stdout, `{"difference":"only-in-destination","key":"写真"}`)
		status = f.mustRunOnce("--discard-conflicts")
		require.Equal(t, [...]int64{2, 1}, [...]int64{status.CopiedCount, status.DeletedCount})
		f.requireEqualBuckets()

		expected := f.mustDescribe(f.sourceStore)
		f.source.MustRun("rm", "photos/new")
		f.mustRunOnce("--skip-deletes")
		f.mustRunOnce("--skip-deletes", "--resync")
		requireFailure(t, f.runOnce(), exitFailure, "pass --skip-deletes again")
		require.Equal(t, expected, f.mustDescribe(f.destinationStore))
		f.mustRunOnce("--resync", "--discard-conflicts")
		f.requireEqualBuckets()
	})
}

// expireEvents empties the feed of "photos".
func expireEvents(t *testing.T, store *client.Client) {
	require.NoError(t, store.EnableFeed(t.Context(), "photos", &client.FeedOptions{Retention: time.Second}))
	testcluster.WaitUntil(t, func() error {
		if info, err := store.GetFeed(t.Context(), "photos"); err != nil || info.EventCount > 0 {
			return fmt.Errorf("feed is %+v, error %w", info, err)
		}
		return nil
	})
	require.NoError(t, store.EnableFeed(t.Context(), "photos", &client.FeedOptions{Retention: time.Hour}))
}

func TestMirrorRefusesToDestroyTheDestination(t *testing.T) {
	runWithEachDestination(t, smallCluster, func(t *testing.T, f *mirrorFixture) {
		toItself := testcluster.Command{Environment: formatS3Environment(f.source.Manifest.S3)}
		for _, flags := range [][]string{nil, {"--to-endpoint", f.source.Manifest.S3.Endpoints[0]}} {
			requireFailure(t, toItself.Run(t, slices.Concat(f.arguments[:8], flags, []string{"--once"})...), exitFailure,
				"the same bucket")
		}
		f.put("key", []byte("first"), nil)
		mustPutText(t, f.destination, "unrelated", "text")
		requireFailure(t, f.runOnce(), exitFailure, "destination has objects")
		f.destination.MustRun("rm", "photos/unrelated")
		require.NoError(t, os.WriteFile(f.statePath, []byte(`{"version":2}`), 0o600))
		requireFailure(t, f.runOnce("--resync"), exitFailure, "its version is 2")
		require.NoError(t, os.Remove(f.statePath))

		process := f.startProcess()
		f.waitForStatus(process, func(status mirror.Status) bool { return status.CopiedCount > 0 })
		requireFailure(t, f.runOnce(), exitFailure, "another mirror")
		process.Stop()

		// The source's bucket is deleted and created again.
		expected := f.mustDescribe(f.destinationStore)
		f.source.MustRun("rm", "photos/key")
		f.source.MustRun("bucket", "remove", "photos")
		requireFailure(t, f.runOnce(), exitNotFound, "source")
		f.source.MustRun("bucket", "create", "photos")
		requireFailure(t, f.runOnce(), exitNotFound, "zalstore bucket feed enable photos")
		f.source.MustRun("bucket", "feed", "enable", "photos")
		requireFailure(t, f.runOnce(), exitCursorLost, "may have the only copy")
		require.Equal(t, expected, f.mustDescribe(f.destinationStore))

		f.mustRunOnce("--resync", "--discard-conflicts")
		f.destination.MustRun("bucket", "remove", "photos")
		requireFailure(t, f.runOnce(), exitNotFound, "destination")
	})
}

func TestMirrorStopsAtRestoreOfTheSource(t *testing.T) {
	f := newMirrorFixture(t, testcluster.Options{VolumeCount: 3}, "--to-endpoint")
	backupPath, _ := createBackup(t, f.source)
	process := f.startProcess()
	f.put("key", []byte("first"), nil)
	f.waitForStatus(process, func(status mirror.Status) bool { return status.CopiedCount > 0 && status.PendingCount == 0 })
	expected := []map[string]string{f.mustDescribe(f.destinationStore)}

	// The key is pending during the restore, and absent after it.
	f.destination.Gateways[0].Kill()
	f.put("key", []byte("second"), nil)
	// The pause can interrupt an attempt that has already read this version.
	expected = append(expected, f.mustDescribe(f.sourceStore))
	f.waitForStatus(process, func(status mirror.Status) bool { return status.FailingCount == 1 })
	process.Pause()
	moveVolumes(t, f.source, restoreOnEmptyDisks(f.source, backupPath).ClusterID)
	f.destination.Gateways[0].Restart()
	process.Resume()
	process.WaitForExit()
	require.Contains(t, process.ReadLog(), "may have the only copy")
	require.Contains(t, expected, f.mustDescribe(f.destinationStore))
}

func TestMirrorContinuesPastKeyThatFails(t *testing.T) {
	f := newMirrorFixture(t, smallCluster, "--to-endpoint")
	f.put("refused", []byte("text"), map[string]string{"x-amz-meta-long": strings.Repeat("x", 3000)})
	process := f.startProcess("--concurrency", "1")
	f.waitForStatus(process, func(status mirror.Status) bool { return status.FailingCount == 1 })
	f.put("later", []byte("text"), nil)
	f.waitForStatus(process, func(status mirror.Status) bool { return status.CopiedCount == 1 && status.LagSeconds > 2 })
	process.Stop()
	requireFailure(t, f.runOnce(), exitFailure, `1 keys could not be mirrored, such as "refused"`)
	f.put("refused", []byte("text"), nil)
	f.mustRunOnce()
	f.requireEqualBuckets()
}

// writeRandomly overwrites and deletes a few keys often, and puts many once. Requests may fail.
func writeRandomly(ctx context.Context, store *client.Client, writeCount *atomic.Int64) {
	for ctx.Err() == nil {
		key, content := fmt.Sprint("hot/", rand.N(1+rand.N(200))), strings.Repeat(fmt.Sprint(rand.Uint64()), rand.N(100))
		var err error
		switch rand.N(6) {
		case 0:
			err = store.Delete(ctx, "photos", key, nil)
		case 1:
			err = store.SetTags(ctx, "photos", key, map[string]string{"tag": fmt.Sprint(rand.N(1000))})
		case 2:
			key = fmt.Sprint("once/", rand.Uint64())
			fallthrough
		default:
			_, err = store.Put(ctx, "photos", key, strings.NewReader(content),
				&client.PutOptions{Headers: map[string]string{"content-type": "text/plain"}})
		}
		if err == nil {
			writeCount.Add(1)
		}
		time.Sleep(10 * time.Millisecond)
	}
}

func TestMirrorEndsIdenticalAfterFaultsOnBothSides(t *testing.T) {
	runWithEachDestination(t, testcluster.Options{CoordinatorCount: 3, VolumeCount: 3},
		func(t *testing.T, f *mirrorFixture) {
			ctx, stopWriters := context.WithCancel(t.Context())
			var writers sync.WaitGroup
			var writeCount atomic.Int64
			defer writers.Wait()
			defer stopWriters()
			for range 8 {
				writers.Go(func() { writeRandomly(ctx, f.sourceStore, &writeCount) })
			}
			waitForWrites := func() { waitForIncrease(t, &writeCount, 200) }
			waitForWrites()
			process := f.startProcess()
			waitUntilCopying := func() {
				initial := findLastStatus(process.ReadLog()).CopiedCount
				f.waitForStatus(process, func(status mirror.Status) bool {
					return status.CopiedCount > 0 && status.CopiedCount != initial
				})
				waitForWrites()
			}
			for _, cluster := range []*testcluster.Cluster{f.source, f.destination} {
				waitUntilCopying()
				leader := cluster.WaitForLeader()
				leader.Kill()
				waitUntilCopying()
				leader.Restart()
				leader = cluster.WaitForLeader()
				leader.Pause()
				waitUntilCopying()
				leader.Resume()
				nodes := cluster.GetNodes()
				testcluster.KillNodes(nodes...)
				for _, node := range nodes {
					node.Start()
				}
				waitUntilHealthy(cluster)
				waitUntilCopying()

				// The killed mirror leaves requests in the gateway's sockets, which are older than those of its successor.
				f.destination.Gateways[0].WaitUntilReady()
				f.destination.Gateways[0].Pause()
				waitForWrites()
				process.Kill()
				waitForWrites()
				f.destination.Gateways[0].Resume()
				process = f.startProcess()
			}
			waitUntilCopying()
			stopWriters()
			writers.Wait()
			testcluster.WaitUntil(t, func() error {
				require.True(t, process.IsRunning(), "the mirror has exited")
				expected, sourceErr := describeBucket(t.Context(), f.sourceStore)
				actual, destinationErr := describeBucket(t.Context(), f.destinationStore)
				if err := errors.Join(sourceErr, destinationErr); err != nil || !maps.Equal(expected, actual) {
					return fmt.Errorf("buckets of %d and %d keys differ; error %w", len(expected), len(actual), err)
				}
				return nil
			})
			process.Stop()
			f.requireEqualBuckets()
		})
}
