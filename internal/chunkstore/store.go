// Package chunkstore keeps the replicas of one volume on its disk.
//
// The write-ahead log is the store: a replica is appended to a segment once and read from there. Publishing and
// removing change only the index, which is checkpointed every few seconds, so a restart replays just the records after
// the last checkpoint. A crash or a rebuilt index can therefore bring a replica back as staged, and the caller resolves
// it again (R6). Space returns to the file system by hole punching and by compaction.
package chunkstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/base/pacer"
	"github.com/zalvora/zalstore/internal/chunkstore/index"
	"github.com/zalvora/zalstore/internal/protocol"
)

const defaultSegmentBytes = 1 << 30

var errStopped = protocol.Errorf(protocol.Code_UNAVAILABLE, "chunk store has stopped")

// Options configures a Store. FS and Directory are required.
type Options struct {
	FS        disk.FS
	Directory string
	// Reserve is in Directory. The store sizes and closes it. It is set by a caller that needs it for its own files.
	Reserve *disk.Reserve
	// CapacityBytes limits the disk space that the store uses. 0 means the capacity of the file system.
	CapacityBytes int64
	// SegmentBytes is the size at which a segment is sealed. 0 means 1 GiB.
	SegmentBytes int64
	// WriteCacheBytes limits the memory of the payloads that were staged with StageHints.IsReadSoon.
	WriteCacheBytes int64
	// ReadCacheBytes limits the memory of the large payloads that were read whole, which bypass the page cache.
	ReadCacheBytes int64
	Logger         *slog.Logger
	Registerer     prometheus.Registerer
	// GetWallTime replaces time.Now for the times in a checkpoint, in tests.
	GetWallTime func() time.Time
}

// Store is safe for concurrent use. Its errors carry a protocol.Code.
type Store struct {
	fs            disk.FS
	directory     string
	directoryLink disk.Link
	logger        *slog.Logger
	metrics       metrics
	marker        marker
	space         space
	queue         writeQueue
	writer        writer
	writeCache    writeCache
	pacer         *pacer.Pacer
	getWallTime   func() time.Time
	// readCache is never stale, because no location is used twice.
	readCache *buffer.Cache[readCacheKey, footer]

	// syncRequests carries the channel for the result of each waiting Sync.
	syncRequests chan chan<- error
	// longTailSignal asks for an early checkpoint.
	longTailSignal                async.Signal
	writeStalls, checkpointStalls stallDetector
	readStalls                    readStallDetector
	stopped                       chan struct{}

	// oldestGarbageTime is nil if the last pass of the reclamation left nothing to erase.
	oldestGarbageTime atomic.Pointer[time.Time]

	// mutex guards the following fields. It is never held during I/O.
	mutex    sync.RWMutex
	index    *index.Index
	segments map[uint32]*segment
	state    logState
	// savedMetadata is the metadata of the last checkpoint.
	savedMetadata []byte
	// auditRequestedIDs holds the damaged replicas for which this process has requested an audit since their damage.
	auditRequestedIDs map[protocol.TransactionID]bool
}

// Open recovers the store in options.Directory, or creates it. Replicas are readable at once; all else needs Run.
func Open(ctx context.Context, options Options) (*Store, error) {
	s := &Store{
		pacer:     pacer.New(targetLateShare, maxSlowdown),
		fs:        options.FS,
		directory: options.Directory,
		logger:    cmp.Or(options.Logger, slog.New(slog.DiscardHandler)),
		metrics:   newMetrics(options.Registerer),
		space: space{
			fs: options.FS, directory: options.Directory, limitBytes: options.CapacityBytes,
			retainsHoles: options.FS.RetainsHoles(options.FS.PathDir(options.Directory)),
		},
		queue: writeQueue{wakeSignal: async.NewSignal()},
		writeCache: writeCache{
			capacityBytes: int(options.WriteCacheBytes), records: map[protocol.TransactionID]cachedRecord{},
		},
		readCache:      buffer.NewCache[readCacheKey, footer](options.ReadCacheBytes),
		syncRequests:   make(chan chan<- error),
		longTailSignal: async.NewSignal(),
		stopped:        make(chan struct{}),
		segments:       map[uint32]*segment{},

		auditRequestedIDs: map[protocol.TransactionID]bool{},
	}
	if s.getWallTime = options.GetWallTime; s.getWallTime == nil {
		s.getWallTime = time.Now
	}
	s.space.reserve = cmp.Or(options.Reserve, disk.NewReserve(options.FS, options.Directory))
	s.writer = writer{
		store: s, segmentBytes: cmp.Or(options.SegmentBytes, defaultSegmentBytes), spare: spareSegment{store: s},
	}
	if err := s.recoverFromDisk(ctx); err != nil {
		return nil, errors.Join(fmt.Errorf("open chunk store %s: %w", s.directory, err), s.Close())
	}
	return s, nil
}

// Run writes records, checkpoints the index and reclaims space until ctx is done. It returns an error if a write or a
// sync fails for any reason but a full disk; nothing is acknowledged after that (R11). If the error wraps
// disk.ErrUnlinked, all replicas stay readable until Close, which may destroy them. Run must be called at most once.
func (s *Store) Run(ctx context.Context) error {
	defer close(s.stopped)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return s.writer.run(ctx) })
	group.Go(func() error { return s.runCheckpoints(ctx) })
	group.Go(func() error { return s.runReclamation(ctx) })
	if err := group.Wait(); errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("chunk store %s: %w: %w", s.directory, disk.ErrUnlinked, err)
	} else if err != nil {
		return fmt.Errorf("chunk store %s: %w", s.directory, err)
	}
	return disk.IgnoreFull(s.writeCheckpoint())
}

// Close releases the store's files. Run must have returned, if it was called.
func (s *Store) Close() error {
	err := s.space.reserve.Close()
	for _, opened := range s.segments {
		err = errors.Join(err, opened.file.Close())
	}
	return err
}

// Usage describes the content and the health of a store.
type Usage struct {
	// LiveBytes and StagedBytes count the payload of published and of staged replicas.
	LiveBytes, StagedBytes int64
	ReplicaCount           int64
	DamagedReplicaCount    int64
	CapacityBytes          int64
	protocol.Space
	BackgroundSlowdown float64
	FileSystem         *protocol.FileSystemUsage
	// IsStalled means that a write or a sync has been in progress for too long.
	IsStalled bool
	// GarbageAge is the time since the oldest removal whose bytes are still on the disk.
	GarbageAge time.Duration
}

// GetUsage does not wait for the disk.
func (s *Store) GetUsage() Usage {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return Usage{
		LiveBytes:           s.index.GetTotal(index.Published).PayloadBytes,
		StagedBytes:         s.index.GetTotal(index.Staged).PayloadBytes,
		ReplicaCount:        s.index.CountEntries(),
		DamagedReplicaCount: s.index.GetTotal(index.Damaged).ReplicaCount,
		CapacityBytes:       s.space.capacityBytes.Load(),
		Space:               s.getSpace(),
		BackgroundSlowdown:  s.pacer.GetSlowdown(),
		FileSystem:          s.space.fileSystem.Load(),
		GarbageAge:          s.getGarbageAge(),
		IsStalled:           s.writeStalls.isStalled() || s.checkpointStalls.isStalled(),
	}
}
