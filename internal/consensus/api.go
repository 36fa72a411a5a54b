package consensus

import (
	"errors"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/zalvora/zalstore/internal/consensus/readindex"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
)

// MaxCommandBytes bounds one proposed command.
const MaxCommandBytes = 8 << 20

var (
	// ErrNotLeader means that the node is not the leader of the given term and that nothing was logged.
	ErrNotLeader = errors.New("coordinator is not the leader")
	// ErrOutcomeUnknown means that a command may still be applied, under another leader.
	ErrOutcomeUnknown = errors.New("leadership ended before the command was applied")
	// ErrOverloaded means that a full queue refused the request.
	ErrOverloaded = errors.New("consensus queue is full")
	// ErrCommandTooLarge means that a command exceeds MaxCommandBytes.
	ErrCommandTooLarge = errors.New("command is too large")
	// ErrUnavailable is wrapped by the error of a read that this member cannot serve now. Another member may.
	ErrUnavailable = readindex.ErrUnavailable
	// ErrChangeRefused is wrapped by the error of a change of members or leader that the group's state does not allow.
	ErrChangeRefused = errors.New("change was refused")
	// ErrInvalidCheckpoint is wrapped by an error of RestoreCheckpoint that left the old state usable.
	ErrInvalidCheckpoint = errors.New("checkpoint is invalid")
)

// Entry is one committed log entry. Every index is delivered, so Commands may be empty.
type Entry struct {
	Index, Term uint64
	// LogTime is the number of milliseconds for which the cluster has had a leader (R5), without the time between
	// the last command of a term and its end. It never falls.
	LogTime int64
	// UnixMillis is the time of the proposal by the wall clocks of a majority of the voters. It can fall, and is 0 in
	// an entry without commands.
	UnixMillis int64
	// ClusterVersion is the version in force for this entry (R18). It never falls. The first entry of a version has no
	// commands.
	ClusterVersion protocol.ClusterVersion
	// Commands must not be modified.
	Commands [][]byte
	// Decoded is nil in an entry without commands.
	Decoded DecodedCommands
}

// DecodedCommands is the state machine's own form of the commands of an entry.
type DecodedCommands interface {
	// VisitWriteScopes calls visit with each scope that the committed commands can change. It omits commands that
	// affect only reads of WholeState. It is called in log order, before the entry's Apply and concurrently with
	// earlier ones, except for the entries that a node applies while it catches up. It is also called in advance,
	// for entries that may never commit. It must not wait for I/O.
	VisitWriteScopes(visit func(Scope))
}

// AppliedState is what the state machine stores atomically with the effect of the entries up to Index.
type AppliedState struct {
	Index, Term uint64
	// ClusterVersion is that of the entry at Index.
	ClusterVersion protocol.ClusterVersion
	// Group is opaque to the state machine. It encodes the members, the witnesses, the log time and the version.
	Group []byte
}

// Scope identifies the part of the state that a read depends on or that a command can change.
type Scope = readindex.Scope

// WholeState is the scope that overlaps all others.
const WholeState = readindex.WholeState

// StateMachine is the replicated state. An error stops the node, unless it comes from CreateCheckpoint or wraps
// ErrInvalidCheckpoint.
type StateMachine interface {
	// StartApply and the finish that it returns are the two stages of one Apply. It applies consecutive entries
	// atomically with state, and has one result per command. The effect is visible to readers when finish returns, but
	// need not be durable.
	//
	// Every finish is called, in order. One may be concurrent with the next StartApply, which may wait for it, but it
	// returns before the StartApply after that. Once one has failed, the later ones must fail too.
	StartApply(entries []Entry, state AppliedState) (finish func() (results []any, err error))
	// DecodeCommands returns the value of entry.Decoded. It is called once for an entry with commands, mostly as soon
	// as the entry reaches the log, so the entry may never commit. It must not block, and is concurrent with Apply.
	DecodeCommands(entry Entry) DecodedCommands
	// GetAppliedState returns the state of the last Apply or RestoreCheckpoint, or the zero value for a new store.
	GetAppliedState() AppliedState
	// GetFlushedIndex returns an applied index that survives a crash (R15). It is concurrent with Apply.
	GetFlushedIndex() uint64
	// GetStateBytes returns the approximate size of a checkpoint. It is concurrent with Apply.
	GetStateBytes() int64
	// Flush makes everything that was applied before the call durable. It is concurrent with Apply, and with other
	// calls of Flush and CreateCheckpoint.
	Flush() error
	// CreateCheckpoint creates directory, which does not exist, as a flat directory of files that hold a copy of the
	// state, and returns the applied state of that copy. It is concurrent with Apply.
	CreateCheckpoint(directory string) (AppliedState, error)
	// RestoreCheckpoint durably and crash-atomically replaces the state, and consumes directory. It is concurrent
	// with the state machine's own readers, but not with Apply, Flush or CreateCheckpoint.
	RestoreCheckpoint(directory string) error
}

