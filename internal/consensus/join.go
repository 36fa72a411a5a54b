package consensus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
	"github.com/zalvora/zalstore/internal/quorum"
)

const (
	joinRetryDelay  = 50 * time.Millisecond
	joinLogInterval = 5 * time.Second
)

// retryableError is an error that other members can resolve. Any other error while joining stops the node.
type retryableError struct {
	error
}

func newRetryableError(format string, arguments ...any) error {
	return retryableError{fmt.Errorf(format, arguments...)}
}

func isRetryable(err error) bool {
	_, ok := errors.AsType[retryableError](err)
	return ok
}

var errNotMember = newRetryableError("this coordinator is not a member of the cluster")

// joiner brings a node that distrusts its disk up to its floor (R16, R17). Afterwards the node is equivalent to one
// that never lost anything, so Raft needs no further rule.
type joiner struct {
	*Node
	startTime time.Time
	// addresses holds every coordinator that the node has heard of.
	addresses []string
	limiter   *rate.Limiter
	// checkpointID is the last checkpoint that was restored.
	checkpointID uint64
	// shortage is nil unless the last checkpoint did not fit on the disk.
	shortage *spaceShortage
	// reportError tells the operator why coordinators did not answer the last attempt.
	reportError error
	// lastFailedReports holds each member's last report in an attempt that could not copy the log up to its floor.
	lastFailedReports reports

	isAddressChecked, hasSeenDuplicate bool
}

// join returns nil once the node may take part in Raft.
func (n *Node) join(ctx context.Context) error {
	j := &joiner{
		Node: n, startTime: time.Now(), addresses: n.config.Peers, limiter: newCopyLimiter(), lastFailedReports: reports{},
	}
	if err := j.replayLog(ctx); err != nil {
		return err
	}
	logLimiter := rate.Sometimes{Interval: joinLogInterval}
	defer n.joinError.Store(nil)
	for {
		err := j.attemptJoin(ctx)
		if err == nil {
			return j.removeIncomingCheckpoint()
		} else if !isRetryable(err) {
			return err
		}
		if !async.Sleep(ctx, joinRetryDelay) {
			return ctx.Err()
		}
		if j.reportError != nil {
			err = fmt.Errorf("%w (%w)", err, j.reportError)
		}
		n.joinError.Store(&err)
		logLimiter.Do(func() { n.config.Logger.Info("waiting to join the Raft group", "reason", err) })
	}
}

func (j *joiner) attemptJoin(ctx context.Context) error {
	if j.witnesses.IsSuperseded() {
		return errSuperseded
	}
	if err := j.checkOwnAddress(ctx); err != nil {
		return err
	}
	if j.needsCheckpoint {
		if err := j.replaceDamagedState(ctx); err != nil {
			return err
		}
	}
	firstReports, err := j.findCluster(ctx)
	if err != nil {
		return err
	}
	if err := j.replaceForkedLog(ctx, firstReports); err != nil {
		return err
	}
	// Copying comes first because only a current log names the members and witnesses to ask.
	if err := j.copyFromAnyMember(ctx, firstReports); err != nil {
		return err
	}
	active, err := j.refreshConfigurations()
	if err != nil {
		return err
	}
	if !slices.Contains(active.listMembers(), j.config.Address) {
		return errNotMember
	}
	term, err := j.reachFloor(ctx, active, firstReports)
	if err != nil || term == 0 {
		return err
	}
	return j.logLock.run(ctx, func() error {
		// A vote for itself keeps the node from voting a second time in this term. It is never counted, because a
		// campaign starts a new term.
		state := withMinTerm(j.log.GetState().HardState, term)
		if state.Term == term {
			state.Vote = cmp.Or(state.Vote, getMemberID(j.config.Address))
		}
		return j.log.Append(state, nil)
	})
}

// checkOwnAddress fails while another process of the same name answers at the node's address, as the original of a
// cloned directory does. Two processes would give one member two votes. Some networks do not let a host reach its own
// address.
func (j *joiner) checkOwnAddress(ctx context.Context) error {
	if j.isAddressChecked {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, quorum.QueryTimeout)
	defer cancel()
	address := j.config.Address
	report, err := consensuspb.MethodReport.Call(ctx, j.config.Client.GetPeer(address), &consensuspb.ReportRequest{})
	if err == nil && report.StartId != j.startID && (report.Address == address || report.Address == "") {
		j.hasSeenDuplicate = true
		return newRetryableError("another process is running as coordinator %s", address)
	}
	if err != nil && j.hasSeenDuplicate {
		return newRetryableError("another process was running as coordinator %s, and this one is not reached there: %w",
			address, err)
	}
	j.isAddressChecked = true
	return nil
}

func (j *joiner) refreshConfigurations() (configurations, error) {
	active, err := j.loadConfigurations()
	if err != nil {
		return nil, err
	}
	j.publishMembership(active, nil)
	j.addresses = mergeAddresses(j.addresses, active.listMembers())
	return active, nil
}

// noteSender remembers a member that has contacted the node. That is how a node with an old or empty disk finds its
// cluster once all the members that it knows of have been replaced.
func (n *Node) noteSender(clusterID protocol.ClusterID, address string) {
	if ownID := n.getClusterID(); clusterID != 0 && (ownID == 0 || ownID == clusterID) {
		n.lastSender.Store(&address)
	}
}

// findCluster returns the reports of the cluster's other members, once some log names this node as a member.
func (j *joiner) findCluster(ctx context.Context) (reports, error) {
	active, err := j.refreshConfigurations()
	if err != nil {
		return nil, err
	}
	if sender := j.lastSender.Load(); sender != nil {
		j.addresses = mergeAddresses(j.addresses, []string{*sender})
	}
	mark := j.getMark()
	var received reports
	received, j.reportError = j.requestReports(ctx, j.addresses, 0, quorum.QueryTimeout, nil)
	if err := j.resolveCluster(received); err != nil {
		return nil, err
	}
	clearForkedReports(active, received)
	if err := cmp.Or(j.checkOwnFork(received), j.checkMajorityHistory(active, mark, received)); err != nil {
		return nil, err
	}
	j.removeForeignReports(received)
	members := active.listMembers()
	for _, report := range received {
		members = mergeAddresses(members, report.Members)
	}
	j.addresses = mergeAddresses(j.addresses, members)
	if !slices.Contains(members, j.config.Address) {
		return nil, errNotMember
	}
	j.removeForkedSources(received)
	return received, j.checkSourceHistories(ctx, received)
}
