package metadata

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/metadata/state"
	"github.com/zalvora/zalstore/internal/protocol"
)

func TestSlowReaderDoesNotCacheReplacedRow(t *testing.T) {
	f := newFixture(t, testLimits)
	f.putObject("a")
	f.restart()
	d, key := f.current.Load(), schema.MakeObjectKey(testBucket, "a")
	probe, _ := d.rowCache.probe(key, nil)
	r := reader{source: d.pebble}
	replaced := r.Get(key)

	version := f.putObject("a").TransactionId
	probe.fill(key, replaced)
	require.NoError(t, r.close())
	require.Equal(t, uint64(version), f.lookUpObjectRow(&protocol.LookupRequest{
		Bucket: testBucket, Key: "a",
	}, anySource).Object.Version)
}

func TestLookupsSeeEveryFinishedApply(t *testing.T) {
	f := newFixture(t, state.DefaultLimits)
	f.cacheBytes = 2 << 10 // Three slots for four keys, so that readers keep filling them.
	f.restart()
	keys := makeKeys("", 4)
	versions := make([]atomic.Uint64, len(keys))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var readers errgroup.Group
	for index, key := range keys {
		readers.Go(func() error {
			for ctx.Err() == nil {
				expected := versions[index].Load()
				response, err := f.Lookup(&protocol.LookupRequest{Bucket: testBucket, Key: key})
				if actual := response.GetObject().GetVersion(); actual < expected {
					return fmt.Errorf("key %s has version %d, expected at least %d: %w", key, actual, expected, err)
				}
			}
			return nil
		})
	}
	for step := 1; step <= 3000; step++ {
		versions[step%len(keys)].Store(uint64(f.putObject(keys[step%len(keys)]).TransactionId))
		if step%101 == 0 {
			require.NoError(t, f.Flush())
		}
		if step%1000 == 0 {
			_, err := f.CreateCheckpoint(checkpointDirectory)
			require.NoError(t, err)
			require.NoError(t, f.RestoreCheckpoint(checkpointDirectory))
		}
	}
	cancel()
	require.NoError(t, readers.Wait())
}

func TestResolveDuringCommitIsNeverDead(t *testing.T) {
	f := newFixture(t, state.DefaultLimits)
	var current atomic.Pointer[protocol.OwnedReplica]
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var resolver errgroup.Group
	resolver.Go(func() error {
		for ctx.Err() == nil {
			if replica := current.Load(); replica != nil {
				resolutions, err := f.Resolve(1, slices.Repeat([]*protocol.OwnedReplica{replica}, 20))
				if err != nil || slices.Contains(resolutions, protocol.Resolution_RESOLUTION_DEAD) {
					return fmt.Errorf("replica %v resolves to %v: %w", replica, resolutions, err)
				}
			}
		}
		return nil
	})
	for _, key := range makeKeys("", 2000) {
		owner := &protocol.Owner{Bucket: testBucket, Key: key}
		current.Store(&protocol.OwnedReplica{
			TransactionId: protocol.NewTransactionID(f.term, f.sequence+1), Owner: owner,
		})
		f.putObject(key)
	}
	cancel()
	require.NoError(t, resolver.Wait())
}

func TestReadsFindVersionThatMovesBetweenTables(t *testing.T) {
	s := newScript(t, state.DefaultLimits, protocol.ClusterVersion1)
	s.putObject("a")
	require.Equal(t, "OK", s.runStep("put key=a volumes=4 replaces=1/1.1"))
	s.mustSucceed(s.mutate(newSetVersioning(protocol.Versioning_VERSIONING_ENABLED)))
	replicas := slices.Repeat([]*protocol.OwnedReplica{
		{TransactionId: protocol.NewTransactionID(1, 2), Owner: &protocol.Owner{Bucket: testBucket, Key: "a"}},
	}, 20)
	lookup := &protocol.LookupRequest{Bucket: testBucket, Key: "a", VersionId: protocol.NullVersionID}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var readers errgroup.Group
	readers.Go(func() error {
		for ctx.Err() == nil {
			resolutions, err := s.Resolve(4, replicas)
			if err != nil || slices.Contains(resolutions, protocol.Resolution_RESOLUTION_DEAD) {
				return fmt.Errorf("copy resolves to %v: %w", resolutions, err)
			}
			if _, err := s.Lookup(lookup); err != nil {
				return err
			}
		}
		return nil
	})
	markerID := ""
	for step := range 3000 {
		if step%2 == 0 {
			markerID = s.mustSucceed(s.mutate(newDelete("a"))).VersionId
		} else {
			s.mustSucceed(s.mutate(newDeleteVersion("a", markerID)))
		}
		if step%51 == 0 {
			require.NoError(t, s.Flush())
		}
	}
	cancel()
	require.NoError(t, readers.Wait())
}

func TestParallelScanVisitsEachChunkOnce(t *testing.T) {
	f := newFixture(t, state.DefaultLimits)
	expected := map[string]int{}
	for index, keyCount := range []int{scanPageRows + 10, 100, 100} {
		var commands []*protocol.Command
		for _, key := range makeKeys(strings.Repeat("k", index), keyCount) {
			prepare := f.newPrepare(key)
			if f.sequence%7 != 0 {
				prepare.VolumeIds[f.sequence%3], expected[key] = 4, 1
			}
			commands = append(commands, wrapPrepare(prepare), wrapCommit(f.newCommit(prepare)))
		}
		f.applyEntries(f.appendEntry(commands...))
		require.NoError(t, f.Flush())
	}
	var mutex sync.Mutex
	actual := map[string]int{}
	isSelected := func(id protocol.VolumeID) bool { return id == 4 }
	require.NoError(t, f.scanChunks(t.Context(), isSelected, func(owner *protocol.Owner, _ *protocol.Chunk) error {
		mutex.Lock()
		defer mutex.Unlock()
		actual[owner.Key]++
		return nil
	}))
	require.Equal(t, expected, actual)

	err := f.scanChunks(t.Context(), isSelected, func(*protocol.Owner, *protocol.Chunk) error {
		return context.DeadlineExceeded
	})
	require.ErrorIs(t, err, context.DeadlineExceeded)
}
