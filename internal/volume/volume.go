package volume

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/base/manifest"
	"github.com/zalvora/zalstore/internal/chunkstore"
	"github.com/zalvora/zalstore/internal/consensus/witness"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
	"github.com/zalvora/zalstore/internal/rpc"
)

// StoreDirectoryName is the subdirectory of the data directory that holds the chunk store.
const StoreDirectoryName = "chunks"

// volume is the state of one running volume.
type volume struct {
	config    Config
	logger    *slog.Logger
	metrics   metrics
	rpcClient *rpc.Client
	router    *routing.Router
	processID uint64
	// location is nil on a system without a mount table.
	location *protocol.DirectoryLocation

	probe *disk.Probe
	// linkedContext ends, through markUnlinked, once a file is known to be unlinked.
	linkedContext context.Context
	markUnlinked  context.CancelFunc
	scrubStart    atomic.Pointer[scrubStart]

	// store is nil until recovery has finished. A status with an epoch implies that it is set.
	store          atomic.Pointer[chunkstore.Store]
	status         atomic.Pointer[status]
	readinessMutex sync.Mutex
	isStopping     atomic.Bool
	// lastRetainedID is the content of the retention file.
	lastRetainedID    atomic.Uint64
	hasRetentionFile  atomic.Bool
	isEndingRetention atomic.Bool
	fence             fence
	isSweepDue        atomic.Bool
	// formatLock guards the directory version and the changes of rootKeyHash, which is the content of rootKeyFile.
	formatLock  *semaphore.Weighted
	rootKeyHash atomic.Uint64
	// isSharedSecretRetired is set for ever once the directory is raised.
	isSharedSecretRetired atomic.Bool
	// sweepLock guards the sweep file.
	sweepLock *semaphore.Weighted
	// deletionsLock guards deletions and their file.
	deletionsLock *semaphore.Weighted
	deletions     deletionProgress
	// discards and scrubbedReplicas are work for the resolver.
	discards         chan []protocol.TransactionID
	scrubbedReplicas chan []*protocol.OwnedReplica

	// isClusterRaised means that a coordinator has named a cluster version above 0.
	isClusterRaised atomic.Bool
	history         atomic.Pointer[knownHistory]
	markChanges     async.Signal
	// markLock guards durableMark and its file.
	markLock    *semaphore.Weighted
	durableMark storedMark
	// membershipLock guards the changes of membership, which is the content of its file or nil.
	membershipLock *semaphore.Weighted
	membership     atomic.Pointer[protocol.Membership]
	// hasReceivedMembership means that a leader has sent the membership to this process.
	hasReceivedMembership atomic.Bool

	// registrationFailureTime is when maintainRegistration last logged a failure.
	registrationFailureTime time.Time
	// leaderHeardTime is when a coordinator last named a leader.
	leaderHeardTime    atomic.Pointer[time.Time]
	heartbeatRequests  async.Signal
	heartbeatSequence  atomic.Uint64
	lastKnownTerm      atomic.Uint64
	heartbeatExchanges chan heartbeatExchange
	readJobs           chan func()
	copyBytes          *semaphore.Weighted
	// copyTimeouts maps the transaction ID of each copy that is reading its sources to the *time.Timer that ends it.
	copyTimeouts sync.Map
	slowSources  slowSources
	readWindows  readWindows
	// stagedAge is updated by runResolver.
	stagedAge            stagedAgeMonitor
	confirmationFailures failureStreak
}

