package consensus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/consensus/readindex"
	"github.com/zalvora/zalstore/internal/consensus/witness"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
)

const maxQueuedMessages = 4096

// Node is one member of a Raft group. It alternates between joining, in which it catches up outside Raft (R16), and
// running a Raft loop.
type Node struct {
	*storage
	metrics   *metrics
	proposals proposalQueue
	reads     *readindex.Service
	witnesses *witness.Client
	source    *catchUpSource
	// witnessReads holds the requests for the next read of the witnesses.
	witnessReads chan witnessedReply

	// startID tells this start of the process from others that have the same address.
	startID uint64
	// wasEmptyAtStart also holds if an earlier start without a log never joined.
	wasEmptyAtStart bool
	// hasJoined is set once the node has completed R16, and stays set while it catches up again.
	hasJoined atomic.Bool
	waiver    atomic.Pointer[waiver]
	// needsWitnessRelay means that the last write reached the witnesses only through another member.
	needsWitnessRelay atomic.Bool
	// joinError is why the last attempt to join failed, or nil while the node is not joining.
	joinError atomic.Pointer[error]

	membership atomic.Pointer[membership]
	lastSender atomic.Pointer[string]
	// laterMembership is the record of a volume that has shown the log to be outdated.
	laterMembership atomic.Pointer[protocol.Membership]
	// raftState and recentEntries are nil while no Raft loop is running.
	raftState      atomic.Pointer[raftState]
	recentEntries  atomic.Pointer[recentEntries]
	ignoredLeaders atomic.Pointer[[]string]
	// leaderTime is nil unless the Raft loop leads.
	leaderTime         atomic.Pointer[leaderTime]
	monotonicStartTime time.Time

	// The running Raft loop receives from inbox, wakeup and actions.
	inbox   chan incomingMessage
	wakeup  async.Signal
	actions chan func(*raftLoop)
}

// Open recovers the node's state from config.Directory and registers its methods with config.Server.
func Open(config Config) (node *Node, err error) {
	if config.Peers, err = NormalizePeers(config.Address, config.Peers); err != nil {
		return nil, err
	}
	stored, err := openStorage(config.withDefaults())
	if err != nil {
		return nil, err
	}
	node = &Node{
		startID: consensuspb.GenerateID(), monotonicStartTime: stored.config.GetMonotonicTime(),
		storage: stored, source: &catchUpSource{storage: stored},
		witnesses: stored.newWitnessClient(),
		inbox:     make(chan incomingMessage, maxQueuedMessages), wakeup: async.NewSignal(),
		actions: make(chan func(*raftLoop)), witnessReads: make(chan witnessedReply, maxQueuedWitnessReads),
	}
	if node.wasEmptyAtStart, err = stored.markIfEmpty(); err != nil {
		return nil, err
	}
	if err := node.source.removeCheckpoint(); err != nil {
		return nil, err
	}
	node.publishMembership(configurations{node.getAppliedConfiguration()}, nil)
	node.source.isNonVoting = node.IsNonVoting
	node.metrics = newMetrics(node)
	node.reads = readindex.NewService(readindex.Config{
		Address: config.Address, Client: config.Client, GetClusterID: stored.getClusterID,
		MaxMemberCount: maxMemberCount, GetMark: node.getMark,
		RoundSeconds: node.metrics.readRoundSeconds, WaitSeconds: node.metrics.readWaitSeconds,
	})
	node.reads.Serve(config.Server)
	node.source.serve(config.Server)
	consensuspb.MethodRaft.HandleInline(config.Server, node.handleRaftMessage)
	consensuspb.MethodReport.Handle(config.Server, node.handleReport)
	consensuspb.MethodDiagnose.Handle(config.Server, node.handleDiagnose)
	consensuspb.MethodWaive.Handle(config.Server, node.handleWaive)
	consensuspb.MethodWriteWitnesses.Handle(config.Server, node.handleWitnessWrite)
	consensuspb.MethodReadWitnesses.HandleInline(config.Server, node.handleWitnessRead)
	return node, nil
}

// NormalizePeers validates the Address and Peers of a Config, and returns the peers in order.
func NormalizePeers(address string, peers []string) ([]string, error) {
	sorted := mergeAddresses(peers)
	switch {
	case address == "" || len(sorted) == 0 || sorted[0] == "":
		return nil, fmt.Errorf("coordinator address %q and peers %q must not be empty", address, peers)
	case len(sorted) != len(peers):
		return nil, fmt.Errorf("peers %q contain a duplicate address", peers)
	}
	return sorted, nil
}

func (c Config) withDefaults() Config {
	c.LogRetentionBytes = cmp.Or(c.LogRetentionBytes, defaultLogRetentionBytes)
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	if c.GetWallTime == nil {
		c.GetWallTime = time.Now
	}
	if c.GetMonotonicTime == nil {
		c.GetMonotonicTime = time.Now
	}
	if c.OnLeadership == nil {
		c.OnLeadership = func(uint64, bool) {}
	}
	if c.OnLogRewritten == nil {
		c.OnLogRewritten = func() {}
	}
	if c.GetVolumeClusterID == nil {
		c.GetVolumeClusterID = func() protocol.ClusterID { return 0 }
	}
	return c
}

// Run operates the node until ctx is done, and then returns nil. It returns an error if the disk or the state machine
// fails, or if the data directory belongs to another cluster. The state machine is not used after Run has returned.
func (n *Node) Run(ctx context.Context) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error { return n.joinAndReplicate(groupContext) })
	group.Go(func() error { return n.source.runCompaction(groupContext) })
	group.Go(func() error {
		n.serveWitnessReads(groupContext)
		return nil
	})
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
		if !n.hasJoined.Swap(true) && n.wasEmptyAtStart {
			if err := n.removeIncompleteMarker(); err != nil {
				return err
			}
		}
		err := n.logLock.run(ctx, func() error { return n.runRaftLoop(ctx) })
		if !isRetryable(err) {
			return err
		}
		n.config.Logger.Info("left the Raft group", "reason", err)
	}
}
