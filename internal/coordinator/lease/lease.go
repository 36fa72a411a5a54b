// Package lease keeps the coordinators of a cluster that a restore has replaced from serving (R17). Their Raft group
// may be intact, and to a coordinator that reaches no volume, a fence looks like an outage of all volumes. So each
// coordinator serves only within protocol.VolumeLeaseDuration of calling an unfenced volume of its own cluster, and a
// restore waits for that long after it has fenced them all. CellLease does the same for a cell that has been declared
// lost (R36).
package lease

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/consensus"
	"github.com/zalvora/zalstore/internal/coordinator/liveness"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
)

// Config holds the dependencies of a Lease.
type Config struct {
	// Address is the advertised address of this coordinator.
	Address string
	// GetStatus is that of consensus.Node, GetVolumes that of liveness.Tracker, and ListVolumes that of metadata.Store.
	GetStatus   func() consensus.Status
	GetVolumes  func() *liveness.Snapshot
	ListVolumes func() []*protocol.Volume
	Client      *rpc.Client
}

// Lease is the volume lease of one coordinator. It is safe for concurrent use.
type Lease struct {
	deadline
	config Config
	// pendingTargets holds each callTarget that has yet to answer.
	pendingTargets sync.Map
	calls          sync.WaitGroup
}

// New returns a lease that is not held until Run has obtained it.
func New(config Config) *Lease {
	return &Lease{config: config}
}

// CheckRequest returns an error with code unless the coordinator may serve a client's request that arrived by
// arrivalTime. The store must be current. While the lease is held, this is one atomic load and reads no clock. A flag
// that a timer clears would not do: after a pause of the process, a request can run before that timer.
func (l *Lease) CheckRequest(arrivalTime time.Time, code protocol.Code) error {
	if l.GetRemaining(arrivalTime) > 0 || !l.hasWitnesses() && !slices.ContainsFunc(l.config.ListVolumes(), canGrant) {
		return nil
	}
	return protocol.Errorf(code, "all %d volumes are unreachable or fenced by a restore, so coordinator %s does not serve",
		len(l.config.GetVolumes().Volumes), l.config.Address)
}

// canGrant is false for a volume that has left the cluster, or has yet to move to it after a restore.
func canGrant(volume *protocol.Volume) bool {
	return volume.State != protocol.VolumeState_VOLUME_REMOVED && !volume.AwaitsMove
}

func (l *Lease) hasWitnesses() bool {
	return len(l.config.GetStatus().Witnesses) > 0
}

// WaitForOperator is CheckRequest for an operator's change. It waits for a volume that has just started. A cluster
// without witnesses needs no lease for it, because a restored one may need such changes before any volume can move.
func (l *Lease) WaitForOperator(ctx context.Context) error {
	for deadline := time.Now().Add(2 * searchInterval); l.hasWitnesses(); {
		err := l.CheckRequest(time.Now(), protocol.Code_TOO_FEW_VOLUMES)
		if err == nil || time.Now().After(deadline) || !async.Sleep(ctx, tickInterval) {
			return err
		}
	}
	return nil
}

// ServeReport serves protocol.MethodGetLease.
func (l *Lease) ServeReport(context.Context, *protocol.Empty) (*protocol.LeaseReport, error) {
	return &protocol.LeaseReport{RemainingMillis: l.GetRemaining(time.Now()).Milliseconds()}, nil
}
