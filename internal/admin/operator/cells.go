package operator

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/zalvora/zalstore/internal/admin/health"
	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
	"github.com/zalvora/zalstore/internal/rpc"
)

const (
	// The cells answer at different times, so a hand-over can show a slot with no owner or two. Such a survey is repeated.
	maxSurveyCount   = 3
	surveyRetryDelay = 300 * time.Millisecond
	// surveyTimeout bounds the wait of a status page for the other cells. It covers an election.
	surveyTimeout = 2 * time.Second
)

// Cells makes administrative calls to all cells of a cluster, which it discovers.
type Cells struct {
	rpcClient *rpc.Client
	cells     *routing.Cells[*Client]
	first     *Client
}

// NewCells returns a client that starts from seeds. The caller must close it.
func NewCells(network rpc.Network, seeds []routing.Seed) *Cells {
	c := &Cells{rpcClient: rpc.NewClient(network)}
	prober := routing.NewVolumeProber(c.rpcClient)
	c.cells = routing.NewCells(c.rpcClient, seeds, func(router *routing.Router) *Client {
		admin := &Client{RPC: c.rpcClient, Router: router, coordinators: router.GetConfiguredAddresses(), prober: prober}
		if c.first == nil {
			c.first = admin
		}
		return admin
	})
	return c
}

// Close ends all calls and closes the connections.
func (c *Cells) Close() {
	c.cells.Close()
	c.rpcClient.Close()
}

// ProbeAllCells is Client.ProbeCluster for every cell, added up. It fails only if no cell answers.
func (c *Cells) ProbeAllCells(ctx context.Context) (*health.Report, error) {
	reports, errs := callEachCell(c, func(admin *Client) (*health.Report, error) { return admin.ProbeCluster(ctx) })
	if c.cells.GetMap().List == nil || !slices.Contains(errs, nil) || ctx.Err() != nil {
		return reports[0], cmp.Or(errs[0], ctx.Err())
	}
	cells := c.surveyCells(ctx, errs)
	if len(cells) != len(reports) {
		return c.ProbeAllCells(ctx) // A cell has been added or lost meanwhile.
	}
	for index, cell := range cells {
		if cell.State == health.StateDown {
			reports[index] = nil
		}
	}
	if cmp.Or(reports...) == nil {
		return nil, protocol.Errorf(protocol.Code_UNAVAILABLE, "%s", cells[0].Error)
	}
	return health.MergeReports(cells, reports), nil
}

// ProbeFirstCell is Client.ProbeCluster for the first seed. With several cells, the report also has their slots.
func (c *Cells) ProbeFirstCell(ctx context.Context) (*health.Report, error) {
	report, err := c.first.ProbeCluster(ctx)
	if err == nil && c.cells.GetMap().List != nil {
		ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
		defer cancel()
		report.Cells = c.surveyCells(ctx, nil)
		report.AssessHealth()
	}
	return report, err
}

// GetFirstCell returns the client of the first seed, which must not be closed.
func (c *Cells) GetFirstCell() *Client {
	return c.first
}

// FormatFirstCellNumber returns "" unless an earlier call has shown the first seed to be one of several cells.
func (c *Cells) FormatFirstCellNumber() string {
	current := c.cells.GetMap()
	for _, cell := range current.Cells {
		if cell.State == c.first && current.List != nil {
			return fmt.Sprint(cell.Number)
		}
	}
	return ""
}

// surveyCells reads the slots of each cell from its leader. knownErrs is nil, or has an element for each cell, which is
// not called if that is an error.
func (c *Cells) surveyCells(ctx context.Context, knownErrs []error) []health.CellReport {
	for surveyCount := 1; ; surveyCount++ {
		cells := c.cells.GetMap().Cells
		reports := make([]health.CellReport, len(cells))
		var calls sync.WaitGroup
		for index, cell := range cells {
			if len(knownErrs) == len(cells) && knownErrs[index] != nil {
				reports[index] = health.NewCellReport(cell.Number, nil, knownErrs[index])
				continue
			}
			calls.Go(func() {
				view, err := cell.Router.FetchLeaderView(ctx)
				reports[index] = health.NewCellReport(cell.Number, view, err)
			})
		}
		calls.Wait()
		unowned, shared := health.FindMisownedSlots(reports)
		if unowned.Union(shared).IsEmpty() || surveyCount == maxSurveyCount || !async.Sleep(ctx, surveyRetryDelay) {
			return reports
		}
	}
}

// callEachCell calls every cell concurrently, including those that the calls discover. The results are in ascending
// cell number.
func callEachCell[Result any](c *Cells, call func(*Client) (Result, error)) (results []Result, errs []error) {
	type answer struct {
		result Result
		err    error
	}
	answers := map[*Client]*answer{}
	for {
		results, errs = nil, nil
		var calls sync.WaitGroup
		cells, knownCount := c.cells.GetMap().Cells, len(answers)
		for _, cell := range cells {
			if known := answers[cell.State]; known != nil {
				results, errs = append(results, known.result), append(errs, known.err)
				continue
			}
			pending := &answer{}
			answers[cell.State] = pending
			calls.Go(func() { pending.result, pending.err = call(cell.State) })
		}
		if calls.Wait(); len(answers) == knownCount {
			return results, errs
		}
	}
}