// Run serves the volume until ctx is done, its disk fails or the cluster refuses it.
func Run(ctx context.Context, config Config) error {
	config.applyDefaults()
	if err := config.validate(); err != nil {
		return err
	}
	listener, err := config.Network.Listen(config.ListenAddress)
	if err != nil {
		return err
	}
	defer listener.Close()
	lock, err := disk.LockDataDirectory(config.FS, config.DataDirectory, string(manifest.RoleVolume))
	if err != nil {
		return err
	}
	defer lock.Close()
	probe, err := disk.NewProbe(config.FS, config.DataDirectory)
	if err != nil {
		return err
	}
	if config.FS, err = disk.GuardDirectory(config.FS, config.DataDirectory); err != nil {
		return err
	}
	config.reserve = disk.NewReserve(config.FS, config.FS.PathJoin(config.DataDirectory, StoreDirectoryName))
	defer config.reserve.Close()
	config.FS = config.reserve.WrapFS(config.FS)
	stored, err := loadStoredState(config.FS, config.DataDirectory)
	if errors.Is(err, errLostIdentity) {
		if recoveryErr := recoverIdentityAsWitness(ctx, config, listener); recoveryErr != nil {
			return fmt.Errorf("%w; it was not recovered: %w", err, recoveryErr)
		}
		if listener, err = config.Network.Listen(config.ListenAddress); err != nil {
			return err
		}
		defer listener.Close()
		stored, err = loadStoredState(config.FS, config.DataDirectory)
	}
	if err != nil {
		return err
	}
	register, err := witness.Open(config.FS, config.DataDirectory)
	if err != nil {
		return err
	}
	v := newVolume(config, stored, probe)
	return v.eraseIfRemoved(errors.Join(v.runServices(ctx, listener, register), v.close()))
}

func (v *volume) runServices(ctx context.Context, listener net.Listener, register *witness.Witness) error {
	register.CheckEnrollment, register.RequiresNonce, v.fence.register = v.checkEnrollment, v.requiresNonce, register
	register.GetVolumeID = func() protocol.VolumeID { return v.status.Load().VolumeID }
	server := rpc.NewServer(v.logger)
	server.SetIdentity(v.config.AdvertiseAddress, nil)
	server.RetireSharedSecretWhen(v.isSharedSecretRetired.Load)
	register.Serve(server)
	v.addHandlers(server)

	// The services outlive ctx by protocol.VolumeDrainDuration.
	// The witness and the heartbeats do not wait for recovery (R16, R17).
	serviceContext, stopServices := context.WithCancel(context.WithoutCancel(ctx))
	defer stopServices()
	services, serviceContext := errgroup.WithContext(serviceContext)
	services.Go(func() error { return v.runWhileLinked(serviceContext, register.Run) })
	services.Go(func() error { return v.runWhileLinked(serviceContext, v.runProbe) })
	services.Go(func() error { return v.runStore(serviceContext) })
	startService(serviceContext, services, func(ctx context.Context) { server.Serve(ctx, listener) })
	startService(serviceContext, services, v.sendHeartbeats)
	select {
	case <-ctx.Done():
		v.drainWrites(serviceContext)
	case <-serviceContext.Done():
	}
	stopServices()
	return services.Wait()
}

func newVolume(config Config, stored storedState, probe *disk.Probe) *volume {
	v := &volume{
		config:             config,
		logger:             config.Logger,
		processID:          rand.Uint64() | 1,
		location:           locateDirectory(config),
		probe:              probe,
		rpcClient:          rpc.NewClient(config.Network),
		formatLock:         semaphore.NewWeighted(1),
		sweepLock:          semaphore.NewWeighted(1),
		deletionsLock:      semaphore.NewWeighted(1),
		deletions:          stored.deletions,
		heartbeatRequests:  async.NewSignal(),
		discards:           make(chan []protocol.TransactionID, maxQueuedDiscards),
		scrubbedReplicas:   make(chan []*protocol.OwnedReplica),
		markChanges:        async.NewSignal(),
		markLock:           semaphore.NewWeighted(1),
		durableMark:        stored.mark,
		membershipLock:     semaphore.NewWeighted(1),
		heartbeatExchanges: make(chan heartbeatExchange, maxQueuedHeartbeatReplies),
		readJobs:           make(chan func(), maxQueuedReads),
		copyBytes:          semaphore.NewWeighted(maxCopyBytes),
	}
	v.linkedContext, v.markUnlinked = context.WithCancel(context.Background())
	v.isSharedSecretRetired.Store(stored.isRaised || stored.rootKeyHash != 0)
	v.rpcClient.RetireSharedSecretWhen(v.isSharedSecretRetired.Load)
	v.router = routing.New(v.rpcClient, config.Coordinators)
	v.status.Store(&status{identity: stored.identity.withMove(config.MoveToClusterID)})
	v.history.Store(newKnownHistory(stored, v.status.Load().ClusterID))
	v.loadMembership()
	v.rootKeyHash.Store(uint64(stored.rootKeyHash))
	v.lastRetainedID.Store(uint64(stored.lastRetainedID))
	v.hasRetentionFile.Store(stored.hasRetentionFile)
	v.leaderHeardTime.Store(&time.Time{})
	v.metrics = newMetrics(config.Registerer, v.getUsage)
	v.registerDiskMetrics()
	return v
}

