package protocol

import "time"

// This file holds the timeouts that depend on a timeout of another package or node. TestTimeoutOrder states each
// dependency with its reason. A duration that only one package needs stays in that package.

// Limits that docs/guarantees.md promises.
const (
	// RefusalDeadline is the time within which a cluster without a coordinator majority refuses a request.
	RefusalDeadline = 5 * time.Second
	// ReclamationDeadline is the time within which the staged bytes of a failed put are freed.
	ReclamationDeadline = 5 * time.Minute
	// ErasureDeadline is the time after the deletion grace within which a deleted object has left a reachable volume.
	ErasureDeadline = time.Hour
	// ScrubPeriod is the time within which a volume verifies all of its replicas.
	ScrubPeriod = 7 * 24 * time.Hour
)

// Timeouts of Raft. Each is a multiple of RaftTickInterval.
const (
	RaftTickInterval      = 25 * time.Millisecond
	RaftHeartbeatInterval = 50 * time.Millisecond
	// After LeaderSilenceTimeout without a message from the leader, a follower refuses reads and grants votes.
	LeaderSilenceTimeout = 400 * time.Millisecond
	// ElectionTimeout is the silence of the leader after which the first follower campaigns.
	ElectionTimeout = 500 * time.Millisecond
	// CheckQuorumTimeout is the election timeout of etcd/raft. A leader steps down within twice this time of losing
	// its majority, and abandons a leadership transfer after it.
	CheckQuorumTimeout = time.Second
	// OverdueEntryTimeout is the age at which an uncommitted entry makes the reads that it can change fail (R5).
	OverdueEntryTimeout = 5 * time.Second
	// LeadershipTransferTimeout bounds the wait for a leadership transfer.
	LeadershipTransferTimeout = 2 * time.Second
)

// Timeouts of calls to the coordinators.
const (
	// UnavailableTimeout is how long a call is retried.
	UnavailableTimeout = 3500 * time.Millisecond
	// PendingCallTimeout extends a call past the last time that a leader was heard.
	PendingCallTimeout = 2500 * time.Millisecond
	// FailoverBacklogDuration drains a backlog of 1.5 s with a tenth of spare capacity (R24).
	FailoverBacklogDuration = 15 * time.Second
	// AccessKeyRefreshTimeout bounds one download of the access keys. A request waits for at most two.
	AccessKeyRefreshTimeout = 2 * time.Second
)

// Timeouts of two-phase commit.
const (
	// KeepaliveInterval is the time between two keepalives for an in-doubt transaction.
	KeepaliveInterval = 250 * time.Millisecond
	// KeepaliveTimeout is the time after its last keepalive at which the leader decides a transaction by itself.
	KeepaliveTimeout = time.Second
	// VotePollTimeout bounds the leader's wait for a volume's votes. A later vote counts as missing.
	VotePollTimeout = 500 * time.Millisecond
	// SlowVoteMargin is the least time that a client waits for a stage call after another volume has voted.
	SlowVoteMargin = 100 * time.Millisecond
	// SlowDomainVoteMargin replaces it for a volume whose failure domain the write would lose (R21).
	SlowDomainVoteMargin = time.Second
	// ResolveInterval is the time between two attempts of a volume to resolve its staged replicas.
	ResolveInterval = 2 * time.Second
	// StagedReplicaDeadline is the promised time within which a staged replica is published or freed.
	StagedReplicaDeadline = 5 * time.Minute
	// CopyTimeout bounds the time in which a destination must read, stage and vote on one batch of copies.
	// MethodExtendCopies restarts it.
	CopyTimeout = 15 * time.Second
	// CopyStepTimeout bounds the destination's wait for memory, and the silence of each source. It is also the interval
	// of MethodExtendCopies.
	CopyStepTimeout = 5 * time.Second
)

// Timeouts of the health of volumes.
const (
	// HeartbeatInterval is the time between two heartbeats of a volume. A follower gets at least every second one.
	HeartbeatInterval = 500 * time.Millisecond
	// HeartbeatTimeout is the silence after which a volume is down.
	HeartbeatTimeout = 2 * time.Second
	// HungDiskTimeout is the time without a completed disk operation after which a volume is down.
	HungDiskTimeout = 30 * time.Second
	// WitnessDownTimeout is how long a witness may be down before it is replaced (R17).
	WitnessDownTimeout = 30 * time.Second
	// DefaultVolumeLostTimeout is how long a volume may be down before its replicas are copied elsewhere.
	DefaultVolumeLostTimeout = 5 * time.Minute
)

// Timeouts of requests. A transfer adds its time at MinTransferBytesPerSecond to each.
const (
	// BaseRequestTimeout is the time after which a mutation can no longer apply (R5).
	BaseRequestTimeout = 15 * time.Second
	// BaseReadTimeout bounds the read of one chunk.
	BaseReadTimeout           = 10 * time.Second
	MinTransferBytesPerSecond = 64 << 10
)

// Durations in log time.
const (
	// LeaseDuration is how long a large put or an unfinished part survives without renewal.
	LeaseDuration        = 60 * time.Second
	LeaseRenewalInterval = 10 * time.Second
	// MaxLeaseAge is the age of a lease above which it is renewed before the mutation that ends it.
	MaxLeaseAge = 30 * time.Second
	// MultipartIdleTimeout is how long a multipart upload survives without activity.
	MultipartIdleTimeout = 24 * time.Hour
	// IdempotencyRetention is how long the outcome of a request with an idempotency token is kept.
	IdempotencyRetention = 15 * time.Minute
	// OutcomeHoldDuration is how long a slow write can still find an outcome that has expired since it began.
	OutcomeHoldDuration = 30 * time.Minute
	// MaxMaintenanceDuration bounds the time for which one command exempts a volume from repair.
	MaxMaintenanceDuration = 7 * 24 * time.Hour
	// DefaultDeletionGrace is how long the replicas of a deleted or overwritten version stay readable.
	DefaultDeletionGrace = 10 * time.Minute
)

// Timeouts of a graceful stop.
const (
	// GatewayShutdownTimeout is the time that a gateway gives the requests in progress.
	GatewayShutdownTimeout = time.Minute
	// CoordinatorDrainTimeout bounds the wait for the reads that are in progress when a coordinator stops.
	CoordinatorDrainTimeout = time.Second
	// VolumeDrainDuration is how long a stopping volume serves the transactions that the leader has already placed on it.
	VolumeDrainDuration = 300 * time.Millisecond
)

// GatewayReportInterval is the period of a gateway's reports to the leader.
const GatewayReportInterval = 2 * time.Second