// Proposal receives the outcome of an accepted command.
type Proposal interface {
	// OnApplied is called once, never within Propose, and must not block. err is nil, ErrNotLeader or
	// ErrOutcomeUnknown.
	OnApplied(result any, err error)
}

// Config holds the dependencies of a Node.
type Config struct {
	FS vfs.FS
	// Directory holds the log and checkpoints in transit. It shares a file system with the state machine.
	Directory string
	// Address is the address at which the other members reach this one.
	Address string
	// Peers holds the addresses of the 1, 3 or 5 initial members. A node whose Address is not among them never forms
	// a cluster: it waits until AddMember admits it.
	Peers        []string
	Client       *rpc.Client
	Server       *rpc.Server
	StateMachine StateMachine
	// IsStateDamaged means that StateMachine is an empty placeholder. The node takes no part in Raft, and forms no
	// cluster, until it has installed another member's checkpoint (R19).
	IsStateDamaged bool
	// OnLeadership is called with true after an entry of the node's own term has been applied, and with false when
	// that term's leadership has ended. Calls alternate and are serialized with the finish of Apply.
	// It may be nil.
	OnLeadership func(term uint64, isLeader bool)
	// OnLogRewritten is called after the repair of a log that another program has truncated. It may be nil.
	OnLogRewritten func()
	// GetVolumeClusterID returns a cluster ID that a volume, another cell or the manifest has named, or 0. It may be nil.
	GetVolumeClusterID func() protocol.ClusterID
	// GetVolumeAddress returns the address at which a witness is called instead of the logged one, or "". It may be nil.
	GetVolumeAddress func(protocol.VolumeID) string
	// IsUnknownDisk is that of witness.Client. It may be nil.
	IsUnknownDisk func(witnessID protocol.VolumeID, diskHash uint64) bool
	// PrepareClusterVersion is called before the node uses a state of version, at every start and whenever the version
	// rises. Its error stops the node. It may be nil.
	PrepareClusterVersion func(version protocol.ClusterVersion) error
	Versions              VersionLimits
	// GetWallTime and GetMonotonicTime replace time.Now as the sources of dates and of log time, in tests.
	GetWallTime, GetMonotonicTime func() time.Time
	// LogRetentionBytes is the minimum size of the log that is kept for lagging members. 0 means 512 MiB.
	LogRetentionBytes int64
	// IsDiskFull keeps the log at its size while it returns true. It may be nil.
	IsDiskFull func() bool
	// GetAvailableBytes returns the disk space that an incoming checkpoint may use. It may be nil.
	GetAvailableBytes func() int64
	Logger            *slog.Logger
	Registerer        prometheus.Registerer
}

// Witness is a volume that holds a copy of the witness register (R17).
type Witness struct {
	VolumeID protocol.VolumeID
	Address  string
}

// Member describes one coordinator.
type Member struct {
	Address   string
	IsLearner bool
	// IsNonVoting marks a learner that only serves lookups, and is never promoted.
	IsNonVoting bool

	// Only the leader reports the remaining fields.

	// LagEntries is the number of applied entries that the member is not known to hold. It is 0 for the leader.
	LagEntries uint64
	// IsLagUnknown means that the member has acknowledged nothing in this term, so LagEntries is the whole log.
	IsLagUnknown bool
	// IsResponsive means that the member takes part in Raft and has recently answered.
	IsResponsive bool
	// SupportedVersion is the highest cluster version that the member supported when it last answered in this term.
	SupportedVersion protocol.ClusterVersion
}

// Status is a recent view of a node. Its slices are shared and must not be modified.
type Status struct {
	// ClusterID is 0 until the node belongs to a cluster.
	ClusterID protocol.ClusterID
	Term      uint64
	// LeaderAddress is empty if no leader is known.
	LeaderAddress string
	IsLeader      bool
	// IsDateUncertain means that the node leads, and that the date of its next entry may be too late (R27). Once it
	// has been false in a term, every later entry of that term has a certain date.
	IsDateUncertain bool
	// LogTime estimates the current log time, in milliseconds.
	LogTime      int64
	AppliedIndex uint64
	// ClusterVersion is the version at AppliedIndex.
	ClusterVersion protocol.ClusterVersion
	Members        []Member
	Witnesses      []Witness
	// InitialMembers holds the addresses of the members that formed the cluster.
	InitialMembers []string
}
