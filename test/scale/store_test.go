//go:build scale

package scale

import (
	"context"
	"flag"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/zalvora/zalstore/internal/base/chunkcipher"
	"github.com/zalvora/zalstore/internal/consensus"
	"github.com/zalvora/zalstore/internal/coordinator"
	"github.com/zalvora/zalstore/internal/metadata"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/test/testcluster"
)

const putsPerEntry = 128

var cacheMebibytes = flag.Int64("cache-mib", 16<<10, "--metadata-cache-size of TestStoreAlone")

// TestStoreAlone measures the highest rates of puts and of uncached lookups of a store in this process, which should be
// built without cgo, and the duration of a garbage collection.
func TestStoreAlone(t *testing.T) {
	g := startGroup(t, 1)
	g.fillWithRepeatedTables(*repeatedMillions * 1_000_000)
	dataKey := g.fetchDataKey()
	testcluster.KillNodes(g.coordinators...)
	defer debug.SetGCPercent(debug.SetGCPercent(25)) // As in a coordinator.
	startTime := time.Now()
	store, err := metadata.Open(metadata.Options{
		Directory:  filepath.Join(g.coordinators[0].DataDirectory, coordinator.MetadataDirectoryName),
		CacheBytes: *cacheMebibytes * mebibyte,
	})
	require.NoError(t, err)
	defer func() { require.NoError(t, store.Close()) }()
	require.Eventually(t, func() bool { return store.GetFilterCacheRatio() > 0 }, time.Hour, 10*time.Millisecond)
	loadDuration := time.Since(startTime)

	d := &storeDriver{group: g, store: store, dataKey: dataKey, applied: store.GetAppliedState()}
	d.applied.Term++
	putRate, lookupRate := d.measureRate(d.applyPuts), d.measureRate(d.lookUpPhotos)
	collections := newLatencies()
	d.measureRate(func(ctx context.Context, count *atomic.Int64) error {
		var puts errgroup.Group
		puts.Go(func() error { return d.applyPuts(ctx, count) })
		for ; ctx.Err() == nil; time.Sleep(*phaseDuration / 20) {
			startTime := time.Now()
			runtime.GC()
			_ = collections.RecordValue(time.Since(startTime).Microseconds()) // It fails only above an hour.
		}
		return puts.Wait()
	})
	results := resultTable{t: t, fileName: "store-alone.csv"}
	results.addRow([]column{
		{"million_keys", float64(*repeatedMillions)},
		{"puts_per_s", putRate},
		{"lookups_per_s", lookupRate},
		{"median_collection_ms", collections.getPercentileMillis(50)},
		{"filter_cache_ratio", store.GetFilterCacheRatio()},
		{"index_load_s", loadDuration.Seconds()},
	})
}

// storeDriver stands in for the consensus of a store.
type storeDriver struct {
	*group
	store   *metadata.Store
	dataKey *chunkcipher.DataKey
	applied consensus.AppliedState
}

func (d *storeDriver) measureRate(run func(context.Context, *atomic.Int64) error) float64 {
	ctx, cancel := context.WithTimeout(d.t.Context(), *phaseDuration)
	defer cancel()
	var count atomic.Int64
	startTime := time.Now()
	require.NoError(d.t, run(ctx, &count))
	return float64(count.Load() * int64(time.Second) / int64(time.Since(startTime)))
}

// generateEntry returns an entry with the commits of the previous one and new prepares, and the commits of those.
func (d *storeDriver) generateEntry(commands [][]byte) (entry consensus.Entry, commits [][]byte) {
	logTime := time.Hour.Milliseconds() + int64(d.photoCount-d.library.repeated.count)*1000/peakCommitRate
	encode := func(command *protocol.Command) []byte {
		encoded, _ := command.MarshalVT() // A command without content is refused.
		return encoded
	}
	for range putsPerEntry {
		prepare := d.library.describePhoto(d.photoCount).Prepare
		d.photoCount++
		prepare.TransactionId = protocol.NewTransactionID(d.applied.Term, d.photoCount-d.library.repeated.count)
		prepare.Write.Request = &protocol.Request{
			Id: prepare.Write.Digests.Md5, DeadlineLogTime: logTime + requestDeadlineMillis, HasIdempotencyToken: true,
			SupportedVersion: protocol.SupportedClusterVersion,
		}
		prepare.Write.Encryption = d.dataKey.Encrypt(nil, nil).GetHeader()
		commit := &protocol.Commit{TransactionId: prepare.TransactionId, Request: prepare.Write.Request}
		for _, volume := range d.volumes[rand.IntN(volumeCount-protocol.ReplicaCount):][:protocol.ReplicaCount] {
			prepare.VolumeIds = append(prepare.VolumeIds, volume.id)
			commit.Votes = append(commit.Votes, volume.newVote(prepare.TransactionId, prepare.Write.Checksum))
		}
		commands = append(commands, encode(&protocol.Command{Operation: &protocol.Command_Prepare{Prepare: prepare}}))
		commits = append(commits, encode(&protocol.Command{Operation: &protocol.Command_Commit{Commit: commit}}))
	}
	d.applied.Index++
	return consensus.Entry{
		Index: d.applied.Index, Term: d.applied.Term, LogTime: logTime, UnixMillis: time.Now().UnixMilli(),
		ClusterVersion: protocol.SupportedClusterVersion, Commands: commands,
	}, commits
}

// applyPuts overlaps decoding, execution and commit as a coordinator does.
func (d *storeDriver) applyPuts(ctx context.Context, count *atomic.Int64) (firstErr error) {
	entries, started := make(chan consensus.Entry, 8), make(chan func() ([]any, error))
	go func() {
		defer close(entries)
		var entry consensus.Entry
		for commits := [][]byte(nil); ctx.Err() == nil; entries <- entry {
			entry, commits = d.generateEntry(commits)
			entry.Decoded = d.store.DecodeCommands(entry)
		}
	}()
	go func() {
		defer close(started)
		for entry := range entries {
			started <- d.store.StartApply([]consensus.Entry{entry}, consensus.AppliedState{Index: entry.Index, Term: entry.Term})
		}
	}()
	for finish := range started {
		results, err := finish()
		for _, result := range results {
			if outcome := result.(*protocol.Outcome); outcome.Code != protocol.Code_OK {
				err = protocol.Errorf(outcome.Code, "%s", outcome.Message)
			}
		}
		if count.Add(int64(len(results) - putsPerEntry)); firstErr == nil {
			firstErr = err
		}
	}
	return firstErr
}

func (d *storeDriver) lookUpPhotos(ctx context.Context, count *atomic.Int64) error {
	var readers errgroup.Group
	for range runtime.GOMAXPROCS(0) {
		readers.Go(func() error {
			for ; ctx.Err() == nil; count.Add(1) {
				expected := d.library.describePhoto(rand.Uint64N(d.photoCount - putsPerEntry)) // The last puts are in doubt.
				actual, err := d.store.Lookup(&protocol.LookupRequest{Bucket: bucketName, Key: expected.Write.Owner.Key})
				if err == nil {
					err = expected.verifyLookup(actual, d.volumes)
				}
				if err != nil {
					return err
				}
			}
			return nil
		})
	}
	return readers.Wait()
}
