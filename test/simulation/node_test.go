package simulation

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/coordinator"
	"github.com/zalvora/zalstore/internal/metadata"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/internal/testutil/rpctest"
)

const (
	dataDirectory     = "/data"
	metadataDirectory = dataDirectory + "/" + coordinator.MetadataDirectoryName
	diskCapacityBytes = 128 << 20
	// exitRestartDelay is the time after which a process that has exited by itself is started again.
	exitRestartDelay = 500 * time.Millisecond
)

// node is the machine of a coordinator or a volume, with a service manager that keeps a process running on it.
type node struct {
	cluster       *cluster
	name, address string
	failureDomain string
	logger        *slog.Logger
	runRole       func(context.Context, *process) error
	// diskFault, if not nil, sees each disk operation of the running process.
	diskFault atomic.Pointer[disktest.Injector]
	// isRetiring allows the cluster to refuse the node as a removed volume.
	isRetiring atomic.Bool
	// mayExit allows a process to exit with an error. Its successor finds the same disk.
	mayExit atomic.Bool
	// A coordinator derives dates and log time from these clocks. Its timers use the bubble's.
	wallClock, monotonicClock offsetClock

	// mutex guards the following fields.
	mutex         sync.Mutex
	disk          diskImage
	capacityBytes int64
	// oldImages holds earlier states of the disk.
	oldImages []diskImage
	// process is nil while the node is down.
	process *process
	// outageCount is the number of faults that keep the node down.
	outageCount int
}

type diskImage struct {
	*disktest.FS
	// hasBitRot allows a process to refuse the disk, which is then replaced with an empty one.
	hasBitRot bool
}

// diskChange returns the disk that the next process finds. The result must be independent of its argument, which a
// killed process uses until its goroutines have ended.
type diskChange func(diskImage) diskImage

func keepPageCache(image diskImage) diskImage {
	return diskImage{FS: image.Clone(), hasBitRot: image.hasBitRot}
}

func losePageCache(random *rand.Rand) diskChange {
	return func(image diskImage) diskImage { return diskImage{FS: image.Crash(random), hasBitRot: image.hasBitRot} }
}

func wipeDisk(diskImage) diskImage {
	return diskImage{FS: disktest.New()}
}

// process is one execution of a node's role.
type process struct {
	fs       *disktest.FS
	host     *rpctest.Host
	logger   *slog.Logger
	registry *prometheus.Registry
	// requestStop begins a graceful stop, and muteLogger hides the rest of a killed process.
	requestStop, muteLogger context.CancelFunc
	exited                  chan struct{}
	isReady                 atomic.Bool
	// hasDiskError allows the process to exit with an error (R11).
	hasDiskError atomic.Bool
	// hadFullDisk allows it to exit with ENOSPC. The node's mutex guards it.
	hadFullDisk bool
	// store is set once a coordinator has applied an entry.
	store atomic.Pointer[metadata.Store]
}

func (n *node) getProcess() *process {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.process
}

// getStore returns nil unless a coordinator is running and has applied an entry.
func (n *node) getStore() *metadata.Store {
	if running := n.getProcess(); running != nil {
		return running.store.Load()
	}
	return nil
}

func (n *node) getDisk() diskImage {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.disk
}

func (n *node) setDiskCapacity(capacityBytes int64) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.capacityBytes = capacityBytes
	n.applyDiskCapacity()
}

// applyDiskCapacity requires the mutex.
func (n *node) applyDiskCapacity() {
	if n.process != nil && n.capacityBytes < diskCapacityBytes {
		n.process.hadFullDisk = true
	}
	n.disk.SetCapacity(n.capacityBytes)
}

// beginOutage kills the running process, if any, and keeps the node down until the matching endOutage.
func (n *node) beginOutage(change diskChange) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.beginOutageLocked(change)
}

func (n *node) beginOutageLocked(change diskChange) {
	if killed := n.process; killed != nil {
		n.logger.Info("process ended")
		killed.muteLogger()
		killed.host.Crash()
		killed.requestStop()
	}
	n.oldImages = append(n.oldImages, keepPageCache(n.disk))
	n.process, n.disk = nil, change(n.disk)
	n.outageCount++
}

func (n *node) endOutage() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.outageCount--; n.outageCount > 0 {
		return
	}
	ctx, requestStop := context.WithCancel(context.Background())
	logContext, muteLogger := context.WithCancel(context.Background())
	started := &process{
		fs: n.disk.FS, host: n.cluster.fabric.NewHost(n.name), logger: n.cluster.newLogger(logContext, n.name),
		registry: prometheus.NewRegistry(), requestStop: requestStop, muteLogger: muteLogger, exited: make(chan struct{}),
	}
	started.fs.SetInjector(func(operation disktest.Operation) error {
		return n.interceptDiskOperation(logContext, started, operation)
	})
	n.process = started
	n.applyDiskCapacity()
	n.logger.Info("process started")
	n.cluster.processes.Go(func() {
		err := n.runRole(ctx, started)
		mustRestart := n.recordExit(started, err, ctx.Err() != nil)
		close(started.exited)
		if mustRestart {
			time.Sleep(exitRestartDelay)
			n.endOutage()
		}
	})
}

// recordExit begins an outage and returns true, unless the process had been killed.
func (n *node) recordExit(exited *process, err error, wasStopRequested bool) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.process != exited {
		return false
	}
	change := keepPageCache
	switch {
	case err == nil && wasStopRequested:
	case err != nil && exited.hasDiskError.Load():
		n.logger.Info("exited after a disk error", "error", err)
	case disk.IsFull(err) && exited.hadFullDisk:
		n.logger.Info("exited on a full disk", "error", err)
	case protocol.GetCode(err) == protocol.Code_VOLUME_NOT_FOUND && n.isRetiring.Load():
	case err != nil && n.mayExit.Load():
		n.logger.Info("exited on a damaged disk", "error", err)
	case err != nil && n.disk.hasBitRot:
		n.logger.Info("refused a corrupt disk", "error", err)
		change = wipeDisk
	default:
		n.cluster.reportViolation("%s exited without a disk fault: %w", n.name, err)
	}
	n.beginOutageLocked(change)
	return true
}

// stopGracefully returns once the running process, if any, has exited. The node then starts another.
func (n *node) stopGracefully() {
	if running := n.getProcess(); running != nil {
		running.requestStop()
		<-running.exited
	}
}

// interceptDiskOperation adds latency, so that a crash can fall between a write and its sync, and applies diskFault.
func (n *node) interceptDiskOperation(ctx context.Context, caller *process, operation disktest.Operation) error {
	if operation.Kind == disktest.Sync && canBlock(operation) {
		async.Sleep(ctx, rand.N(n.cluster.MaxDiskDelay))
	}
	inject := n.diskFault.Load()
	if inject == nil || ctx.Err() != nil {
		return nil
	}
	err := (*inject)(operation)
	if err != nil {
		n.logger.Info("injected a disk error", "kind", operation.Kind, "path", operation.Path)
		caller.hasDiskError.Store(true)
	}
	return err
}
