package settings

import (
	"cmp"
	"context"
	"fmt"

	"github.com/zalvora/zalstore/internal/coordinator/proposer"
	"github.com/zalvora/zalstore/internal/metadata/state"
	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	// lockTimeout bounds the wait for earlier changes.
	lockTimeout = 2 * reportTimeout
	// maxWaiterCount bounds the changes that are in progress.
	maxWaiterCount = 1024
)

// StartMutation orders a mutation for which state.IsSettingMutation holds. It calls propose at most once, which must
// lead to one call of its argument. callback gets a success only once every cell has the change. It does not block.
func (s *Service) StartMutation(
	mutation *protocol.Mutation, propose func(proposer.Callback), callback proposer.Callback,
) {
	if count := s.waiterCount.Add(1); count > maxWaiterCount {
		s.waiterCount.Add(-1)
		callback(nil, protocol.Errorf(protocol.Code_OVERLOADED, "%d changes of settings are in progress", count-1))
		return
	}
	s.config.Goroutines.Go(func() {
		defer s.waiterCount.Add(-1)
		callback(s.runChange(s.term, mutation.GetDeleteBucket(), propose))
	})
}

// ApplyChange logs an operator's command that changes a setting, and returns once every cell has the change.
func (s *Service) ApplyChange(ctx context.Context, command *protocol.Command) error {
	if !s.config.Store.GetCellState().HasCellList() {
		_, err := s.config.Proposer.Apply(ctx, command)
		return err
	}
	return proposer.RequireSuccess(s.runChange(ctx, nil, func(callback proposer.Callback) {
		s.config.Proposer.Submit(command, callback)
	}))
}

// runChange calls propose once every cell has answered and has all earlier changes. deletion may be nil.
func (s *Service) runChange(
	ctx context.Context, deletion *protocol.DeleteBucket, propose func(proposer.Callback),
) (*protocol.Outcome, error) {
	if err := state.CheckIsOrderingSettings(s.config.Store.GetCellState()); err != nil {
		return nil, err
	}
	lockContext, cancel := context.WithTimeout(ctx, lockTimeout)
	defer cancel()
	if s.changeLock.Acquire(lockContext, 1) != nil {
		return nil, protocol.Errorf(protocol.Code_UNAVAILABLE, "earlier changes of settings have not reached every cell")
	}
	defer s.changeLock.Release(1)

	err := s.finishEarlierChanges(ctx)
	if err == nil && deletion != nil {
		err = s.closeEmptyBucket(ctx, deletion.Bucket)
	}
	if err != nil {
		return nil, protocol.Errorf(protocol.Code_UNAVAILABLE, "a change of settings needs every cell: %v", err)
	}
	outcome, err := s.waitForProposal(propose)
	if err != nil {
		return nil, err
	}
	if err := s.deliverChange(ctx); err != nil {
		return nil, protocol.Errorf(protocol.Code_OUTCOME_UNKNOWN,
			"the change is logged, and takes effect once it has reached every cell: %v", err)
	}
	// The request's result is final. After a failure, the next poll reopens the bucket.
	_ = s.reopenBucket(ctx)
	return outcome, nil
}

// waitForProposal outlasts the caller's context. A deletion that is still queued could otherwise follow a later
// SetClosedBucket, whose bucket has not been found empty.
func (s *Service) waitForProposal(propose func(proposer.Callback)) (*protocol.Outcome, error) {
	ended := make(chan struct{})
	var result struct {
		outcome *protocol.Outcome
		err     error
	}
	propose(func(outcome *protocol.Outcome, err error) {
		result.outcome, result.err = outcome, err
		close(ended)
	})
	select {
	case <-ended:
		return result.outcome, result.err
	case <-s.term.Done():
		return nil, protocol.Errorf(protocol.Code_OUTCOME_UNKNOWN, "the leader's term ended before the change applied")
	}
}

// finishEarlierChanges returns nil if every cell has just reported the home cell's settings, and no bucket is closed.
// It requires changeLock.
func (s *Service) finishEarlierChanges(ctx context.Context) error {
	reports, err := s.gatherReports(ctx, &protocol.CellReportRequest{})
	if err != nil {
		return err
	}
	own := s.config.Store.GetCellState()
	for _, record := range own.ListOtherCells() {
		if err := checkIsInStep(own, reports[record.Cell].GetState()); err != nil {
			return err
		}
	}
	if own.Undelivered == nil && s.lacksSuspension(reports) {
		// Clients read the rules here, and would otherwise end another cell's suspension without having seen it.
		suspension := &protocol.Command_SuspendLifecycles{SuspendLifecycles: &protocol.SuspendLifecycles{}}
		if _, err := s.config.Proposer.Apply(ctx, &protocol.Command{Operation: suspension}); err != nil {
			return err
		}
	}
	if err := s.deliverChange(ctx); err != nil {
		return err
	}
	return s.reopenBucket(ctx)
}

