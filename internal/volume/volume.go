package volume

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/base/manifest"
	"github.com/zalvora/zalstore/internal/base/stripecode"
	"github.com/zalvora/zalstore/internal/chunkstore"
	"github.com/zalvora/zalstore/internal/consensus/witness"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
	"github.com/zalvora/zalstore/internal/volume/cluster"
	"github.com/zalvora/zalstore/internal/volume/statefile"
)

// StoreDirectoryName is the subdirectory of the data directory that holds the chunk store.
const StoreDirectoryName = "chunks"

// volume is the state of one running volume. It serves, verifies and erases replicas, as far as member permits.
type volume struct {
	config    Config
	logger    *slog.Logger
	metrics   metrics
	rpcClient *rpc.Client
	member    *cluster.Member
	// store is nil until recovery has finished. A status with an epoch implies that it is set.
	store atomic.Pointer[chunkstore.Store]

	probe *disk.Probe
	// linkedContext ends, through markUnlinked, once a file is known to be unlinked.
	linkedContext context.Context
	markUnlinked  context.CancelFunc
	scrubStart    atomic.Pointer[scrubStart]

	// scrubbedReplicas is work for the resolver.
	scrubbedReplicas chan []*protocol.OwnedReplica
	// stagedAge is updated by runResolver.
	stagedAge stagedAgeMonitor

	voteSigner protocol.VoteSigner

	readJobs  chan func()
	copyBytes *semaphore.Weighted
	// copyTimeouts maps the transaction ID of each copy that is reading its sources to the *time.Timer that ends it.
	copyTimeouts sync.Map
	slowSources  slowSources
	readWindows  readWindows
	sourceChunks sourceChunks
}

// Run serves the volume until ctx is done, its disk fails or the cluster refuses it.
func Run(ctx context.Context, config Config) error {
	config.applyDefaults()
	if err := cmp.Or(config.validate(), stripecode.CheckGoldenVectors()); err != nil {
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
	stored, err := cluster.LoadStoredState(config.getDirectory(), StoreDirectoryName)
	if errors.Is(err, cluster.ErrLostIdentity) {
		if recoveryErr := recoverIdentityAsWitness(ctx, config, listener); recoveryErr != nil {
			return fmt.Errorf("%w; it was not recovered: %w", err, recoveryErr)
		}
		if listener, err = config.Network.Listen(config.ListenAddress); err != nil {
			return err
		}
		defer listener.Close()
		stored, err = cluster.LoadStoredState(config.getDirectory(), StoreDirectoryName)
	}
	if err != nil {
		return err
	}
	register, err := witness.Open(config.FS, config.DataDirectory)
	if err != nil {
		return err
	}
	v := newVolume(config, stored, register, probe)
	return eraseIfRemoved(config, errors.Join(v.runServices(ctx, listener, register), v.close()))
}

func (v *volume) runServices(ctx context.Context, listener net.Listener, register *witness.Witness) error {
	server := rpc.NewServer(v.logger)
	server.SetIdentity(v.config.AdvertiseAddress, nil)
	v.member.Serve(server)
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
	startService(serviceContext, services, v.member.SendHeartbeats)
	select {
	case <-ctx.Done():
		v.member.DrainWrites(serviceContext)
	case <-serviceContext.Done():
	}
	stopServices()
	return services.Wait()
}

func newVolume(config Config, stored cluster.StoredState, register *witness.Witness, probe *disk.Probe) *volume {
	v := &volume{
		config:           config,
		logger:           config.Logger,
		probe:            probe,
		rpcClient:        rpc.NewClient(config.Network),
		scrubbedReplicas: make(chan []*protocol.OwnedReplica),
		readJobs:         make(chan func(), maxQueuedReads),
		copyBytes:        semaphore.NewWeighted(maxCopyBytes),
	}
	v.linkedContext, v.markUnlinked = context.WithCancel(context.Background())
	v.member = cluster.NewMember(cluster.Config{
		Directory: config.getDirectory(), RPCClient: v.rpcClient, Logger: config.Logger,
		Coordinators: config.Coordinators, AdvertiseAddress: config.AdvertiseAddress, Name: config.Name,
		FailureDomain: config.FailureDomain, Release: config.Release, MoveToClusterID: config.MoveToClusterID,
		LostRootKey: config.LostRootKey, SetReadiness: config.SetReadiness,
	}, stored, register, v)
	v.metrics = newMetrics(config.Registerer, v.GetUsage)
	v.registerDiskMetrics()
	return v
}

// ReadState reads the state files in dataDirectory.
func ReadState(fs disk.FS, dataDirectory string) (cluster.State, error) {
	return cluster.ReadState(statefile.Directory{FS: fs, Path: dataDirectory})
}

// admitRequest returns the store if request is meant for this volume (R7) and the volume has the required access.
func (v *volume) admitRequest(request cluster.AddressedRequest, required cluster.Access) (*chunkstore.Store, error) {
	err := v.member.AdmitRequest(request, required)
	return v.store.Load(), err
}

func (v *volume) addHandlers(server *rpc.Server) {
	protocol.MethodStage.HandleInline(server, v.handleStage)
	protocol.MethodRead.HandleInline(server, v.handleRead)
	protocol.MethodApplyDecisions.HandleInline(server, v.handleApplyDecisions)
	protocol.MethodPollVotes.Handle(server, v.handlePollVotes)
	protocol.MethodDeleteReplicas.Handle(server, v.handleDeleteReplicas)
	protocol.MethodCopy.Handle(server, v.handleCopy)
	protocol.MethodEncodeFragment.HandleWithPayload(server, v.handleEncodeFragment)
	protocol.MethodVerifyStripe.Handle(server, v.handleVerifyStripe)
	protocol.MethodExtendCopies.Handle(server, v.handleExtendCopies)
	protocol.MethodCheckReplicas.Handle(server, v.handleCheckReplicas)
	protocol.MethodListReplicas.Handle(server, v.handleListReplicas)
	protocol.MethodReadOwners.Handle(server, v.handleReadOwners)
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
	services.Go(func() error { return v.tolerateUnlinkedFiles(v.member.MaintainRegistration(ctx, store)) })
	startService(ctx, services, v.runResolver)
	startService(ctx, services, v.refreshSources)
	startService(ctx, services, v.member.RunMarkWriter)
	startService(ctx, services, func(ctx context.Context) { v.runScrubber(ctx, recoveredUsage) })
	startService(ctx, services, v.runDamageChecks)
	for range readWorkerCount {
		startService(ctx, services, v.runReadWorker)
	}
	return services.Wait()
}

func (v *volume) close() error {
	v.member.Close()
	v.rpcClient.Close()
	if store := v.store.Load(); store != nil {
		return store.Close()
	}
	return nil
}

func (v *volume) GetUsage() chunkstore.Usage {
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
