package peercells

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/protocol"
)

// A cell that has lost all of its disks cannot know that it was one, so the other cells tell it (R33).

// RunAnnouncements sends each other cell's record to that cell's coordinators once per heartbeat interval, until ctx is
// done.
func (p *Peers) RunAnnouncements(ctx context.Context) {
	// pendingAddresses limits each coordinator to one call, so a silent one delays no other.
	var pendingAddresses sync.Map
	for async.Sleep(ctx, protocol.HeartbeatInterval) {
		state := p.getCellState()
		for _, record := range state.List.GetCells() {
			if record.Cell == state.Cell {
				continue
			}
			for _, address := range record.CoordinatorAddresses {
				if _, isPending := pendingAddresses.LoadOrStore(address, true); !isPending {
					protocol.MethodAnnounceCell.Start(p.client.GetPeer(address), record, nil,
						func(*protocol.Empty, *buffer.Buffer, error) { pendingAddresses.Delete(address) })
				}
			}
		}
	}
}

// Announcements holds what other cells have announced to a coordinator since its start. The zero value is empty.
type Announcements struct {
	latest atomic.Pointer[protocol.CellRecord]
}

// RecordAnnouncement serves protocol.MethodAnnounceCell.
func (a *Announcements) RecordAnnouncement(_ context.Context, record *protocol.CellRecord) (*protocol.Empty, error) {
	a.latest.Store(record)
	return &protocol.Empty{}, nil
}

// GetClusterID returns the cluster that another cell expects at this coordinator's address, or 0.
func (a *Announcements) GetClusterID() protocol.ClusterID {
	return a.latest.Load().GetClusterId()
}

// CheckIsListedCell returns an error if a cell is expected at this coordinator's address, but its cluster ownID is
// another one and has no cell list. That cluster would answer for all slots.
func (a *Announcements) CheckIsListedCell(ownID protocol.ClusterID, getCellState func() *protocol.CellState) error {
	record := a.latest.Load()
	if record == nil || record.ClusterId == ownID || getCellState().HasCellList() {
		return nil
	}
	return protocol.Errorf(protocol.Code_UNAVAILABLE,
		"cluster %016x has no cell list, but another cell or a volume expects cell %d (cluster %016x) at its addresses: "+
			"restore that cell's latest backup, or declare it lost and restart these coordinators",
		ownID, record.Cell, record.ClusterId)
}
