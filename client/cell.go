package client

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zalvora/zalstore/client/internal/chunkio"
	"github.com/zalvora/zalstore/client/internal/memory"
	"github.com/zalvora/zalstore/internal/base/admission"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
	"github.com/zalvora/zalstore/internal/routing/keyring"
)

// cellReadDivisor bounds the reads that wait for one of several cells to that fraction of the download budget.
const cellReadDivisor = 4

// cellClient holds the client's state for one cell. Log times, volume IDs and transaction IDs are valid only there.
type cellClient struct {
	router    *routing.Router
	keys      *keyring.Keyring
	writer    *chunkio.Writer
	reader    *chunkio.Reader
	admission *admission.Controller
	// cacheID tells the cell's chunks from those of other cells in the cache.
	cacheID uint32
	// readBudget applies only while there are several cells.
	readBudget *memory.Budget
	// writingBytes is the cell's part of Client.writingBytes.
	writingBytes atomic.Int64
	// keyListTime is the start of the last read of the cell's access keys that Client.keyListGuard has reported.
	keyListTime atomic.Pointer[time.Time]
}

// cellMap and cellTarget are the types of package routing for a client's cells.
type (
	cellMap    = routing.Map[*cellClient]
	cellTarget = routing.Target[*cellClient]
)

// homeTarget selects the cell that orders the changes of settings.
var homeTarget = cellTarget{}

func newKeyTarget(bucket, key string) cellTarget {
	return cellTarget{Bucket: bucket, Key: key}
}

// pinTarget restricts target to cell.
func pinTarget(target cellTarget, cell *cellClient) cellTarget {
	target.Pinned = cell
	return target
}

func (c *Client) newCellClient(router *routing.Router, config *Config) *cellClient {
	keys := keyring.New(router, protocol.MethodGetDataKey)
	cell := &cellClient{
		router: router, keys: keys, cacheID: c.cellCount.Add(1),
		writer: chunkio.NewWriter(c.rpcClient, router, keys), reader: chunkio.NewReader(c.rpcClient, router, config.Logger),
		readBudget: memory.NewBudget(c.downloadBudget.GetCapacity() / cellReadDivisor),
	}
	cell.reader.PreferFailureDomain(config.FailureDomain)
	cell.admission = admission.NewController(admission.Signals{
		AreWriteBuffersFull: func() bool { return c.areWriteBuffersFull(cell) },
		GetSchedulingDelay:  config.GetSchedulingDelay,
		HasRecentFailover:   cell.writer.HasRecentFailover, AreWritesStalled: cell.writer.IsStalled,
	})
	return cell
}

func (c *Client) hasSeveralCells() bool {
	return len(c.cells.GetMap().Cells) > 1
}

// callOwner is routing.CallOwner for the cells of c.
func callOwner[Result any](
	ctx context.Context, c *Client, target cellTarget, call func(*cellClient) (Result, error),
) (Result, error) {
	return routing.CallOwner(ctx, c.cells, target, func(cell *cellClient) (result Result, _ error) {
		if guard := c.keyListGuard.Load(); guard != nil && c.cellCount.Load() > 1 {
			if err := guard.waitForFreshList(ctx, cell); err != nil {
				return result, err
			}
		}
		return call(cell)
	})
}

// listCellsByPreference returns the cells for a read that any of them can serve. Those that answer come first.
func (c *Client) listCellsByPreference() []*cellClient {
	var trusted, suspected []*cellClient
	// A new cell has the settings by the time it has slots.
	for _, cell := range c.cells.GetMap().ListOwners() {
		if cell.Router.IsSuspected() {
			suspected = append(suspected, cell.State)
		} else {
			trusted = append(trusted, cell.State)
		}
	}
	return slices.Concat(trusted, suspected)
}

// sumOverCells returns the sum of getCount over all cells.
func (c *Client) sumOverCells(getCount func(*cellClient) uint64) (sum uint64) {
	for _, cell := range c.cells.GetMap().Cells {
		sum += getCount(cell.State)
	}
	return sum
}

// isClusterFailure reports whether err describes the state of a cell instead of the request.
func isClusterFailure(err error) bool {
	err = exportError(err)
	return errors.Is(err, ErrUnavailable) || errors.Is(err, ErrOutcomeUnknown)
}
