package coordinator

import (
	"github.com/zalvora/zalstore/internal/coordinator/lease"
	"github.com/zalvora/zalstore/internal/protocol"
)

// registerCellLease creates the cell lease (R36), and registers its methods.
func (c *coordinator) registerCellLease() {
	c.cellLease = lease.NewCellLease(lease.CellConfig{
		Address: c.config.AdvertiseAddress, WaitForRead: c.node.WaitForRead, GetCellState: c.store.GetCellState,
		GetView: c.getCellView, CheckIsCurrent: c.checkIsCurrent, Client: c.client, Logger: c.config.Logger,
	})
	protocol.MethodGetCurrentView.Handle(c.server, c.cellLease.ServeCurrentView)
	protocol.MethodGrantCellLease.Handle(c.server, c.cellLease.ServeGrant)
}
