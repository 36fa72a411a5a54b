package coordinator

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/zalvora/zalstore/internal/consensus"
	"github.com/zalvora/zalstore/internal/coordinator/admin"
	"github.com/zalvora/zalstore/internal/coordinator/expiry"
	"github.com/zalvora/zalstore/internal/coordinator/handover"
	"github.com/zalvora/zalstore/internal/coordinator/lease"
	"github.com/zalvora/zalstore/internal/coordinator/links"
	"github.com/zalvora/zalstore/internal/coordinator/liveness"
	"github.com/zalvora/zalstore/internal/coordinator/peercells"
	"github.com/zalvora/zalstore/internal/coordinator/proposer"
	"github.com/zalvora/zalstore/internal/coordinator/registry"
	"github.com/zalvora/zalstore/internal/coordinator/repair"
	"github.com/zalvora/zalstore/internal/coordinator/rollback"
	"github.com/zalvora/zalstore/internal/coordinator/settings"
	"github.com/zalvora/zalstore/internal/coordinator/transition"
	"github.com/zalvora/zalstore/internal/coordinator/txn"
	"github.com/zalvora/zalstore/internal/metadata"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
)

// leadership is all that a coordinator holds for one term as the leader. It is discarded when the term ends, so no
// timer or queue acts in a later one.
type leadership struct {
	// These belong to the coordinator, and outlive the term.
	config               *Config
	client               *rpc.Client
	store                *metadata.Store
	node                 *consensus.Node
	liveness             *liveness.Tracker
	marks                *rollback.Checker
	lease                *lease.Lease
	cellLease            *lease.CellLease
	linkMonitor          *links.Monitor
	expiryMetrics        *expiry.Metrics
	goroutines           *sync.WaitGroup
	completionCheckCount *atomic.Int64

	clusterID        protocol.ClusterID
	proposer         *proposer.Proposer
	transactions     *txn.Manager
	repair           *repair.Manager
	transitions      *transition.Manager
	markIssuer       *rollback.Issuer
	links            *links.Supervisor
	registry         *registry.Registry
	admin            *admin.Service
	peers            *peercells.Peers
	settings         *settings.Service
	moves            *handover.Manager
	mutationDuration prometheus.Observer
	cancel           context.CancelFunc

	liveRounds liveRounds
	voteSigner protocol.VoteSigner
	// fullDisksError is nil unless commits need a voter whose disk is full.
	fullDisksError atomic.Pointer[error]
}

