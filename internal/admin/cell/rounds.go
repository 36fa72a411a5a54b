package cell

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	// exportAdvanceInterval is the period of advanceExport.
	exportAdvanceInterval = 10 * time.Second
	// maxFinalRoundDuration is the longest round that may precede a seal. Writes then wait for about two rounds.
	maxFinalRoundDuration = 200 * time.Millisecond
	// maxSlowRoundsDuration ends the wait for such a round, so that a move succeeds or fails with a reason.
	maxSlowRoundsDuration = 30 * time.Second
	// idleInterval and sealedIdleInterval separate the rounds that have caught up.
	idleInterval       = 20 * time.Millisecond
	sealedIdleInterval = time.Millisecond
	// A failed hand-over has stopped writes, so the next one waits for minHandOverDelay, doubled with each failure.
	minHandOverDelay, maxHandOverDelay = 2 * time.Second, time.Minute
	maxHandOverCount                   = 12
)

// runRound copies a page of the journal and then, if that has caught up, one of the scan or of the outcomes.
func (m *mover) runRound(ctx context.Context) error {
	startTime, next := time.Now(), m.cursors.CloneVT()
	if err := m.finishHandOver(); err != nil {
		return err
	}
	page, err := m.listItems(ctx, m.source, &protocol.ListItemsRequest{
		Start: &protocol.ListItemsRequest_JournalPosition{JournalPosition: next.JournalPosition},
	})
	if err != nil {
		return fmt.Errorf("read the journal of the source: %w", err)
	}
	if err := m.copyItems(ctx, page.Items); err != nil {
		return err
	}
	next.JournalPosition = page.NextJournalPosition
	isCaughtUp := page.IsLast && next.IsScanComplete && m.rescan.isComplete()
	if page.IsLast && !isCaughtUp {
		if err := m.continueScan(ctx, next); err != nil {
			return err
		}
	}
	if err := m.logCursors(ctx, next); err != nil || !isCaughtUp {
		return err
	}
	// The outcomes come last, when most of those from before the move have expired.
	if isCaughtUp, err = m.copyOutcomes(ctx); err != nil || !isCaughtUp {
		return err
	}
	if m.handOver.earliestTime.IsZero() {
		m.handOver.earliestTime = time.Now()
	}
	if time.Since(startTime) <= maxFinalRoundDuration || len(page.Items) == 0 ||
		time.Since(m.handOver.earliestTime) > maxSlowRoundsDuration {
		if err := m.startHandOver(ctx); err != nil {
			return err
		}
	}
	if m.handOver.result != nil {
		async.Sleep(ctx, sealedIdleInterval)
	} else if len(page.Items) == 0 {
		async.Sleep(ctx, idleInterval)
	}
	return nil
}

// rescan compares the items of both cells once more, to find those that a late import of another run has changed.
type rescan struct {
	// cells are still to be scanned, the first one from cursor.
	cells  []*operator.Client
	cursor []byte
}

func (r *rescan) isComplete() bool {
	return r == nil || len(r.cells) == 0
}

func (m *mover) continueScan(ctx context.Context, next *protocol.ImportProgress) error {
	if next.IsScanComplete {
		page, err := m.copyScanPage(ctx, m.rescan.cells[0], m.rescan.cursor)
		if err != nil {
			return err
		}
		if m.rescan.cursor = page.NextScanCursor; page.IsLast {
			m.rescan.cells = m.rescan.cells[1:]
		}
		return nil
	}
	page, err := m.copyScanPage(ctx, m.source, next.ScanCursor)
	if err != nil {
		return err
	}
	next.ScanCursor, next.IsScanComplete = page.NextScanCursor, page.IsLast
	next.Scanned = cmp.Or(next.Scanned, &protocol.RowTotals{})
	next.Scanned.Add(page.Scanned)
	return nil
}

func (m *mover) logCursors(ctx context.Context, next *protocol.ImportProgress) error {
	if !next.EqualVT(m.cursors) {
		advance := &protocol.ImportCommand_Advance{Advance: &protocol.AdvanceImport{Start: m.cursors, End: next}}
		if err := m.importRows(ctx, &protocol.ImportCommand{Change: advance}); err != nil {
			return fmt.Errorf("log the cursors in the destination: %w", err)
		}
		m.cursors = next
	}
	m.status.setCursors(next, m.getCopied())
	return nil
}

// advanceExport lets the source discard the journal that has been copied. It also keeps the source from cancelling the
// export, so it runs beside the rounds, of which one can take days for a large object.
func (m *mover) advanceExport(ctx context.Context) {
	step := &protocol.MoveCommand_AdvanceExport{AdvanceExport: m.status.getJournalPosition()}
	_ = changeMove(ctx, m.source, &protocol.MoveCommand{MoveId: m.moveID, Step: step}) // The rounds report an outage.
}

// handOverSchedule spaces the attempts at the hand-over.
type handOverSchedule struct {
	// result is nil unless an attempt is running.
	result       chan error
	earliestTime time.Time
	failureCount int
}

// startHandOver asks for a hand-over if one is due and can succeed. The rounds continue meanwhile.
func (m *mover) startHandOver(ctx context.Context) error {
	if m.handOver.result != nil || time.Now().Before(m.handOver.earliestTime) {
		return nil
	}
	m.handOver.earliestTime = time.Now().Add(retryInterval)
	if source, err := m.raiseTermIfNeeded(ctx); err != nil || source.Move.GetInitialRows() == nil {
		return err
	}
	result := make(chan error, 1)
	m.handOver.result = result
	m.goroutines.Go(func() {
		_, err := callLeader(ctx, m.source, protocol.MethodHandOver, &protocol.HandOverRequest{MoveId: m.moveID})
		result <- err
	})
	return nil
}

// finishHandOver takes the result of an attempt that has ended. Only the destination's slots show a success for sure.
func (m *mover) finishHandOver() error {
	schedule := &m.handOver
	var err error
	select {
	case err = <-schedule.result:
		schedule.result = nil
	default:
	}
	if err == nil {
		return nil
	}
	schedule.earliestTime = time.Now().Add(min(minHandOverDelay<<schedule.failureCount, maxHandOverDelay))
	schedule.failureCount++
	isMismatch := protocol.GetCode(err) == protocol.Code_DIGEST_MISMATCH
	switch {
	case isMismatch && m.rescan == nil:
		m.rescan = &rescan{cells: []*operator.Client{m.source, m.destination}}
	case isMismatch:
		return permanentError{fmt.Errorf("the copy differs from the source even after a second scan; "+
			"stop any other run of this move, and repeat or cancel it: %w", err)}
	case schedule.failureCount == maxHandOverCount:
		return permanentError{
			fmt.Errorf("%d attempts at the hand-over have failed; repeat the move: %w", maxHandOverCount, err),
		}
	}
	return err
}
