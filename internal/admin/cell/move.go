// Package cell implements the operator's commands that list slots and move them between cells (R31).
package cell

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/slot"
)

const (
	// termMargin is the number of elections that the source can hold before the destination needs another raise.
	termMargin = 16
	// maxOutageDuration is how long a move waits for a step that keeps failing.
	maxOutageDuration = 5 * time.Minute
	retryInterval     = 100 * time.Millisecond
)

// MoveOptions configures Move. All fields are optional.
type MoveOptions struct {
	// BytesPerSecond limits the content that is copied. 0 is no limit.
	BytesPerSecond uint64
	// OnProgress is called every ProgressInterval.
	OnProgress func(Progress)
}

// Move transfers slots, which source owns, to destination, and returns nil once that owns them. It continues an
// unfinished move of the same slots, so it can be stopped and repeated. The source keeps a released copy.
func Move(ctx context.Context, source, destination *operator.Client, slots slot.Set, options MoveOptions) error {
	m := &mover{copier: copier{source: source, destination: destination}, slots: slots}
	m.versionPermits = semaphore.NewWeighted(maxConcurrentVersions)
	if isFinished, err := m.beginMove(ctx); err != nil || isFinished {
		return err
	}
	var stopKeepalives func()
	m.chunks, stopKeepalives = newChunkCopier(source, destination, m.moveID, options.BytesPerSecond)
	defer stopKeepalives()
	if options.OnProgress != nil {
		defer async.StartPeriodic(ctx, ProgressInterval, m.newProgressReporter(options.OnProgress))()
	}
	m.advanceExport(ctx)
	defer async.StartPeriodic(ctx, exportAdvanceInterval, m.advanceExport)()
	ctx, cancel := context.WithCancel(ctx)
	defer m.goroutines.Wait()
	defer cancel()
	return m.runUntilOwned(ctx)
}

// mover is one run of Move.
type mover struct {
	copier
	slots      slot.Set
	goroutines sync.WaitGroup
	// cursors is the destination's logged progress.
	cursors *protocol.ImportProgress
	// outcomePages have been read, and not yet imported.
	outcomePages []*protocol.OutcomePage
	// rescan is nil unless the digests have differed.
	rescan   *rescan
	handOver handOverSchedule
	status   sharedStatus
}

// GetMoveState returns the slots and the move of a cell.
func GetMoveState(ctx context.Context, cell *operator.Client) (*protocol.MoveState, error) {
	state, err := callLeader(ctx, cell, protocol.MethodGetMoveState, &protocol.MoveStateRequest{})
	if protocol.GetCode(err) == protocol.Code_UNIMPLEMENTED {
		return nil, fmt.Errorf("the coordinators run a release without cells: %w", err)
	}
	return state, err
}

func (m *mover) getStates(ctx context.Context) (source, destination *protocol.MoveState, err error) {
	if source, err = GetMoveState(ctx, m.source); err != nil {
		return nil, nil, fmt.Errorf("read the slots of the source: %w", err)
	}
	if destination, err = GetMoveState(ctx, m.destination); err != nil {
		return nil, nil, fmt.Errorf("read the slots of the destination: %w", err)
	}
	return source, destination, nil
}

func ownsAll(state *protocol.MoveState, slots slot.Set) bool {
	return slots.Subtract(state.SlotTable.SelectSlots(protocol.SlotPhase.IsReadable)).IsEmpty()
}

func changeMove(ctx context.Context, cell *operator.Client, command *protocol.MoveCommand) error {
	_, err := callLeader(ctx, cell, protocol.MethodChangeMove, command)
	return err
}

func newCancel(moveID uint64) *protocol.MoveCommand {
	return &protocol.MoveCommand{MoveId: moveID, Step: &protocol.MoveCommand_Cancel{Cancel: true}}
}

