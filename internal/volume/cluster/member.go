// Package cluster is a volume's state as a member of one cluster: its identity and epoch, its heartbeats, its fence,
// and what it records about the coordinators. It reads and erases no replica. Package volume describes the rules.
package cluster

import (
	"context"
	"iter"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/base/chunkcipher"
	"github.com/zalvora/zalstore/internal/chunkstore"
	"github.com/zalvora/zalstore/internal/chunkstore/index"
	"github.com/zalvora/zalstore/internal/consensus/witness"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
	"github.com/zalvora/zalstore/internal/rpc"
	"github.com/zalvora/zalstore/internal/volume/statefile"
)

// Config configures a Member. The fields that volume.Config also has mean the same.
type Config struct {
	Directory statefile.Directory
	RPCClient *rpc.Client
	Logger    *slog.Logger

	Coordinators     []string
	AdvertiseAddress string
	Name             string
	FailureDomain    string
	Release          string
	MoveToClusterID  protocol.ClusterID
	LostRootKey      chunkcipher.RootKeyHash
	SetReadiness     func(cause error)
}

// DiskHealth is what heartbeats and the readiness report about the disk. It works before the store has been recovered.
type DiskHealth interface {
	GetUsage() chunkstore.Usage
	IsDiskStalled(usage chunkstore.Usage) bool
	IsDiskHung() bool
	HasUnlinkedFiles() bool
	GetScrubPassAge() time.Duration
	IsResolutionOverdue() bool
}

// Store is the part of chunkstore.Store that registrations need.
type Store interface {
	GetPosition() chunkstore.Position
	StartEpoch(epoch uint64, registered chunkstore.Position)
	RequestAudit()
	Sync(ctx context.Context) error
	HasUnscannedExtents() bool
	IterateReplicas(firstID protocol.TransactionID) iter.Seq[index.Entry]
}

// Member registers a volume with its cluster, sends its heartbeats, and decides which requests it may serve.
type Member struct {
	// Sweep is carried out by the owner of the store.
	Sweep *SweepRequest

	config    Config
	disk      DiskHealth
	router    *routing.Router
	processID uint64
	// clusterIDAtStart is that of the stored identity, before any move.
	clusterIDAtStart protocol.ClusterID
	// location is nil on a system without a mount table.
	location *protocol.DirectoryLocation

	witness    *witness.Witness
	format     *directoryFormat
	marks      *markTracker
	membership *membershipRecord
	retention  *retention
	deletions  *deletionRecord

	status         atomic.Pointer[Status]
	readinessMutex sync.Mutex
	isStopping     atomic.Bool

	// store and registrationFailureTime, the time of the last logged failure, belong to MaintainRegistration.
	store                   Store
	registrationFailureTime time.Time

	heartbeatRequests  async.Signal
	heartbeatSequence  atomic.Uint64
	heartbeatExchanges chan heartbeatExchange
	// leaderHeardTime is when a coordinator last named a leader.
	leaderHeardTime atomic.Pointer[time.Time]
	lastKnownTerm   atomic.Uint64
	// isClusterRaised means that a coordinator has named a cluster version above 0.
	isClusterRaised      atomic.Bool
	confirmationFailures failureStreak
}

// NewMember returns the member whose directory has the state stored and the witness register. The caller runs register,
// SendHeartbeats, MaintainRegistration and RunMarkWriter, and finally calls Close.
func NewMember(config Config, stored StoredState, register *witness.Witness, health DiskHealth) *Member {
	directory, logger := config.Directory, config.Logger
	initial := &Status{identity: stored.identity.withMove(config.MoveToClusterID)}
	sweep := &SweepRequest{directory: directory, logger: logger, lock: semaphore.NewWeighted(1)}
	m := &Member{
		Sweep: sweep, config: config, disk: health, processID: rand.Uint64() | 1, witness: register,
		location: locateDirectory(directory), clusterIDAtStart: stored.identity.ClusterID,
		format:     newDirectoryFormat(config, stored),
		marks:      newMarkTracker(config, stored, initial.ClusterID),
		membership: loadMembershipRecord(directory),
		deletions: &deletionRecord{
			directory: directory, logger: logger, sweep: sweep, lock: semaphore.NewWeighted(1), progress: stored.deletions,
		},
		heartbeatRequests:  async.NewSignal(),
		heartbeatExchanges: make(chan heartbeatExchange, maxQueuedHeartbeatReplies),
	}
	m.retention = &retention{directory: directory, logger: logger, sweep: sweep, onChange: m.AnnounceStatus}
	m.retention.lastID.Store(uint64(stored.lastRetainedID))
	m.retention.hasFile.Store(stored.hasRetentionFile)
	m.status.Store(initial)
	m.leaderHeardTime.Store(&time.Time{})
	m.router = routing.New(config.RPCClient, config.Coordinators)
	register.CheckEnrollment, register.RequiresNonce = m.checkEnrollment, m.requiresNonce
	register.DescribeVolume = m.describeVolume
	return m
}

// DrainWrites takes the volume out of placement, so that stopping it fails no write.
func (m *Member) DrainWrites(ctx context.Context) {
	m.isStopping.Store(true)
	m.AnnounceStatus()
	if m.status.Load().access == AccessVote {
		async.Sleep(ctx, protocol.VolumeDrainDuration)
	}
}

// Close must follow the end of all services.
func (m *Member) Close() {
	m.config.SetReadiness(errStopping)
	m.router.Close()
	m.marks.file.close()
}

// GetStatus returns the current status, which the caller must not modify.
func (m *Member) GetStatus() *Status {
	return m.status.Load()
}

// RunMarkWriter keeps the mark durable until ctx is done.
func (m *Member) RunMarkWriter(ctx context.Context) {
	m.marks.runWriter(ctx)
}

// ObserveCommits takes the mark of request if that implies the present one (R20).
func (m *Member) ObserveCommits(request *protocol.DecisionsRequest) {
	m.marks.getHistory().observeCommits(request)
}

// RecordDeletions advances the positions in the deletion queues past request, whose removals must be durable.
func (m *Member) RecordDeletions(ctx context.Context, request *protocol.DeleteReplicasRequest) error {
	return m.deletions.advance(ctx, request)
}

// GetLastRetainedID returns the ID up to which no replica may be erased, or 0 (R7).
func (m *Member) GetLastRetainedID() protocol.TransactionID {
	return m.retention.getLastID()
}

// HasStableRetention is false while the retention is ending or has no bound.
func (m *Member) HasStableRetention() bool {
	return !m.retention.isEnding.Load() && m.retention.getLastID() != unboundedRetention
}

// GetRecordedVolumes returns the volumes of the stored membership, which the caller must not modify.
func (m *Member) GetRecordedVolumes() []*protocol.RecordedVolume {
	return m.membership.get().GetVolumes()
}
