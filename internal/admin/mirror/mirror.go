// Package mirror keeps a second bucket equal to one that has a change feed.
//
// The feed and a listing only say which keys to visit. Each visit copies the key's current state, and one key has one
// visit at a time, so repeated, merged and reordered visits all end in the same result. No visit writes before
// verifySource has shown that the source has lost nothing that the destination may have, and no listing starts before
// restartListing has shown that it destroys nothing that only the destination has.
package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/base/async"
)

const (
	saveInterval = time.Second
	// stallTimeout ends a request that makes no progress.
	stallTimeout = time.Minute
	// failureTimeout ends a run with Config.IsOnce in which every remaining key fails.
	failureTimeout       = 30 * time.Second
	failureCheckInterval = time.Second
	drainInterval        = 20 * time.Millisecond
)

// ErrNeedsResync refuses a run that could overwrite or delete what only the destination has.
var ErrNeedsResync = errors.New("pass --resync once to compare all keys")

// Config describes a mirror.
type Config struct {
	Source       *client.Client
	SourceBucket string
	Destination  Destination
	// StatePath is the file from which a later run resumes.
	StatePath string
	// Concurrency is the number of keys that are copied at a time.
	Concurrency  int
	SkipsDeletes bool
	// SkipsLocks accepts a source with Object Lock. No lock is ever copied.
	SkipsLocks bool
	// Resyncs discards the state, and accepts a destination that has objects.
	Resyncs bool
	// DiscardsConflicts lets a listing overwrite and delete what only a destination without versioning has.
	DiscardsConflicts bool
	// OnDifference receives each conflict that stops the run, and the differences of Compare. Calls do not overlap.
	OnDifference func(Difference)
	// IsOnce ends the run when the destination has caught up.
	IsOnce bool
	Logger *slog.Logger
	// Registerer, if not nil, receives the metrics.
	Registerer prometheus.Registerer
	// OnStatus is called in every StatusInterval and at the end.
	OnStatus       func(Status)
	StatusInterval time.Duration
}

type mirror struct {
	Config
	backlog   *backlog
	counters  counters
	transfers transferLimits
	// checkRequests has no buffer, so each request that it accepts gets a result.
	checkRequests chan chan<- error
	isComparing   atomic.Bool
}

// Run mirrors until ctx ends, which it reports as an error only with config.IsOnce. Failed requests are repeated. It
// stops if either bucket is deleted or the source's feed is replaced.
func Run(ctx context.Context, config Config) error {
	file, err := lockStateFile(config.StatePath)
	if err != nil {
		return err
	}
	defer file.close()
	unmarkResync := func() error { return nil }
	if config.Resyncs {
		if unmarkResync, err = file.markResync(); err != nil {
			return err
		}
	}
	initial, err := prepareState(ctx, config, file)
	switch {
	case errors.Is(err, context.Canceled) && !config.IsOnce:
		return nil
	case err != nil && (ctx.Err() != nil || isOutage(err)):
		return err
	case err != nil:
		return errors.Join(err, unmarkResync())
	}
	m := &mirror{Config: config, transfers: newTransferLimits(), checkRequests: make(chan chan<- error)}
	if m.backlog, err = newBacklog(initial); err != nil {
		return fmt.Errorf("state file %s: %w", config.StatePath, err)
	}
	m.registerMetrics()
	stopStatus := async.StartPeriodic(ctx, config.StatusInterval, func(context.Context) { m.OnStatus(m.getStatus()) })
	if err = m.prepareListing(ctx); errors.Is(err, ErrConflicts) {
		err = errors.Join(err, unmarkResync())
	} else if err == nil {
		err = file.save(m.backlog.getState())
	}
	hasStarted := err == nil
	if hasStarted {
		err = m.runTasks(ctx, file)
	}
	stopStatus()
	m.OnStatus(m.getStatus())
	final := m.backlog.getState()
	final.NeedsResync = errors.Is(err, client.ErrCursorLost)
	switch {
	case final.NeedsResync:
		err = explainReplacedFeed(err)
	case errors.Is(err, errCaughtUp) || ctx.Err() != nil && !config.IsOnce:
		err = nil
	case !isFatal(err):
		// The class of one request's error, such as "had no effect", does not describe the run.
		err = errors.New(err.Error())
	}
	if !hasStarted {
		return err
	}
	return errors.Join(err, file.save(final))
}

var errCaughtUp = errors.New("destination has caught up")

func (m *mirror) runTasks(ctx context.Context, file *stateFile) error {
	group, ctx := errgroup.WithContext(ctx)
	for range m.Concurrency {
		group.Go(func() error { return m.runWorker(ctx) })
	}
	group.Go(func() error { return m.maintainState(ctx, file) })
	group.Go(func() error {
		m.watchSourceLock(ctx)
		return nil
	})
	group.Go(func() error {
		for m.IsOnce && async.Sleep(ctx, failureCheckInterval) {
			if err := m.backlog.findLastingFailure(failureTimeout); err != nil {
				return err
			}
		}
		return ctx.Err()
	})
	group.Go(func() error {
		if err := m.findChanges(ctx); err != nil {
			return err
		}
		for !m.backlog.isEmpty() {
			if !async.Sleep(ctx, drainInterval) {
				return ctx.Err()
			}
		}
		// The checkpoint can be ahead of the cursor, so a run without visits has not verified it.
		return cmp.Or(m.repeatRead(ctx, "reading the feed failed", m.verifySource), errCaughtUp)
	})
	return group.Wait()
}

func explainReplacedFeed(err error) error {
	return fmt.Errorf("%w; if the source was restored or rolled back, or its bucket created again, the destination "+
		"may have the only copy of some objects, which --dry-run lists: %w", err, ErrNeedsResync)
}

// isFatal reports whether err ends the run. A bucket that returns would lack what the state counts as copied.
func isFatal(err error) bool {
	return errors.Is(err, client.ErrBucketNotFound) || errors.Is(err, client.ErrFeedNotFound) ||
		errors.Is(err, client.ErrFeedReplaced) || errors.Is(err, errHistoryUnknown) ||
		errors.Is(err, client.ErrInvalidCursor) || errors.Is(err, ErrConflicts)
}
