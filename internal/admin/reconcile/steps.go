package reconcile

import (
	"context"
	"fmt"
	"time"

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
		return c.checkToken(ctx, fence.NextToken)
	})
}

// checkToken reads the report again, and fails unless it has token.
func (c *cell) checkToken(ctx context.Context, token uint64) error {
	if err := c.readReport(ctx); err != nil {
		return err
	}
	if c.report.State.ReconcileToken != token {
		return fmt.Errorf("cell %d has been restored or reconciled since the command began: repeat the command", c.number)
	}
	return nil
}

// resumeCells copies the settings and ends the fences. followsLoss means that a cell has lost log entries or is gone.
func resumeCells(ctx context.Context, cells []*cell, lostCells []uint32, owners *assignment, followsLoss bool) error {
	merged, err := copySettings(ctx, cells)
	if err != nil {
		return err
	}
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
	resumption.SkippedRevisions = merged.source.report.State.SkipRevisions(resumption.SettingsRevision)
	if resumption.List.Revision = resumption.SettingsRevision; followsLoss {
		resumption.ResumeRevision = resumption.SettingsRevision
	}
	return visitCells(cells, func(c *cell) error {
		own := resumption.CloneVT()
		own.Token = c.report.State.ReconcileToken
		return c.applyCommand(ctx, &protocol.Command{Operation: &protocol.Command_ResumeSlots{ResumeSlots: own}})
	})
}
