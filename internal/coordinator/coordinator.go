// Package coordinator runs a member of the metadata group: it serves lookups, and the leader's tasks while it leads.
package coordinator

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/base/manifest"
	"github.com/zalvora/zalstore/internal/consensus"
	"github.com/zalvora/zalstore/internal/coordinator/expiry"
	"github.com/zalvora/zalstore/internal/coordinator/lease"
	"github.com/zalvora/zalstore/internal/coordinator/links"
	"github.com/zalvora/zalstore/internal/coordinator/liveness"
	"github.com/zalvora/zalstore/internal/coordinator/peercells"
	"github.com/zalvora/zalstore/internal/coordinator/registry"
	"github.com/zalvora/zalstore/internal/coordinator/repair"
	"github.com/zalvora/zalstore/internal/coordinator/rollback"
	"github.com/zalvora/zalstore/internal/coordinator/statecheck"
	"github.com/zalvora/zalstore/internal/metadata"
	"github.com/zalvora/zalstore/internal/metadata/state"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
)

// Subdirectories of a coordinator's data directory.
const (
	MetadataDirectoryName  = "metadata"
	ConsensusDirectoryName = "raft"
)

const (
	readinessInterval = 250 * time.Millisecond
	drainPollInterval = 20 * time.Millisecond
)

type coordinator struct {
	config        Config
	client        *rpc.Client
	server        *rpc.Server
	store         *metadata.Store
	node          *consensus.Node
	liveness      *liveness.Tracker
	repairCounter *repair.Counter
	expiryMetrics *expiry.Metrics
	stateChecker  *statecheck.Checker
	durations     *prometheus.HistogramVec
	// lookups has its own workers, so that a long listing never delays a get.
	lookups, queries, accessKeyReads *readPool
	oldCallers                       oldCallerTable
	lease                            *lease.Lease
	cellLease                        *lease.CellLease
	linkMonitor                      *links.Monitor
	marks                            *rollback.Checker

	// leadership is nil unless this coordinator leads.
	leadership     atomic.Pointer[leadership]
	lastLeaderTerm atomic.Uint64
	// volumeClusterID is a cluster ID that some volume's heartbeat named, or 0.
	volumeClusterID atomic.Uint64
	announcements   *peercells.Announcements
	// completionCheckCount is the number of completions whose chunk rows are being read.
	completionCheckCount atomic.Int64
	// unreadyReason is nil while the coordinator is ready.
	unreadyReason atomic.Pointer[string]
	relay         atomic.Pointer[relayRoute]
	goroutines    sync.WaitGroup
}

// Run serves until the coordinator fails or ctx is done. In the second case it transfers leadership, finishes the
// requests in progress and returns nil.
func Run(ctx context.Context, config Config) (err error) {
	config = config.withDefaults()
	lock, err := disk.LockDataDirectory(config.FS, config.DataDirectory, string(manifest.RoleCoordinator))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	return runWithReserve(ctx, config, func(ctx context.Context, config Config) error {
		return runWithPinnedFiles(ctx, config, runWithRebuilds)
	})
}

