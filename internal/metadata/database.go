package metadata

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/base/gomaxprocs"
	"github.com/zalvora/zalstore/internal/metadata/metadatapb"
	"github.com/zalvora/zalstore/internal/metadata/pebbleguard"
	"github.com/zalvora/zalstore/internal/metadata/state"
	"github.com/zalvora/zalstore/internal/metadata/tableindex"
)

const (
	// A filter's false positive makes the commit of a new key wait for the disk. The upper levels hold about a tenth of
	// the keys but most of the filters that a read consults, so precision is cheapest there.
	upperBloomBitsPerKey  = 20
	bottomBloomBitsPerKey = 12
)

// database is one open Pebble directory with everything that is derived from it. RestoreCheckpoint replaces it whole.
type database struct {
	// id is random.
	id     uint64
	pebble *pebbleguard.DB
	record *recordFile
	// matchedWrites is that of record, but also exists before cluster version 2.
	matchedWrites atomic.Pointer[metadatapb.MatchedWrites]
	// damage is set only in a placeholder.
	damage     error
	sumChanges sumChangeQueue
	failure    *pebbleguard.FailureLatch
	summary    *summary
	rowCache   *rowCache

	flushedObjects flushedObjects
	accessKeyIndex accessKeyIndexCache
	publicPrefixes publicPrefixCache
	// maxPageKeyCount is the constant of that name, except in tests.
	maxPageKeyCount int

	// machine and lastBatch belong to the caller of StartApply.
	machine   *state.Machine
	lastBatch *batch

	clusterVersion atomic.Uint32
	slots          atomic.Pointer[slotView]
	flushedIndex   atomic.Uint64
	// flushEnded wakes trackFlushes, and flushedIndexRose wakes throttleWrites.
	flushEnded, flushedIndexRose async.Signal
	throttle                     writeThrottle

	prefetchQueue   chan func()
	compactionQueue chan keyRange

	stopWorkers context.CancelFunc
	// users counts the workers and the calls that use pebble.
	users sync.WaitGroup
}

func newPebbleOptions(options *Options, failure *pebbleguard.FailureLatch) *pebble.Options {
	result := &pebble.Options{
		FS:                 options.FS,
		FormatMajorVersion: pebble.FormatTableFormatV6, // The first whose table footers have a checksum.
		DisableWAL:         true,                       // The Raft log is the write-ahead log (R15).
		CacheSize:          options.getBlockCacheBytes(),
		MemTableSize:       uint64(options.getMemtableBytes()),
		// Pebble's own write stalls never end if the disk fails, so throttleWrites acts long before them.
		MemTableStopWritesThreshold: 64,
		L0StopWritesThreshold:       1000,
		L0CompactionThreshold:       4,
		LBaseMaxBytes:               256 << 20,
		CompactionConcurrencyRange:  func() (int, int) { return 1, computeMaxCompactionCount(gomaxprocs.GetMaximum()) },
		MaxOpenFiles:                16 << 10,
		EventListener:               &pebble.EventListener{},
	}
	result.DisableAutomaticCompactions = options.DisablesCompactions
	result.TargetFileSizes[0] = 8 << 20
	result.Levels[0].FilterPolicy = bloom.FilterPolicy(upperBloomBitsPerKey) // Deeper levels inherit it.
	result.Levels[len(result.Levels)-1].FilterPolicy = bloom.FilterPolicy(bottomBloomBitsPerKey)
	failure.Attach(result, options.Logger, classifyDamage)
	result.FS = bufferedTableFS{result.FS}
	return result
}

func openPebble(directory string, options *pebble.Options, failure *pebbleguard.FailureLatch) (*pebble.DB, error) {
	release := gomaxprocs.HoldMaximum() // Pebble shards its caches by GOMAXPROCS.
	defer release()
	db, err := pebble.Open(directory, options)
	if err == nil && failure.Get() != nil {
		err = errors.Join(failure.Get(), db.Close())
	}
	if err != nil {
		return nil, fmt.Errorf("open metadata in %s: %w", directory, err)
	}
	return db, nil
}

// removeUnusedLogs removes the empty write-ahead logs that Pebble creates in spite of DisableWAL. pebble.Open would
// flush after replaying one, and on a full or failing disk it repeats that flush forever instead of returning.
func removeUnusedLogs(fs vfs.FS, directory string) error {
	names, err := fs.List(directory)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	for _, name := range names {
		if strings.HasSuffix(name, ".log") {
			err = errors.Join(err, fs.Remove(fs.PathJoin(directory, name)))
		}
	}
	return err
}