// lacksSuspension reports whether another cell has suspended lifecycle rules that this one has not (R20).
func (s *Service) lacksSuspension(reports map[uint32]*protocol.CellReport) bool {
	for _, report := range reports {
		if report.SuspendedLifecycleCount > s.config.Store.CountSuspendedLifecycles() {
			return true
		}
	}
	return false
}

// checkIsInStep returns an error unless the cell with state other lacks at most the undelivered change of the home
// cell.
func checkIsInStep(home, other *protocol.CellState) error {
	if err := other.CheckNotReconciling(); err != nil {
		return err
	}
	revision := other.GetSettingsRevision()
	if revision == home.SettingsRevision || home.Undelivered != nil && revision+1 == home.SettingsRevision {
		return nil
	}
	return fmt.Errorf("cell %d has settings revision %d, expected %d: run 'zalstore cell reconcile'",
		other.GetCell(), revision, home.SettingsRevision)
}

// deliverChange gives every cell the undelivered change, if there is one. It requires changeLock.
func (s *Service) deliverChange(ctx context.Context) error {
	delivery, err := s.config.Store.ReadUndeliveredSetting()
	if err != nil || delivery == nil {
		return err
	}
	// After a rollback that no volume detects, the revision would be used again for another change.
	if err := s.syncMarks(ctx); err != nil {
		return err
	}
	command := &protocol.Command{Operation: &protocol.Command_DeliverSetting{DeliverSetting: delivery}}
	if err := s.visitOtherCells(func(cell uint32) error { return s.applyInCell(ctx, cell, command) }); err != nil {
		return err
	}
	// A cell that misses the confirmation derives it from the reports of the others.
	confirmation := newConfirmation(delivery.Revision)
	s.config.Goroutines.Go(func() {
		_ = s.visitOtherCells(func(cell uint32) error { return s.applyInCell(s.term, cell, confirmation) })
	})
	_, err = s.config.Proposer.Apply(ctx, confirmation)
	return err
}

func newConfirmation(revision uint64) *protocol.Command {
	return &protocol.Command{
		Operation: &protocol.Command_ConfirmSettings{ConfirmSettings: &protocol.ConfirmSettings{Revision: revision}},
	}
}

// closeEmptyBucket leaves a bucket closed only if it is then empty in every cell. It requires changeLock.
func (s *Service) closeEmptyBucket(ctx context.Context, bucket string) error {
	if protocol.ValidateBucketName(bucket) != nil {
		return nil //nolint:nilerr // No such bucket exists, which the deletion reports.
	}
	// The first count spares the writers of a bucket that is in use.
	if hasRows, err := s.findBucketRows(ctx, bucket); err != nil || hasRows {
		return err
	}
	if err := s.setClosedBucket(ctx, bucket); err != nil {
		return err
	}
	if hasRows, err := s.findBucketRows(ctx, bucket); err != nil || !hasRows {
		return err
	}
	return s.reopenBucket(ctx)
}

// findBucketRows reports whether any cell has a row of bucket. All cells must have the home cell's revision.
func (s *Service) findBucketRows(ctx context.Context, bucket string) (hasRows bool, _ error) {
	request := &protocol.CellReportRequest{Bucket: bucket}
	own, ownErr := s.config.Store.ReportCell(request)
	reports, err := s.gatherReports(ctx, request)
	if err = cmp.Or(ownErr, err); err != nil {
		return false, err
	}
	for _, report := range reports {
		hasRows, err = hasRows || report.HasBucketRows, cmp.Or(err, checkIsInStep(own.State, report.State))
	}
	return hasRows || own.HasBucketRows, err
}

func (s *Service) reopenBucket(ctx context.Context) error {
	if s.config.Store.GetCellState().ClosedBucket == "" {
		return nil
	}
	return s.setClosedBucket(ctx, "")
}

func (s *Service) setClosedBucket(ctx context.Context, bucket string) error {
	closing := &protocol.Command_SetClosedBucket{SetClosedBucket: &protocol.SetClosedBucket{Bucket: bucket}}
	err := proposer.RequireSuccess(s.waitForProposal(func(callback proposer.Callback) {
		s.config.Proposer.Submit(&protocol.Command{Operation: closing}, callback)
	}))
	if err != nil {
		return err
	}
	return s.deliverChange(ctx)
}
