package lease

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/quorum"
	"github.com/zalvora/zalstore/internal/rpc"
)

// cellTickInterval separates two renewals of a cell lease, or two attempts to obtain it.
const cellTickInterval = 100 * time.Millisecond

// CellConfig holds the dependencies of a CellLease.
type CellConfig struct {
	// Address is the advertised address of this coordinator.
	Address string
	// WaitForRead is that of consensus.Node.
	WaitForRead  func(context.Context) error
	GetCellState func() *protocol.CellState
	// GetView returns this coordinator's view, without volumes.
	GetView func() *protocol.View
	// CheckIsCurrent fails if the metadata may have been rolled back (R20), or replaced by a restore (R17).
	CheckIsCurrent func(time.Time) error
	Client         *rpc.Client
	Logger         *slog.Logger
}

// CellLease keeps a cell from serving if the other cells may have declared it lost (R36). That declaration needs a
// silence of all of its coordinators for longer than protocol.CellLeaseDuration, so a coordinator renews its own lease
// for as long as it runs. After a start or a long pause, it needs evidence from others. It is safe for concurrent use.
type CellLease struct {
	deadline
	config CellConfig
}

// NewCellLease returns a lease that is not held until Run has obtained it.
func NewCellLease(config CellConfig) *CellLease {
	return &CellLease{config: config}
}

// CheckRequest returns an error unless the coordinator may serve a client's request that arrived by arrivalTime.
func (l *CellLease) CheckRequest(arrivalTime time.Time) error {
	cells := l.config.GetCellState()
	if !cells.HasSeveralCells() || l.GetRemaining(arrivalTime) > 0 {
		return nil
	}
	return protocol.Errorf(protocol.Code_UNAVAILABLE,
		"cell %d was stopped, and the other cells have not yet confirmed that it still owns its slots; "+
			"see 'zalstore status'", cells.Cell)
}

// Run obtains and renews the lease until ctx is done.
func (l *CellLease) Run(ctx context.Context) {
	async.RunPeriodically(ctx, cellTickInterval, func() {
		// The lease counts from before the evidence, because the process may be paused at any point.
		if startTime := time.Now(); l.GetRemaining(startTime) > 0 || l.gatherEvidence(ctx) {
			l.extendUntil(startTime.Add(protocol.CellLeaseDuration))
		}
	})
}

// gatherEvidence reports whether the answers of other coordinators rule out that this cell has been declared lost.
func (l *CellLease) gatherEvidence(ctx context.Context) bool {
	if l.config.WaitForRead(ctx) != nil {
		return false
	}
	own := l.config.GetView()
	if len(own.CellList.GetCells()) <= 1 {
		return true
	}
	addresses := slices.Clone(own.CoordinatorAddresses)
	for _, record := range own.CellList.Cells {
		addresses = append(addresses, record.CoordinatorAddresses...)
	}
	slices.Sort(addresses)
	addresses = slices.DeleteFunc(slices.Compact(addresses), func(address string) bool {
		return address == l.config.Address
	})
	start := func(address string, callback func(*protocol.View, *buffer.Buffer, error)) rpc.Call {
		return protocol.MethodGetCurrentView.Start(l.config.Client.GetPeer(address), &protocol.Empty{}, nil, callback)
	}
	isEnough := func(views map[string]*protocol.View) bool { return isConfirmedBy(own, views) }
	views, _ := quorum.Gather(ctx, quorum.SyncTimeout, addresses, start, isEnough)
	return isEnough(views)
}

// isConfirmedBy reports whether views prove that the cell with the view own has not been declared lost. A cell without
// a lease may have been declared lost together with that cell, so it suffices only if all others agree.
func isConfirmedBy(own *protocol.View, views map[string]*protocol.View) bool {
	confirmingCells := map[uint32]bool{own.Cell: true}
	for _, view := range views {
		// A fenced cell may be about to record the loss, and a suspended one may have forgotten it.
		isConfirming := isListedIn(own, view.CellList) && isListedIn(view, own.CellList) &&
			!view.IsCellFenced && !view.IsCellSuspended && view.Cell != own.Cell
		if view.HasCellLease && (isConfirming || view.ClusterId == own.ClusterId) {
			return true
		}
		if isConfirming {
			confirmingCells[view.Cell] = true
		}
	}
	return len(confirmingCells) == len(own.CellList.Cells)
}

// isListedIn reports whether list has the sender of view, or a cluster that the sender has replaced.
func isListedIn(view *protocol.View, list *protocol.CellList) bool {
	record := list.FindCell(view.Cell)
	return record != nil &&
		(record.ClusterId == view.ClusterId || slices.Contains(view.PredecessorClusterIds, record.ClusterId))
}

// ServeCurrentView serves protocol.MethodGetCurrentView.
func (l *CellLease) ServeCurrentView(ctx context.Context, _ *protocol.Empty) (*protocol.View, error) {
	arrivalTime := time.Now()
	if err := cmp.Or(l.config.WaitForRead(ctx), l.config.CheckIsCurrent(arrivalTime)); err != nil {
		return nil, protocol.WithCode(protocol.Code_UNAVAILABLE, err)
	}
	return l.config.GetView(), nil
}

// ServeGrant serves protocol.MethodGrantCellLease.
func (l *CellLease) ServeGrant(context.Context, *protocol.Empty) (*protocol.Empty, error) {
	l.config.Logger.Warn("the operator has confirmed that this cell has not been declared lost")
	l.extendUntil(time.Now().Add(protocol.CellLeaseDuration))
	return &protocol.Empty{}, nil
}
