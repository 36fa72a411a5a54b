package reconcile

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/zalvora/zalstore/internal/metadata/state"
	"github.com/zalvora/zalstore/internal/protocol"
)

// fenceCells fences every cell that still has the token of its report, and reads the reports again.
func fenceCells(ctx context.Context, cells []*cell) error {
	return visitCells(cells, func(c *cell) error {
		fence := &protocol.FenceMoves{
			Token: c.report.State.ReconcileToken, NextToken: protocol.GenerateReconcileToken(), Record: c.report.Record,
		}
		command := &protocol.Command{Operation: &protocol.Command_FenceMoves{FenceMoves: fence}}
		if err := c.applyCommand(ctx, command); err != nil {
			return err
		}
		if err := c.readReport(ctx); err != nil {
			return err
		}
		if c.report.State.ReconcileToken != fence.NextToken {
			return fmt.Errorf("cell %d has been restored or reconciled since the command began: repeat the command", c.number)
		}
		return nil
	})
}

// findNewestSettings returns the first cell with the highest settings revision.
func findNewestSettings(cells []*cell) *cell {
	return slices.MaxFunc(cells, func(left, right *cell) int {
		return cmp.Compare(left.report.State.SettingsRevision, right.report.State.SettingsRevision)
	})
}

// readPages returns the settings of a cell in keys.
func (c *cell) readPages(ctx context.Context, keys *protocol.SettingRange) (pages []*protocol.SettingsPage, _ error) {
	for {
		page, err := callLeader(ctx, c, protocol.MethodReadSettings, keys)
		if err != nil {
			return nil, err
		}
		if pages = append(pages, page); slices.Equal(page.Range.GetEnd(), keys.End) {
			return pages, nil
		}
		keys = &protocol.SettingRange{Start: page.Range.End, End: keys.End}
	}
}

// selectBuckets returns the values of the buckets' records in pages, by name.
func selectBuckets(pages []*protocol.SettingsPage) map[string][]byte {
	values := map[string][]byte{}
	for _, page := range pages {
		for _, record := range page.Records {
			if record.Key[0] == state.SettingBucket {
				values[string(record.Key[1:])] = record.Value
			}
		}
	}
	return values
}

// copySettings gives the fenced cells the newest settings, the highest data key generation and all tombstones.
func copySettings(ctx context.Context, cells []*cell) error {
	source := findNewestSettings(cells)
	pages, err := source.readPages(ctx, &protocol.SettingRange{})
	if err != nil {
		return err
	}
	var revokedIDs []string
	for _, c := range cells {
		revokedIDs = append(revokedIDs, c.report.RevokedIds...)
		// A cell only ever raises its generation, so it can install that of every cell.
		generation, err := c.readPages(ctx, protocol.NewSettingRange(state.MakeSettingKey(state.SettingDataKey, "")))
		if err != nil {
			return err
		}
		pages = append(pages, generation...)
	}
	// Only a source that is still fenced with this command's token has kept its settings during the reads.
	if err := source.replaceSettings(ctx, pages[len(pages)-1:]); err != nil {
		return err
	}
	revokedIDs = slices.Compact(slices.Sorted(slices.Values(revokedIDs)))
	return visitCells(cells, func(c *cell) error {
		for _, command := range state.NewRevocationCommands(revokedIDs, c.report.RevokedIds) {
			if err := c.applyCommand(ctx, command); err != nil {
				return err
			}
		}
		if err := c.purgeDeletedBuckets(ctx, pages); err != nil {
			return err
		}
		return c.replaceSettings(ctx, pages)
	})
}

func (c *cell) replaceSettings(ctx context.Context, pages []*protocol.SettingsPage) error {
	for _, page := range pages {
		replacement := &protocol.ReplaceSettings{Token: c.report.State.ReconcileToken, Page: page}
		command := &protocol.Command{Operation: &protocol.Command_ReplaceSettings{ReplaceSettings: replacement}}
		if err := c.applyCommand(ctx, command); err != nil {
			return err
		}
	}
	return nil
}

// listDeletedBuckets returns the sorted names of the buckets of a suspended cell that have been deleted, and perhaps
// created again, according to newestPages.
func (c *cell) listDeletedBuckets(ctx context.Context, newestPages []*protocol.SettingsPage) ([]string, error) {
	if !c.report.State.IsSuspended {
		return nil, nil
	}
	pages, err := c.readPages(ctx, &protocol.SettingRange{})
	if err != nil {
		return nil, err
	}
	own, newest := selectBuckets(pages), selectBuckets(newestPages)
	maps.DeleteFunc(own, func(name string, value []byte) bool {
		return newest[name] != nil && state.IsSameBucket(value, newest[name])
	})
	return slices.Sorted(maps.Keys(own)), nil
}

// purgeDeletedBuckets removes the versions that the backup of c has in such buckets. Every cell had found them empty.
func (c *cell) purgeDeletedBuckets(ctx context.Context, newestPages []*protocol.SettingsPage) error {
	names, err := c.listDeletedBuckets(ctx, newestPages)
	for err == nil && len(names) > 0 {
		var report *protocol.CellReport
		report, err = callLeader(ctx, c, protocol.MethodGetCellReport, &protocol.CellReportRequest{Bucket: names[0]})
		if report.GetHasBucketRows() {
			purge := &protocol.PurgeBucket{Token: c.report.State.ReconcileToken, Bucket: names[0]}
			err = c.applyCommand(ctx, &protocol.Command{Operation: &protocol.Command_PurgeBucket{PurgeBucket: purge}})
		} else {
			names = names[1:]
		}
	}
	return err
}

// resumeCells ends the fences. followsLoss means that a cell has lost log entries or is gone.
func resumeCells(ctx context.Context, cells []*cell, lostCells []uint32, owners *assignment, followsLoss bool) error {
	// A restored home cell must not repeat a revision, which identifies a bucket.
	resumption := &protocol.ResumeSlots{
		NextToken: protocol.GenerateReconcileToken(), SettingsRevision: uint64(max(time.Now().UnixMilli(), 0)),
		List: &protocol.CellList{LostCells: lostCells}, Epoch: owners.epoch, SuspendsLifecycles: followsLoss,
		HasNoRows: owners.hasNoRows,
	}
	for _, c := range cells {
		resumption.SettingsRevision = max(resumption.SettingsRevision, c.report.State.SettingsRevision+1)
		resumption.ResumeRevision = max(resumption.ResumeRevision, c.report.State.ResumeRevision)
		resumption.List.Cells = append(resumption.List.Cells, c.report.Record)
		resumption.Owners = append(resumption.Owners,
			&protocol.SlotOwner{Cell: c.number, Slots: owners.slotsByCell[c.number].Encode()})
	}
	if resumption.List.Revision = resumption.SettingsRevision; followsLoss {
		resumption.ResumeRevision = resumption.SettingsRevision
	}
	return visitCells(cells, func(c *cell) error {
		own := resumption.CloneVT()
		own.Token = c.report.State.ReconcileToken
		return c.applyCommand(ctx, &protocol.Command{Operation: &protocol.Command_ResumeSlots{ResumeSlots: own}})
	})
}
