// Package peercells lets the leader of one cell call the leaders of the other cells.
package peercells

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
	"github.com/zalvora/zalstore/internal/rpc"
)

// Peers holds a router for each cell that has been called, for one term. Without such a call it starts no goroutine.
type Peers struct {
	client       *rpc.Client
	getCellState func() *protocol.CellState

	mutex    sync.Mutex
	byCell   map[uint32]peer
	isClosed bool
}

type peer struct {
	record *protocol.CellRecord
	router *routing.Router
}

// New returns the peers of the cell whose applied state getCellState returns.
func New(client *rpc.Client, getCellState func() *protocol.CellState) *Peers {
	return &Peers{client: client, getCellState: getCellState, byCell: map[uint32]peer{}}
}

// Run closes the routers when ctx is done.
func (p *Peers) Run(ctx context.Context) {
	<-ctx.Done()
	p.mutex.Lock()
	p.isClosed = true
	p.mutex.Unlock()
	for _, known := range p.byCell {
		known.router.Close()
	}
}

// GetRouter returns a router that reaches only the listed cluster of cell, or a restore of it. A change of the cell's
// record closes the router, so callers do not keep it.
func (p *Peers) GetRouter(cell uint32) (*routing.Router, error) {
	router, outdated, err := p.findOrCreateRouter(cell)
	if outdated != nil {
		outdated.Close()
	}
	return router, err
}

func (p *Peers) findOrCreateRouter(cell uint32) (router, outdated *routing.Router, _ error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	record, known := p.getCellState().List.FindCell(cell), p.byCell[cell]
	switch {
	case p.isClosed:
		return nil, nil, protocol.NewNotLeaderError()
	case record == nil:
		return nil, nil, protocol.Errorf(protocol.Code_PRECONDITION_FAILED, "cell %d is not in the cell list", cell)
	case record.EqualVT(known.record):
		return known.router, nil, nil
	}
	router = routing.New(p.client, record.CoordinatorAddresses)
	router.PinCluster(record.ClusterId)
	p.byCell[cell] = peer{record: record, router: router}
	return router, known.router, nil
}

// CallLeader calls method on the leader of cell, and gives up after timeout. The call may be repeated, as in
// routing.CallLeader.
func CallLeader[Request, Response rpc.Message](
	ctx context.Context, peers *Peers, cell uint32, method rpc.Method[Request, Response], request Request,
	timeout time.Duration,
) (response Response, err error) {
	router, err := peers.GetRouter(cell)
	if err != nil {
		return response, err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if response, err = routing.CallLeader(ctx, router, method, request); err != nil {
		return response, fmt.Errorf("cell %d: %w", cell, err)
	}
	return response, nil
}
