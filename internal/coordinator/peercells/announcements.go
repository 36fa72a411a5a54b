package peercells

import (
	"context"
	"sync"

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
