package cell

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
)

// These bound the outcomes that are read ahead of their import. A page has about 128 KiB.
const (
	maxOutcomePageCount    = 128
	maxOutcomeReadDuration = 2 * time.Second
)

// copyOutcomes imports one page of outcomes.
func (m *mover) copyOutcomes(ctx context.Context) (isCaughtUp bool, err error) {
	isFresh := len(m.outcomePages) == 0 || m.outcomePages[0].Start != m.cursors.OutcomePosition
	if isFresh {
		if m.outcomePages, err = m.readOutcomePages(ctx); err != nil {
			return false, fmt.Errorf("read the outcomes of requests: %w", err)
		}
	}
	page := m.outcomePages[0]
	if m.outcomePages = m.outcomePages[1:]; page.End != page.Start {
		change := &protocol.ImportCommand_AddOutcomes{AddOutcomes: page}
		if err := m.importRows(ctx, &protocol.ImportCommand{Change: change}); err != nil {
			return false, fmt.Errorf("copy the outcomes of requests: %w", err)
		}
	}
	m.cursors.OutcomePosition = page.End
	return page.IsLast && isFresh, nil
}

// readOutcomePages returns at least one page. The first starts at the destination's position.
func (m *mover) readOutcomePages(ctx context.Context) (pages []*protocol.OutcomePage, _ error) {
	for position, startTime := m.cursors.OutcomePosition, time.Now(); ; {
		page, err := routing.CallAny(ctx, m.source.Router, protocol.MethodListOutcomes,
			&protocol.ListOutcomesRequest{MoveId: m.moveID, OutcomePosition: position})
		if err != nil {
			return nil, err
		}
		pages, position = append(pages, page), page.End
		if page.IsLast || len(pages) == maxOutcomePageCount || time.Since(startTime) > maxOutcomeReadDuration {
			return mergeRepeatedOutcomes(pages), nil
		}
	}
}

// mergeRepeatedOutcomes merges a request's consecutive rows with equal content into the first, which gets their latest
// expiry, and merges empty pages into their successors. Each import extends an expiry, so a cell would otherwise store
// all rows of an outcome again whenever it returns.
//
// The destination can accept the slots after any page, so no row may move to a later page.
func mergeRepeatedOutcomes(pages []*protocol.OutcomePage) (result []*protocol.OutcomePage) {
	previousByRequestID := map[string]*protocol.MovedOutcome{}
	for _, page := range pages {
		var kept []*protocol.MovedOutcome
		for _, moved := range page.Outcomes {
			previous := previousByRequestID[string(moved.RequestId)]
			if previous != nil && bytes.Equal(previous.Outcome, moved.Outcome) {
				previous.RemainingMillis = max(previous.RemainingMillis, moved.RemainingMillis)
			} else {
				previousByRequestID[string(moved.RequestId)], kept = moved, append(kept, moved)
			}
		}
		page.Outcomes = kept
		if last := len(result) - 1; last >= 0 && len(result[last].Outcomes) == 0 {
			page.Start, result = result[last].Start, result[:last]
		}
		result = append(result, page)
	}
	return result
}
