// Package registry is the leader's side of the volumes' membership: it admits registrations, has the volumes record
// each other and the coordinators, and selects the witnesses (R12, R17).
package registry

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/zalvora/zalstore/internal/consensus"
	"github.com/zalvora/zalstore/internal/coordinator/liveness"
	"github.com/zalvora/zalstore/internal/coordinator/proposer"
	"github.com/zalvora/zalstore/internal/metadata"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/quorum"
	"github.com/zalvora/zalstore/internal/rpc"
)

// Config holds the dependencies of a Registry.
type Config struct {
	ClusterID protocol.ClusterID
	// Address is the advertised address of this coordinator.
	Address  string
	Node     *consensus.Node
	Store    *metadata.Store
	Liveness *liveness.Tracker
	Proposer *proposer.Proposer
	Client   *rpc.Client
	// PrepareRootKey returns an error if the cluster lacks the root key of a registering volume. It must not block.
	PrepareRootKey func(*protocol.RegisterVolume) error
	// Goroutines tracks the calls that outlive a method. Each has a timeout.
	Goroutines *sync.WaitGroup
	Logger     *slog.Logger
}

// Registry registers volumes during one leader term. It is safe for concurrent use.
type Registry struct {
	config   Config
	refusals refusalLog
	// isCheckingFork limits StartForkCheck to one call at a time.
	isCheckingFork atomic.Bool
}

// Callback receives the result of a registration. The response is valid only without an error.
type Callback func(*protocol.RegisterResponse, error)

// New returns the registry of a term.
func New(config Config) *Registry {
	return &Registry{config: config}
}

// Register logs request unless it is refused, and calls callback exactly once. The caller must have checked the
// request's cluster ID. It does not block.
func (r *Registry) Register(request *protocol.RegisterVolume, callback Callback) {
	if request.StoredEpoch == 0 || !r.config.Node.MayHaveForked() {
		r.registerVolume(request, callback)
		return
	}
	r.config.Goroutines.Go(func() {
		if err := r.config.Node.CheckVolumeRecord(context.Background(), request.Address); err != nil {
			callback(nil, protocol.WithCode(protocol.Code_UNAVAILABLE, err))
			return
		}
		r.registerVolume(request, callback)
	})
}

// ListRefusals returns the messages of the registrations that keep being refused, sorted.
func (r *Registry) ListRefusals() []string {
	return r.refusals.listMessages()
}

func (r *Registry) registerVolume(request *protocol.RegisterVolume, callback Callback) {
	if request.RequiresCellList && !r.config.Store.GetCellState().HasCellList() {
		// A restore cannot check the volumes that are down. It serves no client until a volume has moved.
		r.announceCellList()
		callback(nil, protocol.Errorf(protocol.Code_INVALID_ARGUMENT,
			"the metadata has no cell list, but the volume belongs to a cluster of several cells: %s",
			quorum.LaterBackupAdvice))
		return
	}
	request.RequiresCellList = false
	if err := r.config.PrepareRootKey(request); err != nil {
		callback(nil, err)
		return
	}
	needsRecord := r.needsDiskRecord(request)
	finish := func(err error) {
		if err == nil && needsRecord {
			err = r.recordNewDisk(request, r.config.Liveness.GetSnapshot().Volumes)
		}
		if err != nil {
			callback(nil, err)
			return
		}
		r.acceptRegistration(request, callback)
	}
	switch {
	case r.takesOverAddress(request) || r.refusals.hasAddress(request.Address):
		r.config.Goroutines.Go(func() { finish(r.admitContestedRegistration(request)) })
	case needsRecord:
		r.config.Goroutines.Go(func() { finish(r.admitRegistration(request, false)) })
	default:
		finish(r.admitRegistration(request, false))
	}
}

// announceCellList stops all members from serving, as an announcement of another cell does. A volume that has been down
// since before 'zalstore cell add' could otherwise vouch for the metadata (R33).
func (r *Registry) announceCellList() {
	predecessorIDs := r.config.Node.GetPredecessorIDs()
	if len(predecessorIDs) == 0 {
		return
	}
	record := &protocol.CellRecord{ClusterId: predecessorIDs[0]}
	for _, member := range r.config.Node.GetStatus().Members {
		r.config.Goroutines.Go(func() {
			ctx, cancel := context.WithTimeout(context.Background(), quorum.SyncTimeout)
			defer cancel()
			// The volume repeats its registration at each start.
			_, _ = protocol.MethodAnnounceCell.Call(ctx, r.config.Client.GetPeer(member.Address), record)
		})
	}
}

func (r *Registry) acceptRegistration(request *protocol.RegisterVolume, callback Callback) {
	r.refusals.remove(request.Address)
	if !request.IsMoving {
		r.logRegistration(request, callback)
		return
	}
	r.config.Goroutines.Go(func() {
		if err := r.prepareMove(request); err != nil {
			callback(nil, protocol.WithCode(protocol.Code_UNAVAILABLE, err))
			return
		}
		r.logRegistration(request, callback)
	})
}

// prepareMove returns nil once a volume from another cluster may register in this term: no transaction ID on its disk
// can be issued again, and it is no longer a witness of that cluster. Both calls have their own timeouts.
func (r *Registry) prepareMove(request *protocol.RegisterVolume) error {
	if lastTerm, _ := protocol.SplitTransactionID(request.LastTransactionId); lastTerm >= r.config.Proposer.GetTerm() {
		return errors.Join(fmt.Errorf("the volume has replicas of term %d, so a later term must begin", lastTerm),
			r.config.Node.RaiseTerm(context.Background(), lastTerm+1))
	}
	return r.config.Node.ClaimWitness(context.Background(), request.Address)
}

func (r *Registry) logRegistration(request *protocol.RegisterVolume, callback Callback) {
	command := &protocol.Command{Operation: &protocol.Command_RegisterVolume{RegisterVolume: request}}
	r.config.Proposer.Submit(command, func(outcome *protocol.Outcome, err error) {
		response := &protocol.RegisterResponse{ClusterId: r.config.ClusterID, Volume: outcome.GetVolume()}
		callback(response, proposer.RequireSuccess(outcome, err))
	})
}

// StartForkCheck reads the record of a volume that has a later epoch than logged, if the log may have forked. That
// volume registers after each reply, but with the real leader if that has the higher term.
func (r *Registry) StartForkCheck(heartbeat *protocol.Heartbeat, logged *protocol.Volume) {
	address := heartbeat.Address
	if heartbeat.Epoch <= logged.GetEpoch() || address == "" || !r.config.Node.MayHaveForked() ||
		r.isCheckingFork.Swap(true) {
		return
	}
	r.config.Goroutines.Go(func() {
		defer r.isCheckingFork.Store(false)
		_ = r.config.Node.CheckVolumeRecord(context.Background(), address) // A fork leaves Raft, and logs the reason.
	})
}