// beginMove sets moveID, and logs whichever of BeginImport and BeginExport is missing.
func (m *mover) beginMove(ctx context.Context) (isFinished bool, _ error) {
	source, destination, err := m.getStates(ctx)
	if err != nil || ownsAll(destination, m.slots) {
		return err == nil, err
	}
	move := destination.Move
	if m.moveID = rand.Uint64() | 1; move.IsDestination() && move.PeerCell == source.Cell &&
		move.DecodeSlots() == m.slots {
		if m.moveID = move.MoveId; move.Phase == protocol.SlotPhase_SLOT_ACCEPTED {
			return false, nil
		}
	}
	begin := &protocol.BeginMove{Slots: m.slots.Encode(), PeerCell: source.Cell}
	err = changeMove(ctx, m.destination, &protocol.MoveCommand{
		MoveId: m.moveID, Step: &protocol.MoveCommand_BeginImport{BeginImport: begin},
	})
	if err != nil {
		return false, fmt.Errorf("begin the import: %w", err)
	}
	begin = &protocol.BeginMove{Slots: begin.Slots, PeerCell: destination.Cell}
	err = changeMove(ctx, m.source, &protocol.MoveCommand{
		MoveId: m.moveID, Step: &protocol.MoveCommand_BeginExport{BeginExport: begin},
	})
	if protocol.GetCode(err) == protocol.Code_PRECONDITION_FAILED {
		_ = changeMove(ctx, m.destination, newCancel(m.moveID)) // Otherwise the destination's leader does it later.
	}
	if err != nil {
		return false, fmt.Errorf("begin the export: %w", err)
	}
	return false, nil
}

// permanentError ends a move that no repetition would complete.
type permanentError struct{ error }

func (e permanentError) Unwrap() error { return e.error }

// runUntilOwned repeats rounds. After a failure it continues from the destination's log.
func (m *mover) runUntilOwned(ctx context.Context) error {
	lastSuccessTime := time.Now()
	for {
		var err error
		if m.cursors == nil {
			var isOwned bool
			if isOwned, err = m.loadCursors(ctx); isOwned {
				return nil
			}
		}
		if err == nil {
			err = m.runRound(ctx)
		}
		m.status.setError(err)
		_, isPermanent := errors.AsType[permanentError](err)
		_, isLost := errors.AsType[*LostContentError](err)
		switch {
		case err == nil:
			lastSuccessTime = time.Now()
		case isPermanent || isLost || ctx.Err() != nil:
			return err
		case protocol.GetCode(err) == protocol.Code_CLUSTER_FULL:
			// Further attempts would take any space that the destination's own clients free.
			return fmt.Errorf("the destination is full, and its clients cannot write; add space to it, or cancel the move: %w",
				err)
		case time.Since(lastSuccessTime) > maxOutageDuration:
			return fmt.Errorf("no progress for %v; repeat the move to continue it: %w", maxOutageDuration, err)
		default:
			m.cursors = nil
			async.Sleep(ctx, retryInterval/4)
		}
	}
}

// loadCursors sets cursors, unless the destination owns the slots or cannot import at the moment.
func (m *mover) loadCursors(ctx context.Context) (isOwned bool, _ error) {
	state, err := GetMoveState(ctx, m.destination)
	switch move := state.GetMove(); {
	case err != nil:
		return false, fmt.Errorf("read the slots of the destination: %w", err)
	case ownsAll(state, m.slots):
		return true, nil
	case move.GetMoveId() != m.moveID:
		return false, permanentError{errors.New(
			"the move has been cancelled: by a command, or because the source's journal had grown too long or old")}
	case move.Phase == protocol.SlotPhase_SLOT_ACCEPTED:
		return false, errors.New("the destination has accepted the slots, and waits for the source's decision")
	default:
		if _, err = m.raiseTermIfNeeded(ctx); err == nil {
			m.cursors = move.Progress
			m.status.setCursors(m.cursors, m.getCopied())
			m.status.setError(nil)
		}
		return false, err
	}
}

// raiseTermIfNeeded returns the source's state once the destination's term exceeds the source's.
func (m *mover) raiseTermIfNeeded(ctx context.Context) (*protocol.MoveState, error) {
	source, destination, err := m.getStates(ctx)
	if err != nil || destination.Term > source.Term {
		return source, err
	}
	term := min(source.Term+termMargin, destination.Term+protocol.MaxTermDistance)
	_, err = callLeader(ctx, m.destination, protocol.MethodRaiseTerm, &protocol.RaiseTermRequest{Term: term})
	if err != nil {
		return nil, fmt.Errorf("raise the term of the destination: %w", err)
	}
	return nil, fmt.Errorf("the destination is electing a leader in a term above %d", term)
}
