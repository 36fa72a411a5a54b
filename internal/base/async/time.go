// Package async holds the small concurrency primitives that all layers share.
package async

import (
	"context"
	"time"
)

// Sleep waits for duration or until ctx is done, and reports whether ctx is still active.
func Sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}

// RunPeriodically calls task once per interval until ctx is done. It skips the calls that a slow task or a paused
// process missed, so a timeout that is counted in calls excludes the time for which the process was not running.
func RunPeriodically(ctx context.Context, interval time.Duration, task func()) {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			task()
		}
	}
}

// StartPeriodic calls task once per interval on a new goroutine, until ctx is done or stop is called. stop cancels the
// context of task and waits for it to return.
func StartPeriodic(ctx context.Context, interval time.Duration, task func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	done := make(chan struct{})
	go func() {
		defer close(done)
		RunPeriodically(ctx, interval, func() { task(ctx) })
	}()
	return func() {
		cancel()
		<-done
	}
}
