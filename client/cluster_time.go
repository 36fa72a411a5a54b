package client

import (
	"cmp"
	"context"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
)

const (
	// maxDateSkew bounds the difference between the dates that two leaders give to writes at the same instant (R27).
	maxDateSkew = 2 * time.Second
	// clusterTimeTimeout exceeds the 3 s for which a leader confirms no time after a step of the clocks.
	clusterTimeTimeout      = 10 * time.Second
	clusterTimePollInterval = 50 * time.Millisecond
)

// fetchTime returns a time that the wall clocks of a majority of the cell's coordinators have reached (R27).
func (c *cellClient) fetchTime(ctx context.Context) (time.Time, error) {
	for startTime := time.Now(); time.Since(startTime) < clusterTimeTimeout; {
		// The leader records nothing for a stopped gateway, and returns its time in every release.
		response, err := routing.CallLeader(ctx, c.router, protocol.MethodReportGateway,
			&protocol.GatewayReport{HasStopped: true})
		if err != nil {
			return time.Time{}, exportError(protocol.WithoutEffect(err))
		}
		if response.ConfirmedUnixMs != 0 {
			return time.UnixMilli(response.ConfirmedUnixMs), nil
		}
		if !async.Sleep(ctx, clusterTimePollInterval) {
			return time.Time{}, ctx.Err()
		}
	}
	return time.Time{}, newErrorf(ErrUnavailable,
		"a majority of the coordinators' clocks has confirmed no time for %v", clusterTimeTimeout)
}

// waitUntilDatesExceed returns once every later write gets a date after limit. It refuses a limit in the cluster's
// future, because writes that follow the call could then precede limit.
func (c *Client) waitUntilDatesExceed(ctx context.Context, limit time.Time) error {
	errs, err := c.callAllCells(ctx, func(cell *cellClient) error { return cell.waitUntilDatesExceed(ctx, limit) })
	return cmp.Or(exportError(err), cmp.Or(errs...))
}

func (c *cellClient) waitUntilDatesExceed(ctx context.Context, limit time.Time) error {
	for {
		clusterTime, err := c.fetchTime(ctx)
		if err != nil {
			return err
		}
		age := clusterTime.Sub(limit)
		if age > maxDateSkew {
			return nil
		}
		if age < -maxDateSkew {
			return newErrorf(ErrInvalidArgument, "until is %s, which is after the cluster's current time %s",
				limit.UTC().Format(time.RFC3339Nano), clusterTime.UTC().Format(time.RFC3339Nano))
		}
		if !async.Sleep(ctx, maxDateSkew-age+clusterTimePollInterval) {
			return ctx.Err()
		}
	}
}