// runComponents is Run for a locked data directory, up to the first damage that it finds there.
func runComponents(ctx context.Context, config Config) (err error) {
	listener, err := config.Network.Listen(config.ListenAddress)
	if err != nil {
		return fmt.Errorf("listen on %s: %w", config.ListenAddress, err)
	}
	defer listener.Close()

	server := rpc.NewServer(config.Logger)
	c := &coordinator{
		config:   config,
		client:   server.NewClient(config.Network),
		server:   server,
		liveness: liveness.NewTracker(config.Logger, config.VolumeLostTimeout),
	}
	defer c.client.Close()
	c.loadAnnouncements()
	c.unreadyReason.Store(new("the coordinator is starting"))
	if err := c.openStore(); err != nil {
		return fmt.Errorf("open metadata: %w", err)
	}
	defer func() { err = errors.Join(c.prepareRebuild(err), c.store.Close()) }()
	// Raft batches by itself, so its messages bypass c.client, whose writes pause under the server's load.
	raftClient := rpc.NewClient(config.Network)
	defer raftClient.Close()
	if err := c.openNode(raftClient); err != nil {
		return fmt.Errorf("open consensus: %w", err)
	}
	server.SetIdentity(config.AdvertiseAddress, func() uint64 { return uint64(c.node.GetClusterID()) })
	c.lookups, c.queries = newReadPool(c.node, lookupPoolLimits), newReadPool(c.node, queryPoolLimits)
	c.accessKeyReads = newReadPool(c.node, accessKeyPoolLimits)
	c.marks = rollback.NewChecker(rollback.Config{
		Address: config.AdvertiseAddress, Node: c.node, Store: c.store, Liveness: c.liveness, Client: c.client,
		GetIssuer: c.getMarkIssuer,
	})
	c.lease = lease.New(lease.Config{
		Address: config.AdvertiseAddress, GetStatus: c.node.GetStatus, GetVolumes: c.liveness.GetSnapshot,
		ListVolumes: c.store.ListVolumes, Client: c.client,
	})
	c.linkMonitor = links.NewMonitor(links.Config{
		Address: config.AdvertiseAddress, Network: config.Network, Node: c.node, Liveness: c.liveness,
		Client: c.client, RaftClient: raftClient, GetSupervisor: c.getLinkSupervisor, Logger: config.Logger,
	})
	c.repairCounter = repair.NewCounter(c.store, c.liveness, config.Logger)
	c.expiryMetrics = expiry.NewMetrics(config.Registerer)
	c.registerCellLease()
	c.registerMetrics()
	c.registerStateCheck()
	c.registerMemberMethods()
	c.registerLeaderMethods()
	c.registerMoveMethods()
	return c.serve(ctx, listener)
}

func (c *coordinator) openStore() (err error) {
	c.store, err = metadata.Open(metadata.Options{
		FS:           c.config.FS,
		Directory:    c.config.FS.PathJoin(c.config.DataDirectory, MetadataDirectoryName),
		CacheBytes:   c.config.CacheBytes,
		Logger:       c.config.Logger,
		Registerer:   c.config.Registerer,
		OnEffects:    c.applyEffects,
		EvidencePath: c.getPath(EvidenceDirectoryName, MetadataDirectoryName),
		IsRepairable: func(err error) bool { return c.findRepairableFile(err) != "" },
	})
	if err != nil {
		return err
	}
	if damage := c.store.GetDamage(); damage != nil {
		c.config.Logger.Error("metadata must be copied from another coordinator", "error", damage)
	}
	c.liveness.SetVolumes(c.store.ListVolumes())
	return nil
}

func (c *coordinator) openNode(raftClient *rpc.Client) (err error) {
	c.node, err = consensus.Open(consensus.Config{
		FS:                 c.config.FS,
		Directory:          c.config.FS.PathJoin(c.config.DataDirectory, ConsensusDirectoryName),
		Address:            c.config.AdvertiseAddress,
		Peers:              c.config.Peers,
		Client:             raftClient,
		Server:             c.server,
		StateMachine:       c.store,
		IsStateDamaged:     c.store.GetDamage() != nil,
		OnLeadership:       c.changeLeadership,
		OnLogRewritten:     c.config.countRestoredFile,
		GetVolumeClusterID: c.getEarlierClusterID,
		GetVolumeAddress: func(id protocol.VolumeID) string {
			return registry.GetAnnouncedAddress(c.store, c.liveness, id)
		},
		IsUnknownDisk: func(witnessID protocol.VolumeID, diskHash uint64) bool {
			return registry.IsUnknownDisk(c.store.ListVolumes(), witnessID, diskHash)
		},
		PrepareClusterVersion: func(version protocol.ClusterVersion) error {
			return disk.RaiseDirectoryVersion(c.config.FS, c.config.DataDirectory,
				string(manifest.RoleCoordinator), uint32(version))
		},
		Versions:          c.config.Versions,
		GetWallTime:       c.config.GetWallTime,
		GetMonotonicTime:  c.config.GetMonotonicTime,
		LogRetentionBytes: c.config.LogRetentionBytes,
		IsDiskFull:        c.config.diskSpace.isFull.Load,
		GetAvailableBytes: c.config.diskSpace.measureAvailableBytes,
		Logger:            c.config.Logger,
		Registerer:        c.config.Registerer,
	})
	return err
}

