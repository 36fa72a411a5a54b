package txn

import (
	"context"
	"log/slog"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"golang.org/x/sync/semaphore"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/coordinator/liveness"
	"github.com/zalvora/zalstore/internal/coordinator/proposer"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
)

// tickInterval is the resolution of the manager's timeouts, and how long outcomes are batched for a volume.
const tickInterval = 50 * time.Millisecond

// Config holds the dependencies of a Manager.
type Config struct {
	ClusterID  protocol.ClusterID
	Proposer   *proposer.Proposer
	GetVolumes func() *liveness.Snapshot
	// HasRecentHeartbeats is that of liveness.Tracker.
	HasRecentHeartbeats func() bool
	Client              *rpc.Client
	Logger              *slog.Logger
	// GetMark returns the next mark of a volume and its signature, or nil (R20).
	GetMark func(protocol.VolumeID) (mark *protocol.Mark, signature uint64)
	// PutDuration observes the seconds from Begin until the commit applies.
	PutDuration prometheus.Observer
	// SequenceOffset precedes the first sequence number of the term.
	SequenceOffset uint64
}

// transaction exists from the proposal of its Prepare until its decision has been applied.
type transaction struct {
	prepare *protocol.Prepare
	// beginTime is zero for a copy and for an inherited transaction.
	beginTime time.Time
	timer     keepaliveTimer
	// isStaging is set from Begin until a decision arrives, for a put that takes its key's lock.
	isStaging bool

	// queue is nil for a transaction that takes no key lock or has left the queue.
	queue *keyQueue
	// stallTimeout is how long a successor in queue waits for this transaction.
	stallTimeout time.Duration
	// waitingCommits are proposed when the transaction leaves queue.
	waitingCommits []waitingCommand
}

// Manager manages the transactions of one leader term. Unless stated otherwise its methods do not block, and they
// call their callback exactly once, possibly with the manager's mutex held.
type Manager struct {
	config     Config
	goroutines sync.WaitGroup
	applied    decisionQueue
	timers     keepaliveTimers
	// leadershipID distinguishes the positions of this manager from those of any other.
	leadershipID uint64
	// copyWindow has maxUnappliedCopyCommands slots.
	copyWindow *semaphore.Weighted

	// transactionCount is the length of transactions.
	transactionCount atomic.Int64

	// outcomesMutex guards unsent and recentCommits, which Begin and Commit do not need.
	outcomesMutex sync.Mutex
	unsent        outcomeBatches
	recentCommits recentCommits

	// combiner runs the parts of Begin and Commit that need mutex, for which every gateway's connection contends.
	combiner *async.Combiner

	// mutex is held across proposals, so that transaction IDs and a key's decisions enter the log in order.
	mutex        sync.Mutex
	lastSequence uint64
	stagingCount int
	group        commitGroup
	// transactions is written under both mutex and timers.mutex, and read under either.
	transactions map[protocol.TransactionID]*transaction
	queues       map[queueName]*keyQueue
	// watchedQueues are examined at the next tick, and scheduledQueues when tickCount reaches their key. They include
	// every queue that has a position or a waiting commit. Only these can stall.
	watchedQueues   []*keyQueue
	scheduledQueues map[uint64][]*keyQueue
	tickCount       uint64
	bytesInFlight   map[protocol.VolumeID]int64
	// unusedPositions holds, by sequence number, the positions whose mutations have not arrived.
	unusedPositions      map[uint64]*position
	lastPositionSequence uint64
	hasTermEnded         bool
}

// NewManager returns a manager that takes over inDoubt, which is in ascending transaction ID. ApplyDecisions must
// receive every decision that is applied after inDoubt was read.
func NewManager(config Config, inDoubt []*protocol.Prepare) *Manager {
	manager := &Manager{
		config:          config,
		leadershipID:    rand.Uint64(),
		lastSequence:    config.SequenceOffset,
		copyWindow:      semaphore.NewWeighted(maxUnappliedCopyCommands),
		recentCommits:   recentCommits{},
		unusedPositions: map[uint64]*position{},
		applied:         decisionQueue{wakeup: async.NewSignal()},
		transactions:    map[protocol.TransactionID]*transaction{},
		scheduledQueues: map[uint64][]*keyQueue{},
		queues:          map[queueName]*keyQueue{},
		bytesInFlight:   map[protocol.VolumeID]int64{},
		unsent:          outcomeBatches{byVolume: map[protocol.VolumeID]*protocol.DecisionsRequest{}},
	}
	manager.combiner = async.NewCombiner(&manager.mutex)
	for _, prepare := range inDoubt {
		manager.addTransaction(&transaction{prepare: prepare, stallTimeout: computeStallTimeout(0)})
	}
	return manager
}

