// Package transition is the leader's side of converting chunks to stripes (R29). It converts what the scans of the
// lifecycle rules find, and frees the former replicas once a backup contains their conversion. Apply checks each
// commit, and that a backup contains each dropped row. This package checks that the stripe of such a row is intact.
package transition

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/zalvora/zalstore/internal/coordinator/capacity"
	"github.com/zalvora/zalstore/internal/coordinator/liveness"
	"github.com/zalvora/zalstore/internal/coordinator/proposer"
	"github.com/zalvora/zalstore/internal/coordinator/repair"
	"github.com/zalvora/zalstore/internal/coordinator/txn"
	"github.com/zalvora/zalstore/internal/metadata"
	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	// failedCycleRetryDelay bounds the time until the next cycle of a scan that has left a chunk unconverted.
	failedCycleRetryDelay = time.Hour
	pollInterval          = 250 * time.Millisecond
)

var errRulesChanged = errors.New("the lifecycle rules have changed")

// Config holds the dependencies of a Manager.
type Config struct {
	Store        *metadata.Store
	GetVolumes   func() *liveness.Snapshot
	GetCapacity  func(*liveness.Snapshot) capacity.Cluster
	Proposer     *proposer.Proposer
	Transactions *txn.Manager
	Repair       *repair.Manager
	// IsHistoryChecked reports whether the volumes' marks have excluded a rollback (R20).
	IsHistoryChecked func() bool
	// CheckCoordinatorSpace returns an error unless the metadata may grow.
	CheckCoordinatorSpace func() error
	// MaxBackupAge, above which conversion pauses, defaults to defaultMaxBackupAge.
	MaxBackupAge time.Duration
	Logger       *slog.Logger
}

// Manager runs the conversions of one leader term.
type Manager struct {
	config Config
	window *semaphore.Weighted
	shapes atomic.Pointer[cachedShape]
	cycles cycleTable
	// pauseReason is nil unless a conversion has been waiting since the last one began.
	pauseReason                                 atomic.Pointer[error]
	convertedCount, convertedBytes, failedCount atomic.Uint64
	// droppedBackupIndex is the last backup index for which a scan for former replicas has ended.
	droppedBackupIndex atomic.Uint64
}

// NewManager returns a manager that does nothing until ConvertPage or DropFormerReplicas is called.
func NewManager(config Config) *Manager {
	config.MaxBackupAge = cmp.Or(config.MaxBackupAge, defaultMaxBackupAge)
	return &Manager{config: config, window: semaphore.NewWeighted(windowBytes), cycles: cycleTable{store: config.Store}}
}

// Wait returns once the goroutines of ConvertPage, whose context has ended, have too.
func (m *Manager) Wait() {
	m.cycles.counters.Wait()
}

// ConvertPage is an expiry.PageConverter. It blocks while conversion is paused, and fails if the rules change.
func (m *Manager) ConvertPage(
	ctx context.Context, scan *metadata.LifecycleScan, page metadata.LifecyclePage, confirmedUnixMillis int64,
) error {
	c := m.cycles.beginPage(ctx, scan, page, confirmedUnixMillis)
	defer m.pauseReason.Store(nil)
	var objects sync.WaitGroup
	var err error
	for _, due := range page.Transitions {
		if err = m.startObject(ctx, c, due, &objects); err != nil {
			break
		}
	}
	objects.Wait()
	if err = cmp.Or(err, ctx.Err(), c.checkRules()); err != nil {
		return err
	}
	if c.lastFailure.Load() != nil {
		retryTime := confirmedUnixMillis + failedCycleRetryDelay.Milliseconds()
		scan.Progress.NextCycleUnixMs = min(scan.Progress.NextCycleUnixMs, retryTime)
	}
	if page.NextCursor == nil {
		m.cycles.endCycle(c)
	}
	return nil
}

// startObject starts the conversions of the chunks of due, and adds a task to objects that ends after them.
func (m *Manager) startObject(
	ctx context.Context,
	c *cycle,
	due metadata.DueTransition,
	objects *sync.WaitGroup,
) error {
	chunks, err := m.config.Store.ListReplicatedChunks(due)
	var conversions errgroup.Group
	remainingBytes := int64(due.Size)
	for _, chunk := range chunks {
		weight := computeWeight(chunk.Chunk.Size, len(m.config.GetVolumes().Volumes))
		if err = cmp.Or(c.checkRules(), ctx.Err()); err == nil {
			err = m.window.Acquire(ctx, weight)
		}
		if err != nil {
			break
		}
		remainingBytes -= int64(chunk.Chunk.Size)
		conversions.Go(func() error {
			defer m.window.Release(weight)
			defer c.backlogBytes.Add(-int64(chunk.Chunk.Size))
			return m.convertChunk(ctx, c, chunk)
		})
	}
	objects.Go(func() {
		if conversions.Wait() == nil && err == nil && due.UploadID != 0 {
			m.finishUpload(ctx, c, due)
		}
		c.backlogBytes.Add(-remainingBytes)
	})
	return err
}

func (m *Manager) finishUpload(ctx context.Context, c *cycle, due metadata.DueTransition) {
	finish := &protocol.FinishTransition{Owner: due.Owner, UploadId: due.UploadID}
	_, err := m.config.Proposer.Apply(ctx,
		&protocol.Command{Operation: &protocol.Command_FinishTransition{FinishTransition: finish}})
	if err != nil && protocol.GetCode(err) != protocol.Code_VERSION_CHANGED && m.isWritable(due.Owner) {
		m.recordFailure(ctx, c, due.Owner, err)
	}
}

// isWritable is false for a key that is moving to another cell, or belongs to one (R30).
func (m *Manager) isWritable(owner *protocol.Owner) bool {
	return m.config.Store.CheckWritable(owner.Bucket, owner.Key) == nil
}

func (m *Manager) recordFailure(ctx context.Context, c *cycle, owner *protocol.Owner, cause error) {
	if ctx.Err() == nil {
		m.failedCount.Add(1)
		c.lastFailure.Store(new(fmt.Sprintf("bucket %q, key %q: %v", owner.Bucket, owner.Key, cause)))
		m.config.Logger.Warn("chunk was not converted", "bucket", owner.Bucket, "key", owner.Key, "error", cause)
	}
}

// GetStatus scans nothing.
func (m *Manager) GetStatus() *protocol.StripeStatus {
	store := m.config.Store
	status := &protocol.StripeStatus{
		Counts: store.GetStripeCounts(), ConvertedCount: m.convertedCount.Load(), ConvertedBytes: m.convertedBytes.Load(),
		FailedCount: m.failedCount.Load(),
	}
	status.BacklogBytes, status.LastFailure = m.cycles.summarize()
	if layout, err := m.selectShape(m.config.GetVolumes()); err == nil {
		status.Shape = layout.String()
	}
	status.AwaitsBackup = status.Counts.GetFormerChunkCount() > 0 &&
		store.GetLastBackupIndex() == m.droppedBackupIndex.Load()
	if reason := m.pauseReason.Load(); reason != nil {
		status.PauseReason = (*reason).Error()
		status.AwaitsBackup = status.AwaitsBackup || errors.Is(*reason, errBackupIsOld)
	}
	return status
}
