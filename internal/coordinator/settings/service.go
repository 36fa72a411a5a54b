// Package settings keeps the settings of the cells equal (R32), and serves a cell's part in a reconciliation (R33).
package settings

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/zalvora/zalstore/internal/consensus"
	"github.com/zalvora/zalstore/internal/coordinator/peercells"
	"github.com/zalvora/zalstore/internal/coordinator/proposer"
	"github.com/zalvora/zalstore/internal/metadata"
	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	// reportTimeout bounds the wait for another cell's report. A client repeats a refused change for
	// protocol.UnavailableTimeout, which outlasts an election, and still gets its answer within protocol.RefusalDeadline.
	reportTimeout = 700 * time.Millisecond
	// commandTimeout bounds the wait for a command in another cell.
	commandTimeout = 2 * time.Second
)

// Config holds what a Service uses of one leader term.
type Config struct {
	Node     *consensus.Node
	Store    *metadata.Store
	Proposer *proposer.Proposer
	Peers    *peercells.Peers
	// CheckIsCurrent fails if the metadata may have been rolled back (R20), or replaced by a restore (R17).
	CheckIsCurrent func(context.Context) error
	// SyncMarks calls done once volumes have a mark of the applied state (R20). It does not block.
	SyncMarks  func(done func())
	Goroutines *sync.WaitGroup
	Logger     *slog.Logger
}

// Service belongs to one leader term.
type Service struct {
	config Config
	// term ends with the leader's term.
	term context.Context
	// changeLock admits one change of a setting, from its first check until its delivery.
	changeLock  *semaphore.Weighted
	waiterCount atomic.Int64
}

// New returns a service whose work ends when term is done.
func New(term context.Context, config Config) *Service {
	return &Service{config: config, term: term, changeLock: semaphore.NewWeighted(1)}
}

// GetReport serves protocol.MethodGetCellReport.
func (s *Service) GetReport(ctx context.Context, request *protocol.CellReportRequest) (*protocol.CellReport, error) {
	if err := s.waitForRead(ctx); err != nil {
		return nil, err
	}
	report, err := s.config.Store.ReportCell(request)
	if err == nil {
		report.Record = s.describeOwnCell(report.State.Cell)
	}
	return report, err
}

// ReadSettings serves protocol.MethodReadSettings.
func (s *Service) ReadSettings(ctx context.Context, keys *protocol.SettingRange) (*protocol.SettingsPage, error) {
	if err := s.waitForRead(ctx); err != nil {
		return nil, err
	}
	return s.config.Store.ReadSettings(keys)
}

func (s *Service) waitForRead(ctx context.Context) error {
	if err := s.config.Node.WaitForRead(ctx); err != nil {
		return proposer.ConvertError(err)
	}
	return s.config.CheckIsCurrent(ctx)
}

func (s *Service) describeOwnCell(cell uint32) *protocol.CellRecord {
	status := s.config.Node.GetStatus()
	record := &protocol.CellRecord{Cell: cell, ClusterId: status.ClusterID}
	for _, member := range status.Members {
		record.CoordinatorAddresses = append(record.CoordinatorAddresses, member.Address)
	}
	slices.Sort(record.CoordinatorAddresses)
	return record
}

// ApplyCommand serves protocol.MethodApplyCellCommand.
func (s *Service) ApplyCommand(ctx context.Context, command *protocol.Command) (*protocol.Empty, error) {
	if err := s.config.CheckIsCurrent(ctx); err != nil {
		return nil, err
	}
	switch operation := command.Operation.(type) {
	case *protocol.Command_PurgeBucket:
		return &protocol.Empty{}, s.purgeBucket(ctx, operation.PurgeBucket)
	case *protocol.Command_UpdateCellRecord:
		if err := checkAcceptsRecord(s.config.Store.GetCellState(), operation.UpdateCellRecord.GetRecord()); err != nil {
			return nil, err
		}
	case *protocol.Command_DeliverSetting, *protocol.Command_ConfirmSettings, *protocol.Command_AddRevocations,
		*protocol.Command_ReplaceSettings:
	case *protocol.Command_JoinCells, *protocol.Command_FenceMoves, *protocol.Command_ResumeSlots,
		*protocol.Command_BeginDrop:
		s.config.Logger.Info("received an operator's command about the cell", "command", fmt.Sprintf("%T", command.Operation))
	default:
		return nil, protocol.Errorf(protocol.Code_INVALID_ARGUMENT, "command %T does not concern cells", command.Operation)
	}
	return &protocol.Empty{}, s.applyDurably(ctx, command)
}

// applyDurably logs command in this cell, and waits until a rollback of it would be detected.
func (s *Service) applyDurably(ctx context.Context, command *protocol.Command) error {
	if _, err := s.config.Proposer.Apply(ctx, command); err != nil {
		return err
	}
	return s.syncMarks(ctx)
}

func (s *Service) syncMarks(ctx context.Context) error {
	synced := make(chan struct{})
	s.config.SyncMarks(func() { close(synced) })
	select {
	case <-synced:
		return nil
	case <-ctx.Done():
		return protocol.Errorf(protocol.Code_OUTCOME_UNKNOWN, "wait for the volumes' marks: %v", context.Cause(ctx))
	}
}

// applyInCell logs command in another cell.
func (s *Service) applyInCell(ctx context.Context, cell uint32, command *protocol.Command) error {
	_, err := peercells.CallLeader(ctx, s.config.Peers, cell, protocol.MethodApplyCellCommand, command, commandTimeout)
	return err
}

// gatherReports returns the reports of the other cells that have answered, by cell number, and an error if any has not.
func (s *Service) gatherReports(
	ctx context.Context, request *protocol.CellReportRequest,
) (map[uint32]*protocol.CellReport, error) {
	var mutex sync.Mutex
	reports := map[uint32]*protocol.CellReport{}
	err := s.visitOtherCells(func(cell uint32) error {
		report, err := peercells.CallLeader(ctx, s.config.Peers, cell, protocol.MethodGetCellReport, request, reportTimeout)
		if err != nil {
			return err
		}
		if report.State.GetCell() != cell {
			return fmt.Errorf("the coordinators of cell %d belong to cell %d", cell, report.State.GetCell())
		}
		mutex.Lock()
		defer mutex.Unlock()
		reports[cell] = report
		return nil
	})
	return reports, err
}

// visitOtherCells calls visit for all other cells concurrently, and returns the error of the lowest that has failed.
func (s *Service) visitOtherCells(visit func(cell uint32) error) error {
	records := s.config.Store.GetCellState().ListOtherCells()
	errs := make([]error, len(records))
	var group sync.WaitGroup
	for index, record := range records {
		group.Go(func() { errs[index] = visit(record.Cell) })
	}
	group.Wait()
	return cmp.Or(errs...)
}
