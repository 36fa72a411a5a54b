package operator

import (
	"context"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
)

const gatewayReportTimeout = time.Second

// ReportGateway keeps a gateway in the status until ctx ends, and then removes it. A failed report costs nothing but
// the gateway's line, so it is not an error. setClockOffset is told how far this machine's clock is ahead of those of
// most coordinators.
func (c *Client) ReportGateway(
	ctx context.Context, describe func() *protocol.GatewayReport, setClockOffset func(time.Duration),
) {
	send := func(ctx context.Context, hasStopped bool) {
		ctx, cancel := context.WithTimeout(ctx, gatewayReportTimeout)
		defer cancel()
		report := describe()
		report.HasStopped = hasStopped
		response, _ := routing.CallLeader(ctx, c.Router, protocol.MethodReportGateway, report)
		if unixMillis := response.GetConfirmedUnixMs(); unixMillis != 0 {
			setClockOffset(time.Since(time.UnixMilli(unixMillis)))
		}
	}
	send(ctx, false)
	async.RunPeriodically(ctx, protocol.GatewayReportInterval, func() { send(ctx, false) })
	send(context.WithoutCancel(ctx), true)
}