// Run resolves the inherited transactions and then serves timeouts until ctx, which ends with the term, is done.
func (m *Manager) Run(ctx context.Context) {
	m.goroutines.Go(func() { m.consumeDecisions(ctx) })
	m.goroutines.Go(func() { m.runRechecks(ctx) })
	m.startPoll(ctx, m.timers.takeInherited(m.config.Proposer.GetTerm()))
	async.RunPeriodically(ctx, tickInterval, func() {
		m.startPoll(ctx, m.timers.takeExpired())
		m.advanceWatchedQueues()
		m.sendOutcomes(maxOutcomeBatchesPerTick)
	})
	m.releaseAllKeys()
	m.goroutines.Wait()
	m.sendOutcomes(math.MaxInt)
}

// Commit proposes commit once the transaction's predecessors on its key are decided or have stalled (R4). A
// transaction that is not in doubt is proposed too, because only the state machine knows its request's outcome.
func (m *Manager) Commit(commit *protocol.Commit, callback proposer.Callback) {
	command := m.encodeCommit(commit)
	m.combiner.Run(func() {
		if txn := m.transactions[commit.TransactionId]; txn.isDecidedByLeader() {
			callback(nil, errCopyOfLeader)
		} else {
			m.commitInOrder(txn, command, callback)
		}
	})
}

func (m *Manager) encodeCommit(commit *protocol.Commit) proposer.EncodedCommand {
	return m.config.Proposer.Encode(&protocol.Command{Operation: &protocol.Command_Commit{Commit: commit}})
}

func (m *Manager) commitInOrder(txn *transaction, command proposer.EncodedCommand, callback proposer.Callback) {
	if txn != nil && txn.hasPredecessor() {
		m.setStaging(txn, false)
		txn.waitingCommits = append(txn.waitingCommits, newWaitingCommand(command, m.timers.suspendTimer(txn, callback)))
		m.watchQueue(txn.queue)
		return
	}
	m.proposeDecision(txn, command, callback)
}

// Abort proposes to abort a transaction. It has no effect if a Commit applies first.
func (m *Manager) Abort(abort *protocol.Abort, callback proposer.Callback) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.transactions[abort.TransactionId].isDecidedByLeader() {
		callback(nil, errCopyOfLeader)
	} else {
		m.proposeAbort(abort, callback)
	}
}

func (m *Manager) proposeAbort(abort *protocol.Abort, callback proposer.Callback) {
	command := &protocol.Command{Operation: &protocol.Command_Abort{Abort: abort}}
	m.proposeDecision(m.transactions[abort.TransactionId], m.config.Proposer.Encode(command), callback)
}

func (m *Manager) addTransaction(txn *transaction) {
	m.setInDoubt(txn, true)
	m.addBytesInFlight(txn.prepare, +1)
	m.enqueueOnKey(txn)
	m.setStaging(txn, txn.queue != nil && !txn.beginTime.IsZero())
}

func (m *Manager) removeTransaction(txn *transaction) {
	m.setInDoubt(txn, false)
	m.setStaging(txn, false)
	m.addBytesInFlight(txn.prepare, -1)
	m.releaseKey(txn)
}

func (m *Manager) addBytesInFlight(prepare *protocol.Prepare, sign int64) {
	shardBytes := prepare.Write.Size / max(prepare.Conversion.GetDataCount(), 1)
	for _, volumeID := range prepare.VolumeIds {
		m.bytesInFlight[volumeID] += sign * int64(shardBytes)
	}
}

// proposeDecision proposes command and lets the successors of txn, which may be nil, follow it into the log.
func (m *Manager) proposeDecision(txn *transaction, command proposer.EncodedCommand, callback proposer.Callback) {
	if txn == nil {
		m.config.Proposer.SubmitEncoded(command, callback)
		return
	}
	if callback = m.timers.suspendTimer(txn, callback); txn.isStaging {
		m.setStaging(txn, false)
		m.proposeInGroup(command, callback)
	} else {
		m.config.Proposer.SubmitEncoded(command, callback)
	}
	m.releaseKey(txn)
}

// ignoreOutcome is the callback of a decision that the leader makes by itself. If the proposal is refused, the
// keepalive timeout decides the transaction again.
func ignoreOutcome(*protocol.Outcome, error) {}
