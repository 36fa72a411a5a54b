// Package periodic runs a coordinator's background duties at fixed intervals.
package periodic

import (
	"context"
	"time"
)

// Run calls task once per interval until ctx is done. Calls that a slow task or a paused process missed are not made
// up for, so a timeout that is counted in calls excludes the time for which the coordinator itself was not running.
func Run(ctx context.Context, interval time.Duration, task func()) {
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
