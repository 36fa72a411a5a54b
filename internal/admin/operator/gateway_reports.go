package operator

import (
	"cmp"
	"context"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
)

const gatewayReportTimeout = time.Second

// ReportGateway keeps a gateway in the status of every cell until ctx ends, and then removes it. A failed report costs
// nothing but the gateway's line, so it is not an error. setClockOffset is told how far this machine's clock is ahead
// of those of most coordinators, in the first cell that answers.
func (c *Cells) ReportGateway(
	ctx context.Context, describe func() *protocol.GatewayReport, setClockOffset func(time.Duration),
) {
	reportCount := 0
	send := func(ctx context.Context, hasStopped bool) {
		ctx, cancel := context.WithTimeout(ctx, gatewayReportTimeout)
		defer cancel()
		// Any cell's view names those that have been added or lost.
		cells := c.cells.GetMap().Cells
		cells[reportCount%len(cells)].Router.RequestViews()
		reportCount++
		report := describe()
		report.HasStopped = hasStopped
		offsets, _ := callEachCell(c, func(cell *Client) (*time.Duration, error) {
			response, err := routing.CallLeader(ctx, cell.Router, protocol.MethodReportGateway, report)
			if unixMillis := response.GetConfirmedUnixMs(); unixMillis != 0 {
				return new(time.Since(time.UnixMilli(unixMillis))), nil
			}
			return nil, err
		})
		if offset := cmp.Or(offsets...); offset != nil {
			setClockOffset(*offset)
		}
	}
	send(ctx, false)
	async.RunPeriodically(ctx, protocol.GatewayReportInterval, func() { send(ctx, false) })
	send(context.WithoutCancel(ctx), true)
}