// changeLeadership is serialized with applyEffects, so the transaction manager misses no decision.
func (c *coordinator) changeLeadership(term uint64, isLeader bool) {
	if !isLeader {
		c.endLeadership()
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	leader := c.newLeadership(ctx, term, cancel)
	c.leadership.Store(leader)
	c.lastLeaderTerm.Store(term)
	for _, runTask := range []func(context.Context){
		leader.transactions.Run, leader.repair.Run, leader.registry.MaintainWitnesses,
		leader.markIssuer.LogTermID, leader.markIssuer.LimitSilentVolumes, leader.markIssuer.EnrollFencedVolumes,
		leader.markIssuer.ProbeFailingVolumes,
		leader.links.Run, leader.runExpiry, leader.runLifecycleRules, leader.watchFullVoters, leader.runByteCounts,
		leader.peers.Run, leader.peers.RunAnnouncements, leader.moves.Run, leader.settings.Run,
	} {
		c.goroutines.Go(func() { runTask(ctx) })
	}
}

func (c *coordinator) endLeadership() {
	if leader := c.leadership.Swap(nil); leader != nil {
		leader.cancel()
	}
}

func (c *coordinator) getMarkIssuer() *rollback.Issuer {
	if leader := c.leadership.Load(); leader != nil {
		return leader.markIssuer
	}
	return nil
}

func (c *coordinator) getLinkSupervisor() *links.Supervisor {
	if leader := c.leadership.Load(); leader != nil {
		return leader.links
	}
	return nil
}

func (c *coordinator) newLeadership(ctx context.Context, term uint64, cancel context.CancelFunc) *leadership {
	leader := &leadership{
		config: &c.config, client: c.client, store: c.store, node: c.node, liveness: c.liveness, marks: c.marks,
		lease: c.lease, linkMonitor: c.linkMonitor, expiryMetrics: c.expiryMetrics, goroutines: &c.goroutines,
		cellLease: c.cellLease, completionCheckCount: &c.completionCheckCount,

		clusterID:        c.node.GetStatus().ClusterID,
		proposer:         proposer.New(c.node, term),
		peers:            peercells.New(c.client, c.store.GetCellState),
		mutationDuration: c.durations.WithLabelValues(operationMutation),
		cancel:           cancel,
	}
	logger := c.config.Logger.With("term", term)
	leader.markIssuer = rollback.NewIssuer(rollback.IssuerConfig{
		ClusterID:  leader.clusterID,
		Checker:    c.marks,
		Node:       c.node,
		Store:      c.store,
		Liveness:   c.liveness,
		Proposer:   leader.proposer,
		Client:     c.client,
		Goroutines: &c.goroutines,
		Logger:     c.config.Logger,
	})
	leader.transactions = txn.NewManager(txn.Config{
		ClusterID:           leader.clusterID,
		Proposer:            leader.proposer,
		HasRecentHeartbeats: c.liveness.HasRecentHeartbeats,
		GetVolumes:          c.liveness.GetSnapshot,
		GetMark:             leader.markIssuer.IssueMark,
		Client:              c.client,
		Logger:              logger,
		PutDuration:         c.durations.WithLabelValues(operationPut),
		SequenceOffset:      protocol.GenerateSequenceOffset(),
	}, c.store.ListInDoubt())
	leader.links = links.NewSupervisor(links.SupervisorConfig{
		ClusterID:     leader.clusterID,
		Address:       c.config.AdvertiseAddress,
		Monitor:       c.linkMonitor,
		Node:          c.node,
		Store:         c.store,
		Liveness:      c.liveness,
		Client:        c.client,
		RepairCounter: c.repairCounter,
		// The repair manager needs the supervisor, and is created after it.
		RecordUnreachableVolumes: func(volumes *liveness.Snapshot, ids []protocol.VolumeID) {
			leader.repair.RecordUnreachableVolumes(volumes, ids)
		},
		NeedsNewTerm: leader.transactions.NeedsNewTerm,
		Logger:       c.config.Logger,
	})
	leader.repair = repair.NewManager(repair.Config{
		ClusterID:         leader.clusterID,
		Store:             c.store,
		Liveness:          c.liveness,
		Counter:           c.repairCounter,
		Proposer:          leader.proposer,
		Transactions:      leader.transactions,
		Client:            c.client,
		DeletionGrace:     c.config.DeletionGrace,
		VolumeLostTimeout: c.config.VolumeLostTimeout,
		CollectVoterViews: leader.links.CollectVoterViews,
		Logger:            logger,
	})
	leader.transitions = leader.newTransitionManager(c.repairCounter, logger)
	leader.registry = registry.New(registry.Config{
		ClusterID:      leader.clusterID,
		Address:        c.config.AdvertiseAddress,
		Node:           c.node,
		Store:          c.store,
		Liveness:       c.liveness,
		Proposer:       leader.proposer,
		Client:         c.client,
		PrepareRootKey: leader.prepareRootKey,
		Goroutines:     &c.goroutines,
		Logger:         c.config.Logger,
	})
	leader.settings = leader.newSettingsService(ctx, logger)
	leader.moves = c.newMoveManager(leader, logger)
	leader.admin = &admin.Service{
		Node: c.node, StateChecker: c.stateChecker, Store: c.store, Liveness: c.liveness, Proposer: leader.proposer,
		GetStripeStatus: leader.transitions.GetStatus,
		Repair:          leader.repair, Client: c.client, Transactions: leader.transactions,
		Counter: c.repairCounter, ListRefusedRegistrations: leader.registry.ListRefusals,
		DescribeBrokenLinks: leader.links.DescribeBrokenLinks, CollectVoterViews: leader.links.CollectVoterViews,
		GetSlowReason: leader.links.GetSlowReason, ListUncheckedVolumes: c.marks.ListUncheckedVolumes,
		DeletionGrace: c.config.DeletionGrace, CheckCoordinatorSpace: leader.checkCoordinatorSpace,
		WaitForLease: c.lease.WaitForOperator, CheckIsRaisedForPuts: leader.checkIsRaisedForPuts,
		ChangeSetting: leader.settings.ApplyChange, Notifications: leader.newNotificationService(),
	}
	return leader
}
