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
	ownRecord := s.describeOwnCell(own.Cell)
	errs := []error{gatherErr, s.updateRecord(ctx, ownRecord)}
	for _, cell := range slices.Sorted(maps.Keys(reports)) {
		report := reports[cell]
		errs = append(errs, s.updateRecord(ctx, report.Record), s.copyRevocations(ctx, report.RevokedIds),
			s.suspendIfLost(ctx, report.State.List), s.sendRecordIfOutdated(ctx, ownRecord, report.State))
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
	_, err := s.config.Proposer.Apply(ctx, newRecordUpdate(record))
	return err
}

func newRecordUpdate(record *protocol.CellRecord) *protocol.Command {
	update := &protocol.Command_UpdateCellRecord{UpdateCellRecord: &protocol.UpdateCellRecord{Record: record}}
	return &protocol.Command{Operation: update}
}

// sendRecordIfOutdated updates the addresses of this cell in another one. That cannot poll them if it has missed the
// replacement of all coordinators.
func (s *Service) sendRecordIfOutdated(
	ctx context.Context, record *protocol.CellRecord, other *protocol.CellState,
) error {
	if record.EqualVT(other.List.FindCell(record.Cell)) || checkAcceptsRecord(other, record) != nil {
		return nil
	}
	return s.applyInCell(ctx, other.Cell, newRecordUpdate(record))
}

// checkAcceptsRecord returns an error unless record changes only the addresses of another cell in receiver's list. A
// restored cell has a new cluster ID, which only a reconciliation or a poll may record.
func checkAcceptsRecord(receiver *protocol.CellState, record *protocol.CellRecord) error {
	listed := receiver.GetList().FindCell(record.GetCell())
	if listed == nil || listed.Cell == receiver.Cell || listed.ClusterId != record.GetClusterId() {
		return protocol.Errorf(protocol.Code_PRECONDITION_FAILED, "cluster %016x is not listed as the other cell %d",
			record.GetClusterId(), record.GetCell())
	}
	return receiver.CheckNotReconciling()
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
