// Package expiry runs the leader's scans for lifecycle rules, and logs what they find. It decides nothing: Apply
// evaluates each rule again.
package expiry

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/coordinator/proposer"
	"github.com/zalvora/zalstore/internal/metadata"
	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	// pollInterval is the time between two checks for changed rules and due scans.
	pollInterval = 250 * time.Millisecond
	// progressInterval bounds the work that the next leader repeats.
	progressInterval = time.Second
)

// Config has no optional field except WriteThroughLog.
type Config struct {
	Store    *metadata.Store
	Proposer *proposer.Proposer
	// SubmitExpiry is txn.Manager.Expire.
	SubmitExpiry func(*protocol.ExpireByRule, proposer.Callback)
	// GetConfirmedUnixMillis returns a time that the clocks of a majority of the voters have reached, or 0.
	GetConfirmedUnixMillis func() int64
	// AcceptsDeletes reports whether the leader would serve a client's delete.
	AcceptsDeletes func() bool
	// HasSpace reports whether the metadata may grow. Otherwise new delete markers are left to a later cycle.
	HasSpace func() bool
	Metrics  *Metrics
	Logger   *slog.Logger
	// RequestLogger and WriteThroughLog are those of coordinator.Config.
	RequestLogger   *slog.Logger
	WriteThroughLog func(writeRecords func()) error
}

type manager struct {
	Config
	// convertPage is nil unless the manager runs the scans of transitions.
	convertPage PageConverter
	// schedule belongs to revision, a result of Store.GetLifecycleRevision.
	schedule schedule
	revision uint64
	// maxBatchCount follows the rate at which the request log's reader accepts records.
	maxBatchCount int
}

// PageConverter converts the due versions of a page of scan, which was read at confirmedUnixMillis. After an error, the
// page is read again.
type PageConverter func(
	ctx context.Context, scan *metadata.LifecycleScan, page metadata.LifecyclePage, confirmedUnixMillis int64,
) error

// Run executes the expiries of all buckets' lifecycle rules until ctx, that of a leader's term, is done.
func Run(ctx context.Context, config Config) {
	RunTransitions(ctx, config, nil)
}

// RunTransitions is Run for the rules' transitions, unless convertPage is nil.
func RunTransitions(ctx context.Context, config Config, convertPage PageConverter) {
	// After a rollback, the volumes' marks must reach the log first, and suspend the rules (R20).
	async.Sleep(ctx, protocol.HeartbeatTimeout)
	m := manager{Config: config, convertPage: convertPage, schedule: newSchedule(), maxBatchCount: maxBatchCost}
	async.RunPeriodically(ctx, pollInterval, func() {
		if err := m.runInterval(ctx); err != nil && ctx.Err() == nil {
			m.Logger.Debug("lifecycle scan was interrupted", "error", err)
		}
	})
}

// runInterval works for about pollInterval, or until no scan is due.
func (m *manager) runInterval(ctx context.Context) error {
	if err := m.loadScans(ctx); err != nil {
		return err
	}
	now := m.GetConfirmedUnixMillis()
	if len(m.schedule.buckets) == 0 || now <= 0 || !m.AcceptsDeletes() {
		return nil
	}
	m.schedule.beginDueCycles(now)
	for startTime := time.Now(); time.Since(startTime) < pollInterval && ctx.Err() == nil; {
		s := m.schedule.selectScan()
		if s == nil {
			break
		}
		if err := m.advanceScan(ctx, s, now); err != nil {
			return err
		}
	}
	return nil
}

// loadScans reads the rules of the buckets whose revision has changed.
func (m *manager) loadScans(ctx context.Context) error {
	revision := m.Store.GetLifecycleRevision()
	if revision == m.revision {
		return nil
	}
	defer m.pauseAfterRead(ctx, time.Now())
	if err := m.schedule.updateBuckets(m.Store.ListLifecycleRevisions(), m.listScans); err != nil {
		return err
	}
	m.revision = revision
	return nil
}

func (m *manager) listScans(bucketName string) ([]*metadata.LifecycleScan, error) {
	scans, err := m.Store.ListLifecycleScans(bucketName)
	isTransition := m.convertPage != nil
	return slices.DeleteFunc(
		scans,
		func(s *metadata.LifecycleScan) bool { return s.ID.IsTransition() != isTransition },
	), err
}

// advanceScan moves the cursor past one page, once each of the page's commands has applied.
func (m *manager) advanceScan(ctx context.Context, s *scan, confirmedUnixMillis int64) error {
	startTime := time.Now()
	page, err := m.Store.ReadLifecyclePage(s.LifecycleScan, confirmedUnixMillis)
	if err != nil {
		return err
	}
	m.Metrics.scannedRows.Add(float64(page.RowCount))
	m.pauseAfterRead(ctx, startTime)
	if !m.HasSpace() && m.Store.HasVersioning(s.Bucket) {
		page.Expiries = slices.DeleteFunc(page.Expiries, func(expiry *protocol.ExpireByRule) bool {
			return expiry.Action == protocol.LifecycleAction_EXPIRE_CURRENT
		})
	}
	if m.convertPage != nil {
		err = m.convertPage(ctx, s.LifecycleScan, page, confirmedUnixMillis)
	} else {
		err = m.logExpiries(ctx, s.Lifecycle.Rules, page)
	}
	if err != nil {
		return err
	}
	s.Progress.Cursor, s.isRunning = page.NextCursor, page.NextCursor != nil
	if s.isRunning && time.Since(s.progressTime) < progressInterval {
		return nil
	}
	s.progressTime = time.Now()
	_, err = m.Proposer.Apply(ctx, &protocol.Command{Operation: &protocol.Command_SetLifecycleProgress{
		SetLifecycleProgress: &protocol.SetLifecycleProgress{
			Bucket: s.Bucket, Revision: s.Lifecycle.Revision, ScanId: s.ID, Progress: s.Progress,
		},
	}})
	return err
}

// pauseAfterRead keeps all reads together below half of a core, and lower while requests are late.
func (m *manager) pauseAfterRead(ctx context.Context, startTime time.Time) {
	async.Sleep(ctx, m.Store.GetPacer().ScalePause(time.Since(startTime)))
}
