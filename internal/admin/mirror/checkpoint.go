package mirror

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/zalvora/zalstore/client"
)

// errHistoryUnknown follows a restart of the source's coordinators, or a release without checkpoints on either side.
var errHistoryUnknown = fmt.Errorf(
	"%w: it is too old, and no coordinator remembers a checkpoint that rules out a rollback", client.ErrCursorLost)

// verifySource must separate each read of the source from the write that it causes. After a success, the source's
// history contains every state that the destination may have, and the saved checkpoint covers that read too. Concurrent
// calls share one check, which begins after all of them. Compare writes nothing, and so has no checkRequests.
func (m *mirror) verifySource(ctx context.Context) error {
	if m.checkRequests == nil {
		return nil
	}
	result := make(chan error, 1)
	select {
	case m.checkRequests <- result:
		return <-result
	case <-ctx.Done():
		return ctx.Err()
	}
}

// maintainState serves verifySource, and also checks the source and saves the state in every saveInterval. file is
// nil while nothing is written to the destination.
func (m *mirror) maintainState(ctx context.Context, file *stateFile) error {
	ticker := time.NewTicker(saveInterval)
	defer ticker.Stop()
	for {
		var results []chan<- error
		select {
		case result := <-m.checkRequests:
			results = append(m.takeCheckRequests(), result)
		case <-ticker.C:
		case <-ctx.Done():
			return ctx.Err()
		}
		hasAdvanced, err := m.advanceCheckpoint(ctx)
		var saveErr error
		switch {
		case file == nil:
		case len(results) == 0:
			saveErr = file.save(m.backlog.getState())
		case hasAdvanced:
			saveErr = file.saveCheckpoint(m.backlog.getPosition().Checkpoint)
		}
		err = errors.Join(err, saveErr)
		for _, result := range results {
			result <- err
		}
		if isFatal(err) || saveErr != nil {
			return err
		}
	}
}

// takeCheckRequests does not block.
func (m *mirror) takeCheckRequests() (results []chan<- error) {
	for {
		select {
		case result := <-m.checkRequests:
			results = append(results, result)
		default:
			return results
		}
	}
}

func (m *mirror) advanceCheckpoint(ctx context.Context) (hasAdvanced bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, stallTimeout)
	defer cancel()
	previous := m.backlog.getPosition().Checkpoint
	next, err := m.Source.AdvanceFeedCheckpoint(ctx, m.SourceBucket, previous)
	if errors.Is(err, client.ErrCursorExpired) {
		return false, errHistoryUnknown
	} else if err != nil {
		return false, fmt.Errorf("check the source's history: %w", err)
	}
	m.backlog.updatePosition(func(position *state) { position.Checkpoint = next })
	return next != previous, nil
}
