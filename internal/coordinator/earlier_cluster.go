package coordinator

import (
	"cmp"
	"slices"

	"github.com/zalvora/zalstore/internal/coordinator/peercells"
	"github.com/zalvora/zalstore/internal/protocol"
)

// getEarlierClusterID returns a cluster that a volume, another cell or the manifest expects at this address, or 0.
func (c *coordinator) getEarlierClusterID() protocol.ClusterID {
	return cmp.Or(protocol.ClusterID(c.volumeClusterID.Load()), c.announcements.GetClusterID(),
		c.config.ConfiguredClusterID)
}

// loadAnnouncements precedes openNode, which must not form a cluster that a stored announcement contradicts.
func (c *coordinator) loadAnnouncements() {
	c.announcements = peercells.LoadAnnouncements(peercells.AnnouncementsConfig{
		FS: c.config.FS, DataDirectory: c.config.DataDirectory, Client: c.client, Logger: c.config.Logger,
		GetClusterID: func() protocol.ClusterID { return c.node.GetClusterID() },
		GetCellState: func() *protocol.CellState { return c.store.GetCellState() },
		ListOtherMembers: func() []string {
			return slices.DeleteFunc(c.getGroupView().CoordinatorAddresses, func(address string) bool {
				return address == c.config.AdvertiseAddress
			})
		},
	})
	c.config.checkIsListedCell = c.announcements.CheckIsListedCell
}
