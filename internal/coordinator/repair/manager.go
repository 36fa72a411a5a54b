package repair

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/coordinator/liveness"
	"github.com/zalvora/zalstore/internal/coordinator/proposer"
	"github.com/zalvora/zalstore/internal/coordinator/txn"
	"github.com/zalvora/zalstore/internal/metadata"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
)

const (
	// DefaultVolumeBytesPerSecond lets 299 volumes take over 12 TB in 20 minutes, at a third of their client writes.
	DefaultVolumeBytesPerSecond = 32 << 20
	// MinVolumeBytesPerSecond is the lowest rate that an operator may set.
	MinVolumeBytesPerSecond = 64 << 10

	// pollInterval is how often an idle task checks for work. The checks read only memory.
	pollInterval = 250 * time.Millisecond
)

// Config holds the dependencies of a Manager.
type Config struct {
	ClusterID         protocol.ClusterID
	Store             *metadata.Store
	Liveness          *liveness.Tracker
	Counter           *Counter
	Proposer          *proposer.Proposer
	Transactions      *txn.Manager
	Client            *rpc.Client
	DeletionGrace     time.Duration
	VolumeLostTimeout time.Duration
	// CollectVoterViews returns the views of the other voters that answer, and the number of all voters.
	CollectVoterViews func(context.Context) (views []*liveness.VoterView, voterCount int)
	Logger            *slog.Logger
}

// Manager runs the repair tasks of one leader term.
type Manager struct {
	config Config
	// copyScanner runs at the rate of the copies that it feeds.
	copyScanner *metadata.Scanner
	changeLock  *semaphore.Weighted
	// settingsLock is separate from changeLock, which can be held during a scan, because copies wait for it.
	settingsLock *semaphore.Weighted

	copiedCount     atomic.Uint64
	copiedBytes     atomic.Uint64
	failedCopyCount atomic.Uint64
	noDestination   noDestinationCounts
	// maintenanceOnlyCount bounds the chunks that copies have left only on volumes in maintenance.
	maintenanceOnlyCount atomic.Uint64
	// runningMaintenanceCopyCount is the number of copies in progress that would increase maintenanceOnlyCount.
	runningMaintenanceCopyCount atomic.Uint64

	sharedThrottle atomic.Pointer[sharedThrottle]
	// runningBatchCount and lastBatchTime describe the batches of copies that pause conversion.
	runningBatchCount atomic.Int64
	lastBatchTime     atomic.Pointer[time.Time]
	// suspicions maps a suspicionKey to its last suspicion.
	suspicions sync.Map
	silences   atomic.Pointer[map[protocol.VolumeID]silence]
}

// NewManager returns a manager that does nothing until Run is called.
func NewManager(config Config) *Manager {
	scanner := config.Store.NewScanner()
	m := &Manager{
		config: config, copyScanner: scanner,
		changeLock: semaphore.NewWeighted(1), settingsLock: semaphore.NewWeighted(1),
	}
	m.maintenanceOnlyCount.Store(config.Store.GetRepairSettings().MaintenanceOnlyCount)
	return m
}

// Run performs all tasks until ctx, which ends with the term, is done.
func (m *Manager) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	// Before the raise, Apply checks no copy's failure domains (R21), and the log has no command for progress or counts.
	startAfterRaise := func(task func(context.Context)) {
		tasks.Go(func() {
			for m.config.Store.GetClusterVersion() < protocol.MinServingClusterVersion {
				if !async.Sleep(ctx, protocol.HeartbeatInterval) {
					return
				}
			}
			task(ctx)
		})
	}
	for scan, scanner := range map[protocol.Scan]*metadata.Scanner{
		protocol.Scan_SCAN_COPIES: m.copyScanner, protocol.Scan_SCAN_CHECKS: m.config.Counter.scanner,
	} {
		scanner.Resume(m.config.Store.GetScanProgress(scan))
		startAfterRaise(func(ctx context.Context) { m.logScanProgress(ctx, scan, scanner) })
	}
	tasks.Go(func() { m.declareLostVolumes(ctx) })
	startAfterRaise(m.superviseCopies)
	tasks.Go(func() { m.auditVolumes(ctx) })
	tasks.Go(func() { m.recountSharedChunks(ctx) })
	tasks.Go(func() { m.deliverDeletions(ctx) })
	startAfterRaise(m.logMaintenanceOnlyCount)
	tasks.Wait()
}

// RunExclusively serializes the functions that check the logged state of volumes and then change it.
func (m *Manager) RunExclusively(ctx context.Context, change func() error) error {
	if err := m.changeLock.Acquire(ctx, 1); err != nil {
		return protocol.Errorf(protocol.Code_UNAVAILABLE, "wait for another change of volumes: %v", err)
	}
	defer m.changeLock.Release(1)
	return change()
}

// UpdateSettings logs the current settings as modified by update.
func (m *Manager) UpdateSettings(ctx context.Context, update func(*protocol.RepairSettings)) error {
	if err := m.settingsLock.Acquire(ctx, 1); err != nil {
		return protocol.Errorf(protocol.Code_UNAVAILABLE, "wait for another change of the repair settings: %v", err)
	}
	defer m.settingsLock.Release(1)
	settings := m.config.Store.GetRepairSettings().CloneVT()
	update(settings)
	_, err := m.config.Proposer.Apply(ctx,
		&protocol.Command{Operation: &protocol.Command_SetRepairSettings{SetRepairSettings: settings}})
	return err
}

func getVolumeBytesPerSecond(settings *protocol.RepairSettings) uint64 {
	return cmp.Or(settings.VolumeBytesPerSecond, DefaultVolumeBytesPerSecond)
}

// logFailure logs err, if any, unless the cancellation of ctx explains it. Every task retries by itself.
func (m *Manager) logFailure(ctx context.Context, err error, message string, attributes ...any) {
	if err != nil && ctx.Err() == nil {
		m.config.Logger.Warn(message, append(attributes, "error", err)...)
	}
}
