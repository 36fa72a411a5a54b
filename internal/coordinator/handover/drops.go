package handover

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	// dropBatchSize bounds the removals in the log at once, and so the delay of a put behind them. Each batch waits for
	// a commit, so a smaller one lowers the rate (journal/runs/scale.md).
	dropBatchSize = 256
	// maxConcurrentUploads is lower, because the removal of one part can release hundreds of chunks.
	maxConcurrentUploads = 64
	// maxDroppedRowsPerSecond is divided by the pacer's slowdown.
	maxDroppedRowsPerSecond = 16_000
)

func isDropping(phase protocol.SlotPhase) bool {
	return phase == protocol.SlotPhase_SLOT_DROPPING
}

func hasDroppingSlots(table *protocol.SlotTable) bool {
	return slices.ContainsFunc(table.GetRanges(), func(r *protocol.SlotRange) bool { return isDropping(r.Phase) })
}

// dropSlots removes all rows of the dropping slots, and makes them absent. Nothing adds a row to such a slot, so one
// scan finds them all. It passes the versions before the uploads to which they refer.
func (m *Manager) dropSlots(ctx context.Context) error {
	table := m.config.Store.GetSlotTable()
	slots := table.SelectSlots(isDropping)
	for page := new(protocol.ItemPage); !page.IsLast; {
		var err error
		if page, err = m.config.Store.ScanItems(slots, page.NextScanCursor); err != nil {
			return err
		}
		for items := range slices.Chunk(slices.CompactFunc(page.Items, (*protocol.MoveItem).EqualVT), dropBatchSize) {
			if err := m.dropItems(ctx, items); err != nil {
				return err
			}
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
	for _, r := range table.Ranges {
		if !isDropping(r.Phase) {
			continue
		}
		if err := m.applyStep(ctx, &protocol.MoveCommand{Step: &protocol.MoveCommand_FinishDrop{FinishDrop: r}}); err != nil {
			return err
		}
		m.config.Logger.Info("dropped a copy", "slots", r.GetSlots().String())
	}
	return nil
}

// computeRemovalCost counts the row of a stripe as several, by the names that it releases.
func computeRemovalCost(rows *protocol.ItemRows) int {
	cost := len(rows.Parts)
	for _, version := range rows.Versions {
		cost += version.Chunk.GetChunk().ComputeReleaseCost()
	}
	for _, chunk := range rows.Chunks {
		cost += chunk.GetChunk().ComputeReleaseCost()
	}
	return cost
}

func (m *Manager) dropItems(ctx context.Context, items []*protocol.MoveItem) error {
	if err := m.config.CheckIsCurrent(); err != nil {
		return err
	}
	allRows, err := protocol.ReadAllItemRows(
		items,
		func(request *protocol.ReadItemsRequest) (*protocol.ItemRowsPage, error) {
			return m.config.Store.ReadItems(request, 0)
		},
	)
	if err != nil {
		return err
	}
	// An upload can be removed only after the version that refers to it, which may be in this batch.
	firstUploadIndex := slices.IndexFunc(items, func(item *protocol.MoveItem) bool { return item.UploadId != 0 })
	var removals errgroup.Group
	removals.SetLimit(dropBatchSize)
	startTime, rowCount := time.Now(), 0
	for index, rows := range allRows {
		if index == firstUploadIndex {
			if err := removals.Wait(); err != nil {
				return err
			}
			removals.SetLimit(maxConcurrentUploads)
		}
		rowCount += computeRemovalCost(rows)
		// Versions can be removed in any order, but the rows of an upload cannot.
		commands := rows.ListRemovals(0, items[index])
		sequenceLength := 1
		if rows.Upload != nil {
			sequenceLength = len(commands)
		}
		for sequence := range slices.Chunk(commands, sequenceLength) {
			removals.Go(func() error { return m.applyRemovals(ctx, sequence) })
		}
	}
	err = removals.Wait()
	pause := m.config.Store.GetPacer().ScalePause(time.Duration(rowCount) * time.Second / maxDroppedRowsPerSecond)
	async.Sleep(ctx, pause-time.Since(startTime))
	return err
}

func (m *Manager) applyRemovals(ctx context.Context, removals []*protocol.ImportCommand) error {
	for _, removal := range removals {
		if _, err := m.config.Proposer.Apply(ctx, wrapImport(removal)); err != nil {
			return err
		}
	}
	return nil
}
