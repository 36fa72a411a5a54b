package simulation

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"golang.org/x/sync/singleflight"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/test/history"
)

// simulation is one execution of a scenario.
type simulation struct {
	*cluster
	logger   *slog.Logger
	admin    *operator.Client
	recorder *history.Recorder
	workload *workload
	// feed is nil until the bucket has one.
	feed           *history.FeedReader
	hasExpiryRules bool
	// resumptions runs one resumeIfBlocked at a time, and resumptionCount counts those that were needed.
	resumptions     singleflight.Group
	resumptionCount atomic.Int64
	// cells is indexed by cell number, and begins with the simulation that runs the rounds. All share its workload.
	cells []*simulation
}

func runScenario(t *testing.T, scenario scenario) map[string]int {
	return runSimulation(t, scenario, scenario.settings, scenario.random, func(s *simulation) error {
		return s.runRounds(scenario.rounds, scenario.random)
	})
}

// runSimulation fails t if run or a check fails, and returns the event counts. The bubble itself fails if a goroutine
// leaks.
func runSimulation(
	t *testing.T, scenario fmt.Stringer, settings settings, random generator, run func(*simulation) error,
) map[string]int {
	buffer.EnablePoisoning()
	var s *simulation
	defer func() {
		if t.Failed() || *printsLogs {
			t.Logf("scenario: %v\nlog:\n%s\nhistory:", scenario, &s.log)
			for _, operation := range s.recorder.GetOperations() {
				fmt.Fprintln(t.Output(), operation)
			}
		}
	}()
	synctest.Test(t, func(*testing.T) {
		s = startSimulation(settings, random)
		defer s.stop()
		for _, cell := range s.cells {
			defer cell.admin.Close()
		}
		if err := run(s); err != nil {
			s.reportViolation("%w", err)
		}
	})
	operations := s.recorder.GetOperations()
	if err := errors.Join(errors.Join(s.violations...), history.Check(operations)); err != nil {
		t.Error(err)
	}
	for _, operation := range operations {
		s.countEvent(fmt.Sprintf("%s: %s", operation.Kind, operation.Outcome), 1)
		s.countEvent(fmt.Sprintf("%s %s: %s", operation.Store, operation.Kind, operation.Outcome), 1)
	}
	return s.eventCounts
}

func startSimulation(settings settings, random generator) *simulation {
	c, recorder := startCluster(settings, newTrace(), random.fork()), history.NewRecorder()
	c.setBaseDelay("operator", random)
	logger, workload := c.newLogger(context.Background(), "simulation"), newWorkload(c, recorder, random)
	var cells []*simulation
	for _, cell := range append([]*cluster{c}, c.furtherCells...) {
		cells = append(cells,
			&simulation{cluster: cell, logger: logger, admin: cell.newOperator(), recorder: recorder, workload: workload})
	}
	for _, cell := range cells {
		cell.cells = cells
	}
	return cells[0]
}

func (s *simulation) waitUntilFormed() error {
	err := waitUntil(serviceTimeout, func(ctx context.Context) error {
		return s.admin.CheckWritable(ctx, s.VolumeCount)
	})
	if err != nil {
		return fmt.Errorf("formation: %w", err)
	}
	return nil
}

func (s *simulation) runRounds(rounds []round, random generator) error {
	if !s.HasFaultyFormation {
		if err := s.waitUntilFormed(); err != nil {
			return err
		}
	}
	for index, round := range rounds {
		if err := errors.Join(s.runRound(round, random), s.checkRecovery()); err != nil {
			return fmt.Errorf("round %d: %w", index+1, err)
		}
	}
	return s.checkLeaks()
}

func (s *simulation) runRound(round round, random generator) error {
	s.logger.Info("round has started")
	defer s.logger.Info("round has ended")
	ctx, cancel := context.WithTimeout(context.Background(), round.duration)
	defer cancel()
	defer s.workload.wait()
	var faults sync.WaitGroup
	defer faults.Wait()
	var bounds []*faultBound
	for _, cell := range s.cells {
		bounds = append(bounds, newFaultBound(cell.cluster))
	}
	for _, scheduled := range round.faults {
		cell := s.selectCell(scheduled)
		faults.Go(func() { s.cells[cell].runFault(scheduled, bounds[cell]) })
	}
	if err := s.createBucket(); err != nil {
		return fmt.Errorf("create the bucket: %w", err)
	}
	s.workload.start(ctx, random)
	if s.feed != nil {
		consumer := s.newCheckingClient()
		defer consumer.Close()
		s.feed.Follow(ctx, history.NewClientStore(consumer, bucket))
	}
	return nil
}

// newCheckingClient returns a client without a cache, at which no fault is aimed.
func (s *simulation) newCheckingClient() *client.Client {
	return s.newClient(client.Config{Dialer: s.fabric.NewHost("operator")})
}
