package links

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/consensus"
	"github.com/zalvora/zalstore/internal/coordinator/liveness"
	"github.com/zalvora/zalstore/internal/coordinator/repair"
	"github.com/zalvora/zalstore/internal/metadata"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
)

// SupervisorConfig holds the dependencies of a Supervisor.
type SupervisorConfig struct {
	ClusterID protocol.ClusterID
	// Address is the advertised address of this coordinator.
	Address       string
	Monitor       *Monitor
	Node          *consensus.Node
	Store         *metadata.Store
	Liveness      *liveness.Tracker
	Client        *rpc.Client
	RepairCounter *repair.Counter
	// RecordUnreachableVolumes is that of repair.Manager.
	RecordUnreachableVolumes func(*liveness.Snapshot, []protocol.VolumeID)
	// NeedsNewTerm is that of txn.Manager.
	NeedsNewTerm func() bool
	Logger       *slog.Logger
}

// Supervisor judges the links of all nodes during one leader term. It is safe for concurrent use.
type Supervisor struct {
	config SupervisorConfig
	// latencies is that of the Monitor.
	latencies *latencyExchange

	unreachableVolumeCount atomic.Uint64
	// symptoms holds the slow and the partitioned coordinators by address.
	symptoms atomic.Pointer[map[string]string]
	// latencyReports signals each new report of this coordinator.
	latencyReports async.Signal
	partitions     partitionDetector
}

// NewSupervisor returns the Supervisor of a term.
func NewSupervisor(config SupervisorConfig) *Supervisor {
	return &Supervisor{config: config, latencies: &config.Monitor.latencies, latencyReports: async.NewSignal()}
}

// Run returns once ctx, which ends with the term, is done.
func (s *Supervisor) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	tasks.Go(func() { s.runLeadershipChecks(ctx) })
	tasks.Go(func() { s.watchSlowCoordinators(ctx) })
	tasks.Go(func() { s.watchVolumeShortage(ctx) })
	tasks.Go(func() { s.probeVolumes(ctx) })
	tasks.Wait()
}

// RecordClientReport notes the coordinators that a client does not reach.
func (s *Supervisor) RecordClientReport(silentAddresses []string) {
	s.partitions.recordClientReport(silentAddresses)
}

// CountUnreachableVolumes returns the number of live volumes that failed the last probe.
func (s *Supervisor) CountUnreachableVolumes() uint64 {
	return s.unreachableVolumeCount.Load()
}

// CountSlowCoordinators returns the number of coordinators that are slow or partitioned.
func (s *Supervisor) CountSlowCoordinators() uint64 {
	return uint64(len(s.getSymptoms()))
}
