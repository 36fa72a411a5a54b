package client

import (
	"log/slog"
	"slices"

	"github.com/zalvora/zalstore/client/internal/chunkio"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
	"github.com/zalvora/zalstore/internal/routing/keyring"
	"github.com/zalvora/zalstore/internal/rpc"
)

// cellClient holds the client's state for one cell. Log times, volume IDs and transaction IDs are valid only there.
type cellClient struct {
	router *routing.Router
	keys   *keyring.Keyring
	writer *chunkio.Writer
	reader *chunkio.Reader
}

// newCellClient takes over router.
func newCellClient(rpcClient *rpc.Client, router *routing.Router, logger *slog.Logger) *cellClient {
	keys := keyring.New(router, protocol.MethodGetDataKey)
	return &cellClient{
		router: router, keys: keys,
		writer: chunkio.NewWriter(rpcClient, router, keys), reader: chunkio.NewReader(rpcClient, router, logger),
	}
}

func (c *cellClient) close() {
	c.router.Close()
	c.writer.Close()
}

// getSoleCell serves the calls that need every cell, but have no rule for merging the results of several, such as
// listings, feeds and a bucket's usage.
func (c *Client) getSoleCell() *cellClient {
	cells := c.cells.ListCells()
	if len(cells) != 1 {
		panic("client: a call that cannot merge results needs a cluster of exactly 1 cell")
	}
	return cells[0]
}

// sumOverCells returns the sum of getCount over all cells.
func (c *Client) sumOverCells(getCount func(*cellClient) uint64) (sum uint64) {
	for _, cell := range c.cells.ListCells() {
		sum += getCount(cell)
	}
	return sum
}

func (c *Client) isLeaderSilent() bool {
	return slices.ContainsFunc(c.cells.ListCells(), func(cell *cellClient) bool { return cell.router.IsLeaderSilent() })
}

func (c *Client) hasNewLeader() bool {
	return slices.ContainsFunc(c.cells.ListCells(), func(cell *cellClient) bool { return cell.router.HasNewLeader() })
}