func openDatabase(
	options *Options, directory string, record *metadatapb.StoreRecord, failure *pebbleguard.FailureLatch,
) (*database, error) {
	d := &database{
		id:               rand.Uint64(),
		pebble:           new(pebbleguard.DB),
		failure:          failure,
		maxPageKeyCount:  maxPageKeyCount,
		rowCache:         newRowCache(options.getRowCacheBytes()),
		flushEnded:       async.NewSignal(),
		flushedIndexRose: async.NewSignal(),
		prefetchQueue:    make(chan func(), prefetchQueueLength),
		compactionQueue:  make(chan keyRange, 1),
	}
	d.publicPrefixes.reset()
	d.flushedObjects.history = newWriteHistory(options.getWriteHistoryBytes())
	d.flushedObjects.tablesChanged = async.NewSignal()
	pebbleOptions := newPebbleOptions(options, failure)
	pebbleOptions.EventListener.FlushBegin = d.pebble.BeginFlush
	pebbleOptions.EventListener.FlushEnd = func(pebble.FlushInfo) {
		d.flushEnded.Notify()
		d.flushedObjects.tablesChanged.Notify()
	}
	pebbleOptions.EventListener.TableDeleted = func(pebble.TableDeleteInfo) { d.flushedObjects.tablesChanged.Notify() }
	d.throttle.memtableBytes = int(pebbleOptions.MemTableSize)
	err := removeUnusedLogs(options.FS, directory)
	if err != nil {
		return nil, fmt.Errorf("open metadata in %s: %w", directory, err)
	}
	if d.pebble.DB, err = openPebble(directory, pebbleOptions, failure); err != nil {
		return nil, err
	}
	// The first flush writes a new manifest. The old one may be readable without being durable.
	if err := d.flushMemtables(); err != nil {
		return nil, errors.Join(err, d.pebble.Close())
	}
	r := reader{source: d.pebble}
	d.machine = state.Load(&r, options.limits)
	if err := r.close(); err != nil {
		return nil, errors.Join(fmt.Errorf("load metadata from %s: %w", directory, classifyDamage(err)),
			d.pebble.Close())
	}
	loaded := d.machine.DescribeState()
	d.summary = newSummary(loaded)
	d.publishSlotTables(loaded.SlotTable, loaded.SlotTable)
	d.clusterVersion.Store(uint32(d.summary.state.ClusterVersion))
	d.flushedIndex.Store(d.summary.state.AppliedIndex)
	d.matchedWrites.Store(record.MatchedWrites)
	record.FlushedIndex = d.summary.state.AppliedIndex
	if d.record, err = createRecordFile(options.FS, directory, record); err != nil {
		return nil, errors.Join(err, d.pebble.Close())
	}
	d.startWorkers(tableindex.NewLoader(d.pebble.DB, pebbleOptions, directory, options.getTableIndexBytes()))
	return d, nil
}

func (d *database) startWorkers(loader *tableindex.Loader) {
	ctx, cancel := context.WithCancel(context.Background())
	d.stopWorkers = cancel
	cache := d.rowCache
	d.users.Go(func() { cache.allocateRings(ctx) })
	d.users.Go(func() { d.trackFlushes(ctx) })
	d.users.Go(func() { d.runCompactions(ctx) })
	d.users.Go(func() {
		if err := d.flushedObjects.followTables(ctx, loader); err != nil {
			_ = d.failure.Set(classifyDamage(err))
		}
	})
	for range computePrefetcherCount(gomaxprocs.GetMaximum()) {
		d.users.Go(func() { d.runPrefetches(ctx) })
	}
}

// close waits for the calls in progress. The caller ensures that no new one starts.
func (d *database) close() error {
	d.stopWorkers()
	d.users.Wait()
	return d.pebble.Close()
}

func newInspectionOptions(fs vfs.FS, directory string) *Options {
	options := &Options{FS: fs, Directory: directory, CacheBytes: 16 << 20}
	options.setDefaults()
	return options
}

// inspectDirectory calls inspect on a Pebble directory that is not open, without changing its contents.
func inspectDirectory(options *Options, directory string, inspect func(*reader)) error {
	failure := pebbleguard.NewFailureLatch()
	pebbleOptions := newPebbleOptions(options, failure)
	pebbleOptions.ReadOnly = true
	db, err := openPebble(directory, pebbleOptions, failure)
	if err != nil {
		return err
	}
	r := reader{source: db}
	if r.RecordError(checkSequenceNumbers(db)); r.err == nil {
		inspect(&r)
	}
	if err := errors.Join(r.close(), db.Close()); err != nil {
		return fmt.Errorf("read metadata in %s: %w", directory, err)
	}
	return nil
}
