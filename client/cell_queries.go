package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zalvora/zalstore/internal/base/admission"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
	"github.com/zalvora/zalstore/internal/slot"
)

// cellHedgeDelay is how long a read that any cell can serve waits for one before it also asks the next.
const cellHedgeDelay = 100 * time.Millisecond

// callAnyCell returns the first answer of a cell to call, which reads a setting and may run concurrently.
func callAnyCell[Result any](
	ctx context.Context, c *Client, call func(context.Context, *cellClient) (Result, error),
) (Result, error) {
	if current := c.cells.GetMap(); len(current.Cells) == 1 {
		return call(ctx, current.Cells[0].State)
	}
	type answer struct {
		result Result
		err    error
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	cells := c.listCellsByPreference()
	answers := make(chan answer, len(cells))
	var firstFailure error
	// The delays add up to at most a second, so that a refusal comes within protocol.RefusalDeadline.
	hedgeDelay := min(cellHedgeDelay, time.Second/time.Duration(len(cells)))
	for pendingCount := 0; pendingCount > 0 || len(cells) > 0; {
		var hedgeTimer <-chan time.Time
		if len(cells) > 0 {
			cell := cells[0]
			cells, hedgeTimer, pendingCount = cells[1:], time.After(hedgeDelay), pendingCount+1
			calls.Go(func() {
				result, err := call(ctx, cell)
				answers <- answer{result, err}
			})
		}
		select {
		case <-hedgeTimer:
		case next := <-answers:
			if pendingCount--; !isClusterFailure(next.err) {
				return next.result, next.err
			}
			firstFailure = cmp.Or(firstFailure, next.err)
		}
	}
	var zero Result
	return zero, firstFailure
}

// callAllCells runs call concurrently for every cell that the cluster had at some time during callAllCells, and returns
// the results. It fails only if no cell can tell which those are.
func (c *Client) callAllCells(ctx context.Context, call func(*cellClient) error) ([]error, error) {
	_, err := callAnyCell(ctx, c, func(ctx context.Context, cell *cellClient) (*protocol.View, error) {
		return cell.router.FetchLeaderView(ctx)
	})
	if err != nil {
		return nil, protocol.WithoutEffect(err)
	}
	cells := c.cells.GetMap().Cells
	errs := make([]error, len(cells))
	var calls sync.WaitGroup
	for index, cell := range cells {
		calls.Go(func() {
			if errs[index] = call(cell.State); len(cells) > 1 && isClusterFailure(errs[index]) {
				errs[index] = fmt.Errorf("cell %d: %w", cell.Number, errs[index])
			}
		})
	}
	calls.Wait()
	return errs, nil
}

// querySetting is query for a setting, which every cell stores.
func (c *Client) querySetting(ctx context.Context, query *protocol.Query) (*protocol.QueryResult, error) {
	return callAnyCell(ctx, c, func(ctx context.Context, cell *cellClient) (*protocol.QueryResult, error) {
		return c.query(ctx, pinTarget(homeTarget, cell), query)
	})
}

// queryOwners sends a query to each cell that owns slots, until the results cover every slot exactly once. newQueries
// returns one for each of its arguments. Cells and results are in ascending cell number.
func (c *Client) queryOwners(
	ctx context.Context, newQueries func([]routing.Cell[*cellClient]) []*protocol.Query,
) ([]*protocol.QueryResult, error) {
	for waiter := c.cells.NewWaiter(); ; {
		current := c.cells.GetMap()
		owners := current.ListOwners()
		results, err := c.queryCells(ctx, owners, newQueries(owners))
		if err != nil && isClusterFailure(err) && len(current.Cells) > 1 {
			current.RequestViews() // The failed cell may own no slot any more.
			if hasLostOwner(owners, c.cells.GetMap().ListOwners()) && ctx.Err() == nil {
				continue
			}
		}
		if err != nil {
			return nil, err
		}
		gap := checkCoverage(convertSlice(results, (*protocol.QueryResult).GetUnreadableSlots))
		if gap == nil {
			return results, nil
		}
		if err := waiter.Wait(ctx, current, gap); err != nil {
			return nil, protocol.WithCode(protocol.Code_UNAVAILABLE, err)
		}
	}
}

// hasLostOwner reports whether a cell of earlier is not among current.
func hasLostOwner(earlier, current []routing.Cell[*cellClient]) bool {
	return slices.ContainsFunc(earlier, func(cell routing.Cell[*cellClient]) bool {
		return !slices.ContainsFunc(current, func(other routing.Cell[*cellClient]) bool { return other.State == cell.State })
	})
}

// broadcastQuery is queryOwners with the same query for each cell.
func (c *Client) broadcastQuery(ctx context.Context, query *protocol.Query) ([]*protocol.QueryResult, error) {
	return c.queryOwners(ctx, func(cells []routing.Cell[*cellClient]) []*protocol.Query {
		return slices.Repeat([]*protocol.Query{query}, len(cells))
	})
}

// queryCells runs the queries concurrently, and ends them at the first error.
func (c *Client) queryCells(
	ctx context.Context, cells []routing.Cell[*cellClient], queries []*protocol.Query,
) ([]*protocol.QueryResult, error) {
	results := make([]*protocol.QueryResult, len(cells))
	if len(cells) == 1 {
		var err error
		results[0], err = c.query(ctx, pinTarget(homeTarget, cells[0].State), queries[0])
		return results, err
	}
	// The cell that is likeliest to be down decides on a gateway's request, which is admitted only once.
	if err := c.checkAdmission(ctx, getLast(c.listCellsByPreference()), admission.Read); err != nil {
		return nil, err
	}
	group, ctx := errgroup.WithContext(ctx)
	for index, cell := range cells {
		group.Go(func() (err error) {
			results[index], err = c.runAdmittedQuery(ctx, pinTarget(homeTarget, cell.State), queries[index])
			if isClusterFailure(err) {
				err = fmt.Errorf("cell %d: %w", cell.Number, err)
			}
			return err
		})
	}
	return results, group.Wait()
}

// checkCoverage returns an error unless each slot is readable in exactly one answer, given the encoded set
// of the unreadable slots of each.
func checkCoverage(unreadableSlots [][]byte) error {
	if len(unreadableSlots) == 1 && len(unreadableSlots[0]) == 0 {
		return nil
	}
	var covered slot.Set
	for _, encoded := range unreadableSlots {
		readable, err := protocol.DecodeReadableSlots(encoded)
		if err != nil {
			return err
		}
		if overlap := covered.Intersect(readable); !overlap.IsEmpty() {
			return fmt.Errorf("two cells have answered for the slots %.100s", overlap)
		}
		covered = covered.Union(readable)
	}
	if missing := covered.Complement(); !missing.IsEmpty() {
		return fmt.Errorf("no cell has answered for the slots %.100s", missing)
	}
	return nil
}
