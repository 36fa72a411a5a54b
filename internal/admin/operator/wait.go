package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/zalvora/zalstore/internal/admin/health"
	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
)

// healthyDuration exceeds the time for which the leader still counts a volume that has just died as live.
const healthyDuration = 5 * protocol.HeartbeatInterval

// ProgressFunc receives a one-line description of the work that remains.
type ProgressFunc = func(message string)

// WaitUntil calls check, at intervals that grow to half a second, until it returns nil or reports a wrong cluster
// secret. If ctx ends first, the error includes the last complete result of check.
func WaitUntil(ctx context.Context, check func() error) error {
	lastErr := check()
	const minDelay, maxDelay = 10 * time.Millisecond, 500 * time.Millisecond
	for delay := minDelay; lastErr != nil && !errors.Is(lastErr, rpc.ErrWrongSecret); delay = min(delay*5/4, maxDelay) {
		if !async.Sleep(ctx, delay) {
			return fmt.Errorf("%w: %w", context.Cause(ctx), lastErr)
		}
		if err := check(); err == nil || ctx.Err() == nil {
			lastErr = err
		}
	}
	return lastErr
}

// WaitUntilHealthy returns once the cluster has been healthy for healthyDuration without interruption.
func (c *Client) WaitUntilHealthy(ctx context.Context, onProgress ProgressFunc) error {
	_, err := c.WaitForHealthyReport(ctx, onProgress)
	return err
}

// WaitForHealthyReport is WaitUntilHealthy that returns its last report, which a further probe could contradict.
func (c *Client) WaitForHealthyReport(ctx context.Context, onProgress ProgressFunc) (*health.Report, error) {
	return WaitForHealth(ctx, c.ProbeCluster, onProgress)
}

// WaitForHealth is WaitForHealthyReport for the reports of probe.
func WaitForHealth(
	ctx context.Context, probe func(context.Context) (*health.Report, error), onProgress ProgressFunc,
) (report *health.Report, err error) {
	lastProblemTime := time.Now()
	err = WaitUntil(ctx, func() (err error) {
		report, err = probe(ctx)
		if err == nil && !report.IsHealthy {
			err = errors.New(strings.Join(report.Problems, "; "))
		}
		if err != nil {
			lastProblemTime = time.Now()
			onProgress(getFirstLine(err))
		} else if time.Since(lastProblemTime) < healthyDuration {
			return fmt.Errorf("cluster has been observed healthy for less than %v", healthyDuration)
		}
		return err
	})
	return report, err
}

func getFirstLine(err error) string {
	line, _, _ := strings.Cut(err.Error(), "\n")
	return line
}

// watchStatus polls the leader, across elections, until describe returns an error or no remaining work.
func (c *Client) watchStatus(
	ctx context.Context, onProgress ProgressFunc, describe func(*protocol.ClusterStatus) (remainingWork string, err error),
) error {
	var finalErr error
	err := WaitUntil(ctx, func() error {
		status, err := c.GetLeaderStatus(ctx)
		if err == nil {
			var remainingWork string
			if remainingWork, finalErr = describe(status); remainingWork == "" {
				return nil
			}
			err = errors.New(remainingWork)
		}
		if ctx.Err() == nil {
			onProgress(getFirstLine(err))
		}
		return err
	})
	return cmp.Or(err, finalErr)
}

// reportProgress passes descriptions of the cluster's status to onProgress until stop is called.
func (c *Client) reportProgress(
	ctx context.Context, onProgress ProgressFunc, describe func(*protocol.ClusterStatus) string,
) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	group.Go(func() {
		_ = c.watchStatus(ctx, onProgress, func(status *protocol.ClusterStatus) (string, error) {
			return describe(status), nil
		})
	})
	return func() {
		cancel()
		group.Wait()
	}
}
