package consensus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/consensus/consensuspb"
	"github.com/zalvora/zalstore/internal/consensus/raftlog"
	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	logDirectoryName = "log"

	defaultLogRetentionBytes = 512 << 20
	// These sizes are fractions of Config.LogRetentionBytes: a segment, the entries that stay in memory, and the
	// entries that a restart replays.
	segmentsPerRetention = 32
	tailsPerRetention    = 16
	flushesPerRetention  = 8

	maxQueuedMessages = 4096
)

// Node is one member of a Raft group. It alternates between joining, in which it catches up outside Raft (R16), and
// running a replica.
type Node struct {
	config      Config
	log         *raftlog.Log
	applier     *applier
	metrics     *metrics
	proposals   proposalQueue
	reads       readQueue
	checkpoints checkpointLease

	cluster    atomic.Pointer[consensuspb.Cluster]
	roster     atomic.Pointer[roster]
	lastSender atomic.Pointer[string]
	// isSuperseded is set once the witnesses have shown that a restored cluster replaces this one.
	isSuperseded atomic.Bool
	// raftState and memberState are nil while no replica is running.
	raftState   atomic.Pointer[raftState]
	memberState atomic.Pointer[consensuspb.MemberState]

	// logLock is held for a write to log. A replica holds it for as long as it runs.
	logLock lock
	// storeLock is held for Flush, CreateCheckpoint, RestoreCheckpoint and log compaction.
	storeLock lock

	// The running replica receives from inbox, readIndexReplies, wakeup and actions.
	inbox            chan incomingMessage
	readIndexReplies chan *consensuspb.ReadIndexReply
	wakeup           async.Signal
	actions          chan func(*replica)
	// failures carries a handler's disk error to Run.
	failures chan error
}

// Open recovers the node's state from config.Directory and registers its methods with config.Server.
func Open(config Config) (*Node, error) {
	config, err := normalizeConfig(config)
	if err != nil {
		return nil, err
	}
	node := &Node{
		config: config, logLock: newLock(), storeLock: newLock(),
		inbox:            make(chan incomingMessage, maxQueuedMessages),
		readIndexReplies: make(chan *consensuspb.ReadIndexReply, maxPendingRounds*maxMemberCount),
		wakeup:           async.NewSignal(),
		actions:          make(chan func(*replica)), failures: make(chan error, 1),
	}
	if err := node.recoverState(); err != nil {
		return nil, err
	}
	node.reads.setRefusal(errJoining)
	node.publishRoster(configurations{node.getAppliedConfiguration()}, nil)
	node.metrics = newMetrics(node)
	consensuspb.MethodRaft.HandleInline(config.Server, node.handleRaftMessage)
	consensuspb.MethodReadIndex.HandleInline(config.Server, node.handleReadIndex)
	consensuspb.MethodReadIndexReply.HandleInline(config.Server, node.handleReadIndexReply)
	consensuspb.MethodReport.Handle(config.Server, node.handleReport)
	consensuspb.MethodFetchEntries.HandleWithPayload(config.Server, node.handleFetchEntries)
	consensuspb.MethodOpenCheckpoint.Handle(config.Server, node.handleOpenCheckpoint)
	consensuspb.MethodReadCheckpoint.HandleWithPayload(config.Server, node.handleReadCheckpoint)
	return node, nil
}

func normalizeConfig(config Config) (Config, error) {
	peers := slices.Compact(slices.Sorted(slices.Values(config.Peers)))
	switch {
	case config.Address == "" || len(peers) == 0 || peers[0] == "":
		return Config{}, fmt.Errorf("coordinator address %q and peers %q must not be empty", config.Address, config.Peers)
	case len(peers) != len(config.Peers):
		return Config{}, fmt.Errorf("peers %q contain a duplicate address", config.Peers)
	}
	config.Peers = peers
	config.LogRetentionBytes = cmp.Or(config.LogRetentionBytes, defaultLogRetentionBytes)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	if config.OnLeadership == nil {
		config.OnLeadership = func(uint64, bool) {}
	}
	if config.GetVolumeClusterID == nil {
		config.GetVolumeClusterID = func() protocol.ClusterID { return 0 }
	}
	return config, nil
}

func (n *Node) recoverState() (err error) {
	if err := n.loadIdentity(); err != nil {
		return err
	}
	if n.applier, err = n.newApplier(); err != nil {
		return err
	}
	n.log, err = raftlog.Open(n.config.FS, n.getPath(logDirectoryName), n.config.LogRetentionBytes/segmentsPerRetention)
	if errors.Is(err, raftlog.ErrCorrupt) {
		return fmt.Errorf("%w; if the other coordinators are healthy, restart this one on an empty data directory", err)
	} else if err != nil {
		return err
	}
	state, applied := n.log.GetState(), n.applier.getState()
	if n.getClusterID() == 0 && (state.Term > 0 || applied.index > 0) {
		return fmt.Errorf("%s is missing from a data directory that holds data", n.getPath(identityFileName))
	}
	if applied.index+1 < state.FirstIndex {
		return fmt.Errorf("the log in %s starts at index %d, but the state ends at index %d", n.config.Directory, state.FirstIndex, applied.index)
	}
	return n.removeCheckpoint()
}

func (n *Node) getPath(elements ...string) string {
	return n.config.FS.PathJoin(append([]string{n.config.Directory}, elements...)...)
}

// Run operates the node until ctx is done, and then returns nil. It returns an error if the disk or the state machine
// fails, or if the data directory belongs to another cluster. The state machine is not used after Run has returned.
func (n *Node) Run(ctx context.Context) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error { return n.joinAndReplicate(groupContext) })
	group.Go(func() error { return n.runCompaction(groupContext) })
	group.Go(func() error {
		select {
		case err := <-n.failures:
			return err
		case <-groupContext.Done():
			return nil
		}
	})
	err := group.Wait()
	if ctx.Err() != nil && errors.Is(err, ctx.Err()) {
		err = nil
	}
	// The server may outlive the node, so its handlers are locked out permanently.
	n.logLock <- struct{}{}
	n.storeLock <- struct{}{}
	return errors.Join(err, n.log.Close())
}

func (n *Node) joinAndReplicate(ctx context.Context) error {
	for {
		if err := n.join(ctx); err != nil {
			return err
		}
		err := n.logLock.run(ctx, func() error { return n.runReplica(ctx) })
		if !isRetryable(err) {
			return err
		}
		n.config.Logger.Info("left the Raft group", "reason", err)
	}
}

// reportFailure makes Run return err, and returns err.
func (n *Node) reportFailure(err error) error {
	if err != nil {
		async.TrySend(n.failures, err)
	}
	return err
}

func (n *Node) wakeReplica() {
	n.wakeup.Notify()
}
