// Package admin implements the methods through which an operator inspects and changes the cluster.
package admin

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"github.com/zalvora/zalstore/internal/consensus"
	"github.com/zalvora/zalstore/internal/coordinator/liveness"
	"github.com/zalvora/zalstore/internal/coordinator/notifications"
	"github.com/zalvora/zalstore/internal/coordinator/proposer"
	"github.com/zalvora/zalstore/internal/coordinator/repair"
	"github.com/zalvora/zalstore/internal/coordinator/statecheck"
	"github.com/zalvora/zalstore/internal/coordinator/txn"
	"github.com/zalvora/zalstore/internal/metadata"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
)

// Service serves the administrative methods during one leader term.
type Service struct {
	Node          *consensus.Node
	Store         *metadata.Store
	StateChecker  *statecheck.Checker
	Liveness      *liveness.Tracker
	Proposer      *proposer.Proposer
	Repair        *repair.Manager
	Counter       *repair.Counter
	Transactions  *txn.Manager
	Notifications *notifications.Service
	Client        *rpc.Client
	// ListRefusedRegistrations returns ClusterStatus.RefusedRegistrations.
	ListRefusedRegistrations func() []string
	// ListUncheckedVolumes returns the names of the volumes whose marks the leader has yet to check.
	ListUncheckedVolumes func() []string
	// GetSlowReason returns the symptom of a slow coordinator, or "".
	GetSlowReason func(address string) string
	// DescribeBrokenLinks returns CoordinatorStatus.BrokenLinks.
	DescribeBrokenLinks func(address string) string
	// CollectVoterViews is that of repair.Config.
	CollectVoterViews func(context.Context) (views []*liveness.VoterView, voterCount int)
	// CheckIsRaisedForPuts returns the error that puts get while the cluster's version is too low or it has no root key.
	CheckIsRaisedForPuts func() error
	// CheckCoordinatorSpace returns the error that puts get while the coordinators are full.
	CheckCoordinatorSpace func() error
	// WaitForLease is lease.Lease.WaitForOperator, for a method that needs the lease only in some cases.
	// ChangeSetting logs a command, and returns once every cell has its result (R32).
	ChangeSetting   func(context.Context, *protocol.Command) error
	WaitForLease    func(context.Context) error
	GetStripeStatus func() *protocol.StripeStatus
	DeletionGrace   time.Duration

	missingRootKey atomic.Pointer[missingRootKey]
	gateways       gatewayDirectory
}

// SetRepairRate serves protocol.MethodSetRepairRate.
func (s *Service) SetRepairRate(ctx context.Context, request *protocol.SetRepairRateRequest) (*protocol.Empty, error) {
	if rate := request.VolumeBytesPerSecond; rate != 0 && rate < repair.MinVolumeBytesPerSecond {
		return nil, protocol.Errorf(protocol.Code_INVALID_ARGUMENT,
			"repair rate is %d bytes per second, expected at least %d", rate, repair.MinVolumeBytesPerSecond)
	}
	return &protocol.Empty{}, s.Repair.UpdateSettings(ctx, func(settings *protocol.RepairSettings) {
		settings.VolumeBytesPerSecond = request.VolumeBytesPerSecond
	})
}

// AddCoordinator serves protocol.MethodAddCoordinator.
func (s *Service) AddCoordinator(ctx context.Context, request *protocol.CoordinatorRequest) (*protocol.Empty, error) {
	return addMember(ctx, request.Address, s.Node.AddMember)
}

// AddNonVoting serves protocol.MethodAddNonVoting.
func (s *Service) AddNonVoting(ctx context.Context, request *protocol.CoordinatorRequest) (*protocol.Empty, error) {
	return addMember(ctx, request.Address, s.Node.AddNonVotingMember)
}

func addMember(ctx context.Context, address string, add func(context.Context, string) error) (*protocol.Empty, error) {
	if _, _, err := net.SplitHostPort(address); err != nil {
		return nil, protocol.Errorf(protocol.Code_INVALID_ARGUMENT, "coordinator address must be host:port: %v", err)
	}
	return &protocol.Empty{}, add(ctx, address)
}

// RemoveCoordinator serves protocol.MethodRemoveCoordinator.
func (s *Service) RemoveCoordinator(
	ctx context.Context, request *protocol.CoordinatorRequest,
) (*protocol.Empty, error) {
	if err := s.StateChecker.CheckRemoval(ctx, request.Address); err != nil {
		return nil, err
	}
	return &protocol.Empty{}, s.Node.RemoveMember(ctx, request.Address)
}

// TransferLeadership serves protocol.MethodTransferLeadership.
func (s *Service) TransferLeadership(
	ctx context.Context, request *protocol.CoordinatorRequest,
) (*protocol.Empty, error) {
	return &protocol.Empty{}, s.Node.TransferLeadership(ctx, request.Address)
}
