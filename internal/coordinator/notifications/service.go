package notifications

import (
	"context"
	"sync"
	"time"

	"github.com/zalvora/zalstore/internal/coordinator/proposer"
	"github.com/zalvora/zalstore/internal/metadata"
	"github.com/zalvora/zalstore/internal/protocol"
)

// refreshInterval bounds how often the reports of many gateways make the leader list and assign the cursors.
const refreshInterval = protocol.NotifierReportInterval / 2

// Config holds what a Service uses of one leader term.
type Config struct {
	Store    *metadata.Store
	Proposer *proposer.Proposer
	// WaitForRead returns once the store has every change that was acknowledged before the call.
	WaitForRead func(context.Context) error
	// ChangeSetting logs a command, and returns once every cell has its result (R32).
	ChangeSetting func(context.Context, *protocol.Command) error
}

// Service belongs to one leader term.
type Service struct {
	config Config

	mutex       sync.Mutex
	table       *assignmentTable
	refreshTime time.Time
	// testResults has a channel with room for the result of each test in progress, by the ID of its message.
	testResults map[string]chan *protocol.TargetTestResult
}

// New returns a service that has no goroutine of its own.
func New(config Config) *Service {
	return &Service{
		config: config, table: newAssignmentTable(), testResults: map[string]chan *protocol.TargetTestResult{},
	}
}

// ReportNotifier serves protocol.MethodReportNotifier.
func (s *Service) ReportNotifier(
	_ context.Context, report *protocol.NotifierReport,
) (*protocol.NotifierAssignments, error) {
	if err := s.refreshCursors(); err != nil {
		return nil, err
	}
	response := &protocol.NotifierAssignments{ListRevision: s.config.Store.GetCellState().GetList().GetRevision()}
	s.mutex.Lock()
	if sender := s.table.recordReport(report); sender != nil {
		response.Cursors, response.Tests, sender.tests = s.table.listCursorsOf(sender), sender.tests, nil
	}
	s.finishTests(report)
	advances := s.selectAdvances(report)
	s.mutex.Unlock()
	s.proposeAdvances(advances)
	return response, nil
}

func (s *Service) refreshCursors() error {
	s.mutex.Lock()
	// Until the first list has arrived, a gateway would be told that it has no cursors.
	isDue := time.Since(s.refreshTime) >= refreshInterval || s.table.cursors == nil
	if isDue {
		s.refreshTime = time.Now()
	}
	s.mutex.Unlock()
	if !isDue {
		return nil
	}
	statuses, err := s.config.Store.ListNotificationCursors(time.Now())
	if err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.table.setCursors(statuses)
	s.table.assignCursors()
	return nil
}

// selectAdvances returns the new checkpoints of report, also if its sender has lost their cursors. It requires s.mutex.
func (s *Service) selectAdvances(report *protocol.NotifierReport) (advances []*protocol.NotificationProgress) {
	for _, progress := range report.Cursors {
		cursor := s.table.cursors[cursorName{progress.Bucket, progress.Target}]
		if cursor != nil && progress.Checkpoint != nil && !progress.Checkpoint.EqualVT(cursor.proposed) {
			cursor.proposed = progress.Checkpoint
			advances = append(advances,
				&protocol.NotificationProgress{Bucket: progress.Bucket, Target: progress.Target, Checkpoint: progress.Checkpoint})
		}
	}
	return advances
}

// proposeAdvances does not wait for the result. After a failure, the next report causes another proposal.
func (s *Service) proposeAdvances(advances []*protocol.NotificationProgress) {
	if len(advances) == 0 {
		return
	}
	command := &protocol.Command{Operation: &protocol.Command_AdvanceNotificationCursors{
		AdvanceNotificationCursors: &protocol.AdvanceNotificationCursors{Cursors: advances},
	}}
	s.config.Proposer.Submit(command, func(outcome *protocol.Outcome, err error) {
		if proposer.RequireSuccess(outcome, err) == nil {
			return
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		for _, progress := range advances {
			if cursor := s.table.cursors[cursorName{progress.Bucket, progress.Target}]; cursor != nil {
				cursor.proposed = nil
			}
		}
	})
}

// ListStatuses returns ClusterStatus.Notifications. The store reports its own failure.
func (s *Service) ListStatuses() []*protocol.NotificationStatus {
	statuses, _ := s.config.Store.ListNotificationCursors(time.Now())
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, status := range statuses {
		if cursor := s.table.cursors[cursorName{status.Bucket, status.Target}]; cursor != nil {
			if status.Error = cursor.lastError; cursor.owner != nil && time.Since(cursor.owner.reportTime) <= notifierTimeout {
				status.Gateway = cursor.owner.name
			}
		}
	}
	return statuses
}