func (v *volume) addHandlers(server *rpc.Server) {
	protocol.MethodStage.HandleInline(server, v.handleStage)
	protocol.MethodRead.HandleInline(server, v.handleRead)
	protocol.MethodApplyDecisions.HandleInline(server, v.handleApplyDecisions)
	protocol.MethodSyncMark.Handle(server, v.handleSyncMark)
	protocol.MethodPollVotes.Handle(server, v.handlePollVotes)
	protocol.MethodDeleteReplicas.Handle(server, v.handleDeleteReplicas)
	protocol.MethodCopy.Handle(server, v.handleCopy)
	protocol.MethodExtendCopies.Handle(server, v.handleExtendCopies)
	protocol.MethodCheckReplicas.Handle(server, v.handleCheckReplicas)
	protocol.MethodListReplicas.Handle(server, v.handleListReplicas)
	protocol.MethodReadOwners.Handle(server, v.handleReadOwners)
	protocol.MethodEndRetention.Handle(server, v.handleEndRetention)
	protocol.MethodRecordMembership.Handle(server, v.handleRecordMembership)
	protocol.MethodGetMembership.Handle(server, v.handleGetMembership)
}

// runStore recovers the chunk store, and then runs it and the services that need it.
func (v *volume) runStore(ctx context.Context) error {
	startTime := time.Now()
	store, err := chunkstore.Open(ctx, chunkstore.Options{
		FS: v.config.FS, Directory: v.config.FS.PathJoin(v.config.DataDirectory, StoreDirectoryName),
		CapacityBytes: v.config.CapacityBytes, SegmentBytes: v.config.SegmentBytes,
		WriteCacheBytes: v.config.WriteCacheBytes, ReadCacheBytes: v.config.ReadCacheBytes, Reserve: v.config.reserve,
		Logger: v.logger, Registerer: v.config.Registerer,
	})
	if errors.Is(err, context.Canceled) {
		return nil
	} else if err != nil {
		return err
	}
	v.store.Store(store)
	recoveredUsage := store.GetUsage()
	v.logger.Info("chunk store opened", "replica_count", recoveredUsage.ReplicaCount, "duration", time.Since(startTime))

	services, ctx := errgroup.WithContext(ctx)
	services.Go(func() error { return v.runWhileLinked(ctx, store.Run) })
	services.Go(func() error { return v.tolerateUnlinkedFiles(v.maintainRegistration(ctx)) })
	startService(ctx, services, v.runResolver)
	startService(ctx, services, v.refreshSources)
	startService(ctx, services, v.runMarkWriter)
	startService(ctx, services, func(ctx context.Context) { v.runScrubber(ctx, recoveredUsage) })
	startService(ctx, services, v.runDamageChecks)
	for range readWorkerCount {
		startService(ctx, services, v.runReadWorker)
	}
	return services.Wait()
}

// drainWrites takes the volume out of placement, so that stopping it fails no write.
func (v *volume) drainWrites(ctx context.Context) {
	v.isStopping.Store(true)
	v.announceStatus()
	if v.status.Load().access == accessVote {
		async.Sleep(ctx, protocol.VolumeDrainDuration)
	}
}

func (v *volume) close() error {
	v.config.SetReadiness(errStopping)
	v.router.Close()
	v.rpcClient.Close()
	if store := v.store.Load(); store != nil {
		return store.Close()
	}
	return nil
}

func (v *volume) getUsage() chunkstore.Usage {
	if store := v.store.Load(); store != nil {
		return store.GetUsage()
	}
	return chunkstore.Usage{}
}

// startService runs a service that cannot fail.
func startService(ctx context.Context, services *errgroup.Group, run func(context.Context)) {
	services.Go(func() error {
		run(ctx)
		return nil
	})
}
