package reconcile

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	// silenceDuration outlasts the cell lease of a paused coordinator (R36).
	silenceDuration = protocol.CellLeaseDuration + 2*time.Second
	// previewSilenceDuration only spares the cells a fence if the operator has named a running cell.
	previewSilenceDuration = time.Second
	silenceProbeInterval   = 100 * time.Millisecond
)

// checkLostCellsAreSilent fails if any coordinator of a cell that is about to be left out answers as its member within
// duration. It calls all of them throughout, because a coordinator passes its cell lease on to one that starts.
func (c *cluster) checkLostCellsAreSilent(ctx context.Context, duration time.Duration) error {
	probeContext, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	probes, probeContext := errgroup.WithContext(probeContext)
	for _, number := range c.listNewlyLostCells() {
		lost, record := c.contacted[number], c.list.FindCell(number)
		if lost == nil {
			continue
		}
		for _, address := range slices.Concat(lost.admin.GetConfiguredCoordinators(), record.GetCoordinatorAddresses()) {
			probes.Go(func() error { return lost.probeCoordinator(probeContext, address) })
		}
	}
	if err := probes.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

// probeCoordinator returns an error once address answers as a member of c, and nil once ctx is done.
func (c *cell) probeCoordinator(ctx context.Context, address string) error {
	for {
		view, _ := protocol.MethodGetView.Call(ctx, c.admin.Router.GetCoordinatorPeer(address), &protocol.ViewRequest{})
		if view.GetCellList() != nil && view.Cell == c.number {
			return fmt.Errorf("cell %d is not lost: its coordinator %s answers; recover the cell, or stop all of its nodes",
				c.number, address)
		}
		if !async.Sleep(ctx, silenceProbeInterval) {
			return nil
		}
	}
}
