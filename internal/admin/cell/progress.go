package cell

import (
	"context"
	"sync"
	"time"

	"github.com/zalvora/zalstore/internal/protocol"
)

// ProgressInterval is the period of MoveOptions.OnProgress.
const ProgressInterval = 2 * time.Second

// Progress describes a running move.
type Progress struct {
	// VersionCount and ContentBytes are what the scan has copied, in this run and earlier ones.
	VersionCount, ContentBytes uint64
	// The totals are those at the start of the move. HasTotals is false until the source has added them up.
	HasTotals                            bool
	TotalVersionCount, TotalContentBytes uint64
	IsScanComplete                       bool
	// JournalBacklog is the number of changes in the source that are still to be copied.
	JournalBacklog uint64
	// The rates are the means of this run. BytesPerSecond includes the journal's changes.
	VersionsPerSecond, BytesPerSecond float64
	// RemainingTime is an estimate for the scan, or 0 without one.
	RemainingTime time.Duration
	// Err is the failure after which the move is retrying, or nil.
	Err error
}

// sharedStatus passes the state of the rounds to the goroutine that reports it.
type sharedStatus struct {
	mutex sync.Mutex
	// initial is the first value of cursors in this run.
	initial, cursors *protocol.ImportProgress
	err              error
	// copiedAtCursors is what this run had copied when it logged cursors.
	copiedAtCursors *protocol.RowTotals
}

// setCursors takes the result of copier.getCopied.
func (s *sharedStatus) setCursors(cursors *protocol.ImportProgress, copied *protocol.RowTotals) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.copiedAtCursors = copied
	if s.cursors = cursors.CloneVT(); s.initial == nil {
		s.initial = s.cursors
	}
}

func (s *sharedStatus) getJournalPosition() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.cursors.GetJournalPosition()
}

func (s *sharedStatus) setError(err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.err = err
}

// getCopied returns what this run has added to the destination.
func (c *copier) getCopied() *protocol.RowTotals {
	return &protocol.RowTotals{VersionCount: c.addedVersionCount.Load(), ContentBytes: c.chunks.copiedBytes.Load()}
}

func (m *mover) newProgressReporter(report func(Progress)) func(context.Context) {
	startTime := time.Now()
	return func(ctx context.Context) {
		callContext, cancel := context.WithTimeout(ctx, ProgressInterval)
		defer cancel()
		source, _ := GetMoveState(callContext, m.source) // The rounds report a failure.
		if ctx.Err() == nil {
			report(m.describeProgress(source.GetMove(), time.Since(startTime)))
		}
	}
}

// describeProgress takes the source's record, which may be nil.
func (m *mover) describeProgress(export *protocol.Move, elapsed time.Duration) Progress {
	m.status.mutex.Lock()
	defer m.status.mutex.Unlock()
	cursors, totals := m.status.cursors, export.GetInitialRows()
	scanned, initial := cursors.GetScanned(), m.status.initial.GetScanned()
	// A page of the scan can take many minutes, so the progress includes what has been copied since the last one.
	if copied, logged := m.getCopied(), m.status.copiedAtCursors; logged != nil && !cursors.GetIsScanComplete() {
		scanned = &protocol.RowTotals{
			VersionCount: scanned.GetVersionCount() + copied.VersionCount - logged.VersionCount,
			ContentBytes: scanned.GetContentBytes() + copied.ContentBytes - logged.ContentBytes,
		}
	}
	p := Progress{
		VersionCount: scanned.GetVersionCount(), ContentBytes: scanned.GetContentBytes(),
		HasTotals: totals != nil, TotalVersionCount: totals.GetVersionCount(), TotalContentBytes: totals.GetContentBytes(),
		IsScanComplete:    cursors.GetIsScanComplete(),
		JournalBacklog:    export.GetJournalEnd() - min(cursors.GetJournalPosition(), export.GetJournalEnd()),
		VersionsPerSecond: float64(scanned.GetVersionCount()-initial.GetVersionCount()) / elapsed.Seconds(),
		BytesPerSecond:    float64(m.chunks.copiedBytes.Load()) / elapsed.Seconds(),
		Err:               m.status.err,
	}
	if p.HasTotals && !p.IsScanComplete {
		p.RemainingTime = max(estimateTime(p.TotalVersionCount, p.VersionCount, p.VersionsPerSecond),
			estimateTime(p.TotalContentBytes, p.ContentBytes, p.BytesPerSecond))
	}
	return p
}

func estimateTime(total, done uint64, perSecond float64) time.Duration {
	if perSecond <= 0 || done >= total {
		return 0
	}
	return time.Duration(float64(total-done) / perSecond * float64(time.Second))
}
