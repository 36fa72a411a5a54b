package consensus

import (
	"context"
	"fmt"
	"maps"
	"time"

	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/consensus/raftlog"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
	"github.com/zalvora/zalstore/internal/quorum"
	"github.com/zalvora/zalstore/internal/rpc"
)

// reports holds the replies of other members by address.
type reports = map[string]*consensuspb.Report

func (n *Node) handleReport(ctx context.Context, request *consensuspb.ReportRequest) (*consensuspb.Report, error) {
	n.noteSender(request.ClusterId, request.Sender)
	// The mark is read first, so the sender can compare it unless this member could compare that of the request.
	mark, lastEntry := n.getMark(), n.getLastDigest()
	isSameCluster := request.ClusterId != 0 && request.ClusterId == n.getClusterID()
	hasDiverged := isSameCluster && (n.contradictsMark(request.Mark) || n.contradictsDigest(request.LastEntry))
	if isSameCluster && !hasDiverged {
		if err := n.RaiseTerm(ctx, protocol.LimitTerm(n.log.GetState().Term, request.MinTerm)); err != nil {
			return nil, err
		}
	}
	report := n.newReport()
	report.Mark, report.LastEntry, report.HasDiverged = mark, lastEntry, hasDiverged
	return report, nil
}

func (n *Node) newReport() *consensuspb.Report {
	report := &consensuspb.Report{
		Cluster: n.cluster.Load(), VolumeClusterId: n.config.GetVolumeClusterID(),
		Members: n.membership.Load().activeAddresses, SupportedVersion: n.config.Versions.getSupported(),
		Address: n.config.Address, StartId: n.startID, HasJoined: n.hasJoined.Load(),
		IsDiskAsserted: n.isDiskAsserted(), UnwitnessedConfiguration: n.getUnwitnessedConfiguration(),
	}
	if state := n.raftState.Load(); state != nil {
		report.Term, report.Last = state.term, &consensuspb.LogPosition{Term: state.lastTerm, Index: state.lastIndex}
		report.IsLeader, report.IsFollowing = state.isLeader, !state.isLeader && state.leaderAddress != ""
		report.CommitBound = state.commitBound
	} else {
		state := n.log.GetState()
		report.Term, report.Last, report.CommitBound = state.Term, getLastPosition(state), state.LastIndex
	}
	return report
}

func getLastPosition(state raftlog.State) *consensuspb.LogPosition {
	return &consensuspb.LogPosition{Term: state.LastTerm, Index: state.LastIndex}
}

// withMinTerm returns state in term, without a vote, unless it has reached that term.
func withMinTerm(state raftlog.HardState, term uint64) raftlog.HardState {
	if state.Term < term {
		state.Term, state.Vote = term, 0
	}
	return state
}

// RaiseTerm returns once the node's durable term is at least term, whether or not a Raft loop is running.
func (n *Node) RaiseTerm(ctx context.Context, term uint64) error {
	if n.log.GetState().Term >= term {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, quorum.SyncTimeout)
	defer cancel()
	isDurable := make(chan struct{})
	select {
	case n.logLock <- struct{}{}:
		defer n.logLock.release()
		return n.reportFailure(n.log.Append(withMinTerm(n.log.GetState().HardState, term), nil))
	case n.actions <- func(r *raftLoop) {
		r.raiseTerm(term)
		r.appends.next.waiters = append(r.appends.next.waiters, isDurable)
	}:
	case <-ctx.Done():
	}
	select {
	case <-isDurable:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (n *Node) requestReports(
	ctx context.Context, addresses []string, minTerm uint64, timeout time.Duration, isEnough func(reports) bool,
) (reports, error) {
	request := &consensuspb.ReportRequest{
		ClusterId: n.getClusterID(), MinTerm: minTerm, Sender: n.config.Address, Mark: n.getMark(),
		LastEntry: n.getLastDigest(),
	}
	start := func(address string, callback func(*consensuspb.Report, *buffer.Buffer, error)) rpc.Call {
		checkSender := func(report *consensuspb.Report, payload *buffer.Buffer, err error) {
			// One member must not count for two.
			if err == nil && report.Address != address {
				err = fmt.Errorf("coordinator %s answers at the address %s", report.Address, address)
			}
			callback(report, payload, err)
		}
		return consensuspb.MethodReport.Start(n.config.Client.GetPeer(address), request, nil, checkSender)
	}
	return quorum.Gather(ctx, timeout, removeAddress(addresses, n.config.Address), start, isEnough)
}

// removeForeignReports deletes the reports of other clusters and histories. It keeps those of empty members.
func (n *Node) removeForeignReports(received reports) {
	maps.DeleteFunc(received, func(_ string, report *consensuspb.Report) bool {
		clusterID := report.GetCluster().GetClusterId()
		return clusterID != 0 && clusterID != n.getClusterID() || n.isFromOtherHistory(report)
	})
}

// raiseMemberTerms durably raises the term of this node and of the members at addresses to at least term, until
// hasQuorum accepts the set of those that have done so.
func (n *Node) raiseMemberTerms(
	ctx context.Context, addresses []string, term uint64, hasQuorum func(func(address string) bool) bool,
) (reports, bool) {
	isEnough := func(received reports) bool {
		n.removeForeignReports(received)
		return hasQuorum(func(address string) bool {
			return address == n.config.Address || received[address].GetTerm() >= term
		})
	}
	received, _ := n.requestReports(ctx, addresses, term, quorum.SyncTimeout, isEnough)
	return received, isEnough(received) && n.RaiseTerm(ctx, term) == nil
}
