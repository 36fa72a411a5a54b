package settings

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/metadata/state"
	"github.com/zalvora/zalstore/internal/protocol"
)

const pollInterval = time.Second

// Run polls the other cells until ctx is done. It finishes interrupted changes, copies revocations, and keeps the
// records of the cell list current.
func (s *Service) Run(ctx context.Context) {
	var lastMessage string
	async.RunPeriodically(ctx, pollInterval, func() {
		if !s.config.Store.GetCellState().HasCellList() {
			return
		}
		message := ""
		if err := s.pollCells(ctx); err != nil && ctx.Err() == nil {
			message = protocol.GetCode(err).String()
			if message != lastMessage {
				s.config.Logger.Warn("cannot exchange settings with every cell", "error", err)
			}
		}
		lastMessage = message
	})
}

func (s *Service) pollCells(ctx context.Context) error {
	own := s.config.Store.GetCellState()
	reports, gatherErr := s.gatherReports(ctx,
		&protocol.CellReportRequest{IncludesRevokedIds: true, KnownRevokedDigest: own.RevokedDigest})
	errs := []error{gatherErr, s.updateRecord(ctx, s.describeOwnCell(own.Cell))}
	for _, cell := range slices.Sorted(maps.Keys(reports)) {
		report := reports[cell]
		errs = append(errs, s.updateRecord(ctx, report.Record), s.copyRevocations(ctx, report.RevokedIds),
			s.suspendIfLost(ctx, report.State.List))
	}
	switch {
	case own.CheckNotReconciling() != nil:
	case !own.IsHomeCell():
		errs = append(errs, s.confirmIfDelivered(ctx, own, reports))
	case own.Undelivered == nil && own.ClosedBucket == "" && !s.lacksSuspension(reports):
	case gatherErr == nil && s.changeLock.TryAcquire(1):
		defer s.changeLock.Release(1)
		errs = append(errs, s.finishEarlierChanges(ctx))
	}
	return errors.Join(errs...)
}

func (s *Service) updateRecord(ctx context.Context, record *protocol.CellRecord) error {
	if record.EqualVT(s.config.Store.GetCellState().List.FindCell(record.Cell)) {
		return nil
	}
	update := &protocol.Command_UpdateCellRecord{UpdateCellRecord: &protocol.UpdateCellRecord{Record: record}}
	_, err := s.config.Proposer.Apply(ctx, &protocol.Command{Operation: update})
	return err
}

// copyRevocations adds the tombstones of another cell, whose revocation has not reached this one.
func (s *Service) copyRevocations(ctx context.Context, ids []string) error {
	if len(ids) == 0 {
		return nil
	}
	own, err := s.config.Store.ListRevokedIDs()
	if err != nil {
		return err
	}
	for _, command := range state.NewRevocationCommands(ids, own) {
		if _, err := s.config.Proposer.Apply(ctx, command); err != nil {
			return err
		}
	}
	return nil
}

// suspendIfLost stops a cell that has returned although the others have divided its slots.
func (s *Service) suspendIfLost(ctx context.Context, list *protocol.CellList) error {
	if own := s.config.Store.GetCellState(); own.IsSuspended || !slices.Contains(list.GetLostCells(), own.Cell) {
		return nil
	}
	s.config.Logger.Error("the other cells have been reconciled without this one, which must be stopped")
	_, err := s.config.Proposer.Apply(ctx, protocol.NewSuspendCell(0))
	return err
}

// confirmIfDelivered needs no report of the home cell, which has every change first.
func (s *Service) confirmIfDelivered(
	ctx context.Context, own *protocol.CellState, reports map[uint32]*protocol.CellReport,
) error {
	lacksChange := func(record *protocol.CellRecord) bool {
		return record.Cell != own.GetHomeCell() &&
			reports[record.Cell].GetState().GetSettingsRevision() < own.SettingsRevision
	}
	if own.Undelivered == nil || slices.ContainsFunc(own.ListOtherCells(), lacksChange) {
		return nil
	}
	_, err := s.config.Proposer.Apply(ctx, newConfirmation(own.SettingsRevision))
	return err
}
