package coordinator

import (
	"cmp"

	"github.com/zalvora/zalstore/internal/protocol"
)

// getEarlierClusterID returns a cluster that a volume, another cell or the manifest expects at this address, or 0.
func (c *coordinator) getEarlierClusterID() protocol.ClusterID {
	return cmp.Or(protocol.ClusterID(c.volumeClusterID.Load()), c.announcements.GetClusterID(),
		c.config.ConfiguredClusterID)
}

func (c *coordinator) checkIsListedCell() error {
	return c.announcements.CheckIsListedCell(c.node.GetClusterID(), c.store.GetCellState)
}
