// Package notify delivers bucket notifications (R35). It posts the batches that coordinators have encoded and signed,
// for the cursors that each cell's leader assigns to this gateway.
package notify

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
	"github.com/zalvora/zalstore/internal/rpc"
)

// Config configures Run. Only Network and Seeds are required.
type Config struct {
	Network rpc.Network
	Seeds   []routing.Seed
	// Name identifies the gateway in the status.
	Name string
	// Region is the awsRegion of the records.
	Region     string
	Logger     *slog.Logger
	Registerer prometheus.Registerer
	// NewTransport, if not nil, replaces the network to the targets, and with it the check of their addresses. Only tests
	// set it.
	NewTransport func(*protocol.NotificationTarget) http.RoundTripper
}

// notifier holds what the goroutines of one Run share.
type notifier struct {
	config     Config
	id         uint64
	cells      *routing.Cells[*routing.Router]
	metrics    metrics
	goroutines sync.WaitGroup
}

// Run delivers notifications until ctx ends, and then hands its cursors back. It has connections of its own, so that
// large batches delay no request of a client.
func Run(ctx context.Context, config Config) {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	if config.NewTransport == nil {
		config.NewTransport = newGuardedTransport
	}
	rpcClient := rpc.NewClient(config.Network)
	defer rpcClient.Close()
	n := &notifier{config: config, id: rand.Uint64(), metrics: newMetrics(config.Registerer)}
	n.cells = routing.NewCells(rpcClient, config.Seeds, func(router *routing.Router) *routing.Router { return router })
	defer n.cells.Close()
	defer n.goroutines.Wait()

	cancels := map[*routing.Router]context.CancelFunc{}
	for isRunning := true; isRunning; isRunning = async.Sleep(ctx, protocol.NotifierReportInterval) {
		cancels = n.updateReporters(ctx, cancels)
	}
}

// updateReporters runs a reporter for each known cell. Its argument and its result hold the functions that end them.
func (n *notifier) updateReporters(
	ctx context.Context, previous map[*routing.Router]context.CancelFunc,
) map[*routing.Router]context.CancelFunc {
	current := map[*routing.Router]context.CancelFunc{}
	for _, cell := range n.cells.GetMap().Cells {
		if current[cell.Router] = previous[cell.Router]; previous[cell.Router] == nil {
			cellContext, cancel := context.WithCancel(ctx)
			current[cell.Router] = cancel
			n.goroutines.Go(func() { n.newReporter(cell.Router).run(cellContext) })
		}
	}
	for router, cancel := range previous {
		if current[router] == nil {
			cancel()
		}
	}
	return current
}
