package routing

import (
	"fmt"
	"slices"
	"time"

	"github.com/zalvora/zalstore/internal/protocol"
)

// suspectSilence is the age of an unanswered poll from which a call that any cell can serve prefers another one.
const suspectSilence = 250 * time.Millisecond

// cellView is the part of a view that describes the cells. It is immutable.
type cellView struct {
	number uint32
	// clusterIDs holds the cluster's ID, followed by those of its predecessors.
	clusterIDs []protocol.ClusterID
	// list is nil in a cluster that has never had a second cell.
	list  *protocol.CellList
	slots *protocol.SlotTable
}

// observeCellView takes a view of the own cluster. It requires r.mutex.
func (r *Router) observeCellView(view *protocol.View) {
	known, list := r.cellView.Load(), getCompleteList(view)
	if known != nil && known.number == view.Cell && known.clusterIDs[0] == view.ClusterId &&
		known.list.EqualVT(list) && known.slots.EqualVT(view.SlotTable) {
		return
	}
	r.cellView.Store(&cellView{
		number: view.Cell, clusterIDs: slices.Concat([]protocol.ClusterID{view.ClusterId}, view.PredecessorClusterIds),
		list: list, slots: view.SlotTable,
	})
	if r.onCellViewChange != nil {
		r.onCellViewChange()
	}
}

// getCompleteList returns nil for a cell that is still being added, which lists only itself.
func getCompleteList(view *protocol.View) *protocol.CellList {
	if view.CellList.GetRevision() == 0 {
		return nil
	}
	return view.CellList
}

// PinCell makes the router refuse the coordinators of every cell but number. It accepts a cluster without cells.
// It must precede the first call, and is not for the routers of Cells.
func (r *Router) PinCell(number uint32) {
	r.checkCellView = func(view *protocol.View) error {
		if getCompleteList(view) != nil && view.Cell != number {
			err := newWrongCellError(view.Cell, number)
			r.wrongCellError.Store(&err)
			return err
		}
		return nil
	}
}

// GetWrongCellError returns the reason for the latest refusal under PinCell, or nil.
func (r *Router) GetWrongCellError() error {
	if err := r.wrongCellError.Load(); err != nil {
		return *err
	}
	return nil
}

func newWrongCellError(actual, expected uint32) error {
	return fmt.Errorf("belongs to cell %d, expected cell %d", actual, expected)
}

// checkCell returns an error if r.checkCellView refuses view, which the coordinator at address has sent.
func (r *Router) checkCell(address string, view *protocol.View) error {
	if r.checkCellView == nil || view.LeaderAddress == "" {
		return nil
	}
	if err := r.checkCellView(view); err != nil {
		return protocol.Errorf(protocol.Code_NOT_LEADER, "coordinator %s %v", address, err)
	}
	return nil
}

// addAddresses makes the router poll addresses too, until a view replaces its members.
func (r *Router) addAddresses(addresses []string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, address := range addresses {
		if r.coordinators[address] == nil {
			r.coordinators[address] = r.newCoordinator(address)
			r.RequestViews()
		}
	}
}

// IsSuspected reports whether the router knows no leader, or one that does not answer its polls.
func (r *Router) IsSuspected() bool {
	leader, last := r.leader.Load(), r.lastLeader.Load()
	if leader.address == "" || last == nil {
		return true
	}
	silenceStart := last.silenceStart.Load()
	return leader.relay == nil && silenceStart != nil && time.Since(*silenceStart) > suspectSilence
}