// applyEffects runs in the second stage of Apply, so its calls are in log order.
func (c *coordinator) applyEffects(effects *state.Effects) {
	if effects.VolumesChanged || effects.IsRestored {
		c.liveness.SetVolumes(c.store.ListVolumes())
	}
	if leader := c.leadership.Load(); leader != nil && len(effects.Decided) > 0 {
		leader.transactions.ApplyDecisions(effects.Decided)
	}
	c.logExpiries(effects.Expired)
	if c.config.InspectStore != nil {
		c.config.InspectStore(c.store)
	}
}

// serve runs all components until one fails, or until the graceful stop that follows the end of ctx is complete.
func (c *coordinator) serve(ctx context.Context, listener net.Listener) error {
	ctx, beginStop := context.WithCancel(ctx)
	componentContext, stopComponents := context.WithCancel(context.WithoutCancel(ctx))
	storage, componentContext := errgroup.WithContext(componentContext)
	storage.Go(func() error { return c.node.Run(componentContext) })
	storage.Go(func() error { return c.store.WaitForFailure(componentContext) })
	c.goroutines.Go(func() { c.server.Serve(componentContext, listener) })
	c.goroutines.Go(func() { c.linkMonitor.Run(componentContext) })
	c.goroutines.Go(func() { c.liveness.Run(componentContext) })
	c.goroutines.Go(func() { c.lease.Run(componentContext) })
	c.goroutines.Go(func() { c.cellLease.Run(componentContext) })
	c.goroutines.Go(func() { c.announcements.Run(componentContext) })
	c.goroutines.Go(func() { c.marks.Run(componentContext) })
	c.goroutines.Go(func() { c.repairCounter.Run(componentContext) })
	c.goroutines.Go(func() { c.stateChecker.Run(componentContext) })
	c.goroutines.Go(func() { c.lookups.run(componentContext) })
	c.goroutines.Go(func() { c.queries.run(componentContext) })
	c.goroutines.Go(func() { c.accessKeyReads.run(componentContext) })
	c.goroutines.Go(func() {
		defer stopComponents()
		async.RunPeriodically(ctx, readinessInterval, func() { c.setReadiness(c.checkReadiness(ctx)) })
		c.setReadiness(errors.New("the coordinator is stopping"))
		c.prepareToStop(componentContext)
	})
	err := storage.Wait()
	beginStop()
	c.endLeadership()
	c.goroutines.Wait()
	return err
}

func (c *coordinator) checkReadiness(ctx context.Context) error {
	if err := c.node.WaitForRead(ctx); err != nil {
		return fmt.Errorf("cannot serve linearizable reads: %w", err)
	}
	return c.marks.CheckReadiness()
}

func (c *coordinator) setReadiness(cause error) {
	if c.config.SetReadiness(cause); cause == nil {
		c.unreadyReason.Store(nil)
	} else {
		c.unreadyReason.Store(new(cause.Error()))
	}
}

// prepareToStop moves this coordinator's work elsewhere. The next leader inherits the in-doubt transactions.
func (c *coordinator) prepareToStop(ctx context.Context) {
	if ctx.Err() == nil {
		c.linkMonitor.TransferLeadership(ctx, "", "coordinator is stopping")
	}
	c.lookups.stopAccepting()
	c.queries.stopAccepting()
	c.accessKeyReads.stopAccepting()
	ctx, cancel := context.WithTimeout(ctx, protocol.CoordinatorDrainTimeout)
	defer cancel()
	// One more interval after the last read lets its reply leave the connection's queue.
	wasIdle := false
	async.RunPeriodically(ctx, drainPollInterval, func() {
		if wasIdle {
			cancel()
		}
		wasIdle = c.lookups.isIdle() && c.queries.isIdle() && c.accessKeyReads.isIdle()
	})
}
