package volumes

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"path"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/chunkstore"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

func readAllSegments(t *testing.T, node *clustertest.Node) (content []byte) {
	directory := node.DataDirectory + "/chunks"
	names, err := node.FS.List(directory)
	require.NoError(t, err)
	for _, name := range names {
		if strings.HasSuffix(name, ".segment") {
			file, err := node.FS.Open(directory + "/" + name)
			require.NoError(t, err)
			segment, err := io.ReadAll(file)
			require.NoError(t, err)
			require.NoError(t, file.Close())
			content = append(content, segment...)
		}
	}
	return content
}

func TestDeletedSmallObjectsLeaveTheDisk(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *harness.Fixture) {
		const keyCount, deletionStride, size = 500, 10, 3000
		for _, node := range f.Cluster.Volumes {
			// With a sync latency, concurrent puts share a batch as they do on a real disk.
			node.FS.(*disktest.FS).SetInjector(func(operation disktest.Operation) error {
				if operation.Kind == disktest.Sync {
					time.Sleep(time.Millisecond)
				}
				return nil
			})
		}
		var writers sync.WaitGroup
		for index := range keyCount {
			writers.Go(func() {
				_, err := f.Store.Put(t.Context(), harness.Bucket, fmt.Sprint(index),
					bytes.NewReader(harness.GenerateContent(index, size)), nil)
				assert.NoError(t, err)
			})
		}
		writers.Wait()
		ciphertexts := map[int][]byte{}
		for index := 0; index < keyCount; index += deletionStride {
			ciphertexts[index] = f.ReadStoredBytes(fmt.Sprint(index))
			require.NoError(t, f.Store.Delete(t.Context(), harness.Bucket, fmt.Sprint(index), nil))
		}
		time.Sleep(3 * protocol.DefaultDeletionGrace)

		require.EqualValues(t, (keyCount-keyCount/deletionStride)*size,
			f.GetVolumeReport(f.Cluster.Volumes[0]).LiveBytes)
		segments, intactCount := readAllSegments(t, f.Cluster.Volumes[0]), 0
		for index := 0; index < keyCount; index += deletionStride {
			if bytes.Contains(segments, ciphertexts[index]) {
				intactCount++
			}
		}
		require.Zero(t, intactCount,
			"of %d deleted objects, those whose whole content is in a segment 30 minutes later",
			keyCount/deletionStride)
	})
}

// corruptFirstReplica flips a bit in the payload of the first record that node has written.
func corruptFirstReplica(t *testing.T, node *clustertest.Node) {
	require.NoError(t,
		node.FS.(*disktest.FS).FlipBitOnDisk(path.Join(node.DataDirectory, "chunks/0000000001.segment"), 0))
}

// runScrubBesideOverwrites corrupts the oldest replica of a volume while one other key is overwritten putsPerSecond
// times a second, and requires that the scrubber finds it within 20 minutes.
func runScrubBesideOverwrites(t *testing.T, putsPerSecond int) {
	harness.RunWithCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *harness.Fixture) {
		const size = 1000
		f.PutKeys("old/", 1, size)
		ctx, cancel := context.WithCancel(t.Context())
		var writer sync.WaitGroup
		defer writer.Wait()
		defer cancel()
		writer.Go(func() {
			for content := harness.GenerateContent(100,
				size); ctx.Err() == nil; time.Sleep(time.Second / time.Duration(putsPerSecond)) {
				_, _ = f.Store.Put(ctx, harness.Bucket, "overwritten", bytes.NewReader(content), nil)
			}
		})
		time.Sleep(2 * time.Minute)
		corruptFirstReplica(t, f.Cluster.Volumes[0])

		for range 20 {
			if time.Sleep(time.Minute); f.GetReport().Repair.CopiedCount > 0 {
				return
			}
		}
		t.Fatalf("the corrupt replica was not found in 20 minutes beside %d puts/s; status problems: %q",
			putsPerSecond, f.GetReport().Problems)
	})
}

func TestScrubberRevisitsOldReplicasUnderSustainedPuts(t *testing.T) {
	runScrubBesideOverwrites(t, 50)
}

// The segment count, the delete rate and the sync latency are those of a busy 3 TB volume; only the segments and the
// replicas are scaled down.
func TestReclamationReachesOldSegmentsUnderSustainedDeletes(t *testing.T) {
	const segmentCount, replicasPerSegment, deletesPerSecond, syncLatency = 3000, 48, 100, 20 * time.Millisecond
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		fs := disktest.New()
		store, err := chunkstore.Open(t.Context(),
			chunkstore.Options{FS: fs, Directory: "/chunks", SegmentBytes: replicasPerSegment * disk.PageBytes})
		require.NoError(t, err)
		ctx, cancel := context.WithCancel(t.Context())
		var runner sync.WaitGroup
		runner.Go(func() { assert.NoError(t, store.Run(ctx)) })
		defer runner.Wait()
		defer cancel()
		payload, results := buffer.Wrap(harness.GenerateContent(0, 4000)), make(chan error, 1)
		for index := range segmentCount * replicasPerSegment {
			store.Stage(protocol.TransactionID(index+1), &protocol.Owner{Bucket: harness.Bucket, Key: "key"},
				protocol.ComputeChunkChecksum(payload.Bytes()),
				payload, chunkstore.StageHints{}, func(err error) { results <- err })
			require.NoError(t, <-results)
		}

		var punchedPaths sync.Map
		fs.SetInjector(func(operation disktest.Operation) error {
			if operation.Kind == disktest.Sync {
				time.Sleep(syncLatency)
			} else if operation.Kind == disktest.Deallocate && strings.HasSuffix(operation.Path, ".segment") {
				punchedPaths.Store(operation.Path, true)
			}
			return nil
		})
		order := rand.New(rand.NewPCG(1, 1)).Perm(segmentCount * replicasPerSegment)
		for _, index := range order[:deletesPerSecond*15*60] {
			store.Remove([]protocol.TransactionID{protocol.TransactionID(index + 1)})
			time.Sleep(time.Second / deletesPerSecond)
		}

		unvisitedCount := 0
		for segmentID := 1; segmentID <= segmentCount; segmentID++ {
			if _, isPunched := punchedPaths.Load(fmt.Sprintf("/chunks/%010d.segment", segmentID)); !isPunched {
				unvisitedCount++
			}
		}
		require.Zero(t, unvisitedCount,
			"of %d segments, those in which nothing was freed after 15 minutes and about 30 deletes each", segmentCount)
	})
}
