package consensus

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
	"github.com/zalvora/zalstore/internal/quorum"
	"github.com/zalvora/zalstore/internal/rpc"
)

// maxMemberCount leaves room to add two members to five before any is removed.
const maxMemberCount = 7

// AddMember adds the coordinator at address as a learner, and returns once it has caught up and become a voter. The
// promotion does not depend on the call: any leader promotes a learner that has caught up. It is idempotent.
func (n *Node) AddMember(ctx context.Context, address string) error {
	return n.addLearner(ctx, address, func(next *consensuspb.Configuration) error {
		if slices.Contains(next.NonVoting, address) {
			return fmt.Errorf("%w: coordinator %s is a non-voting member; remove it first", ErrChangeRefused, address)
		}
		return nil
	}, func(l *leaderState) bool { return slices.Contains(l.configurations.getApplied().Voters, address) })
}

func isMember(configuration *consensuspb.Configuration, address string) bool {
	return slices.Contains(configurations{configuration}.listMembers(), address)
}

// addLearner makes address a learner unless it is a member, and waits for isComplete. prepare may first change or
// refuse the configuration.
func (n *Node) addLearner(
	ctx context.Context, address string, prepare func(*consensuspb.Configuration) error,
	isComplete func(*leaderState) bool,
) error {
	if address == "" {
		return fmt.Errorf("%w: coordinator address is empty", ErrChangeRefused)
	}
	if err := n.checkNewMember(ctx, address); err != nil {
		return err
	}
	err := n.changeConfiguration(ctx, func(_ *leaderState, next *consensuspb.Configuration) error {
		if err := prepare(next); err != nil {
			return err
		}
		if !isMember(next, address) {
			next.Learners = mergeAddresses(next.Learners, []string{address})
		}
		return nil
	})
	if err != nil {
		return err
	}
	return pollUntil(ctx, func() (isDone bool, err error) {
		err = n.callLeader(ctx, func(l *leaderState) error {
			if !isMember(l.configurations.getApplied(), address) {
				return fmt.Errorf("%w: coordinator %s was removed before it had caught up", ErrChangeRefused, address)
			}
			isDone = isComplete(l)
			return nil
		})
		return isDone, err
	})
}

// checkNewMember returns an error if the node at address answers and cannot become a voter. One that does not answer
// may become a learner, but is promoted only if it follows this cluster's log and supports its version.
func (n *Node) checkNewMember(ctx context.Context, address string) error {
	ctx, cancel := context.WithTimeout(ctx, quorum.QueryTimeout)
	defer cancel()
	request := &consensuspb.ReportRequest{ClusterId: n.getClusterID(), Sender: n.config.Address, Mark: n.getMark()}
	report, err := consensuspb.MethodReport.Call(ctx, n.config.Client.GetPeer(address), request)
	if refusal, ok := errors.AsType[*rpc.WrongPeerError](err); ok {
		return fmt.Errorf("%w: coordinator %s: %s", ErrChangeRefused, address, refusal.Error())
	} else if err != nil {
		return nil
	}
	if clusterID := report.GetCluster().GetClusterId(); report.Term > 0 && clusterID != n.getClusterID() {
		return fmt.Errorf("%w: coordinator %s belongs to cluster %016x, not to %016x",
			ErrChangeRefused, address, clusterID, n.getClusterID())
	}
	// A fork without witnesses replaces its log by itself.
	if n.isFromOtherHistory(report) && report.UnwitnessedConfiguration == nil {
		return fmt.Errorf("%w: coordinator %s has a history that was rolled back; start it with an empty data directory",
			ErrChangeRefused, address)
	}
	return checkMemberVersion(address, report.SupportedVersion, n.GetStatus().ClusterVersion)
}

// RemoveMember removes the coordinator at address, unless the responsive voters would no longer be a majority. It is
// idempotent. A leader that is asked to remove itself transfers leadership and returns ErrNotLeader, so that the
// caller repeats the call on its successor.
func (n *Node) RemoveMember(ctx context.Context, address string) error {
	if address == n.config.Address {
		if err := n.TransferLeadership(ctx, ""); err != nil {
			return err
		}
		return ErrNotLeader
	}
	return n.changeConfiguration(ctx, func(_ *leaderState, next *consensuspb.Configuration) error {
		next.Voters, next.Learners = removeAddress(next.Voters, address), removeAddress(next.Learners, address)
		next.NonVoting = removeAddress(next.NonVoting, address)
		return nil
	})
}

// changeConfiguration logs the result of edit, which may change at most one member, after any change that is in
// progress, and returns once it has been applied.
func (n *Node) changeConfiguration(
	ctx context.Context, edit func(*leaderState, *consensuspb.Configuration) error,
) error {
	var proposer *leaderState
	err := pollUntil(ctx, func() (isDone bool, err error) {
		err = n.callLeader(ctx, func(l *leaderState) error {
			if proposer != nil && proposer != l {
				return ErrNotLeader
			}
			if !l.canChangeConfiguration() {
				return nil
			}
			if isDone = proposer != nil; isDone {
				return nil
			}
			next := l.configurations.getApplied().CloneVT()
			if err := edit(l, next); err != nil {
				return err
			}
			if isDone = next.EqualVT(l.configurations.getApplied()); isDone {
				return nil
			}
			if err := l.checkConfiguration(next); err != nil {
				return err
			}
			proposer = l
			return l.proposeConfiguration(next)
		})
		return isDone, err
	})
	if proposer != nil && errors.Is(err, ErrNotLeader) {
		return ErrOutcomeUnknown
	}
	return err
}

func (l *leaderState) canChangeConfiguration() bool {
	return l.canPropose() && len(l.configurations) == 1
}

func (l *leaderState) checkConfiguration(next *consensuspb.Configuration) error {
	if len(next.Voters)+len(next.Learners)-len(next.NonVoting) > maxMemberCount {
		return fmt.Errorf("%w: a cluster has at most %d coordinators", ErrChangeRefused, maxMemberCount)
	}
	if !quorum.HoldsForMajority(next.Voters, l.isResponsive) {
		return fmt.Errorf("%w: only %d of the coordinators %q respond, which is no majority",
			ErrChangeRefused, quorum.Count(next.Voters, l.isResponsive), next.Voters)
	}
	return nil
}

// proposeConfiguration logs next, which differs from the applied configuration by at most one member.
func (l *leaderState) proposeConfiguration(next *consensuspb.Configuration) (err error) {
	current := l.configurations.getApplied()
	change := &raftpb.ConfChange{Type: raftpb.ConfChangeUpdateNode.Enum()}
	for _, address := range (configurations{current, next}).listMembers() {
		if changeType := getChangeType(next, address); changeType != getChangeType(current, address) {
			change.Type, change.NodeId = changeType.Enum(), new(getMemberID(address))
		}
	}
	if change.Context, err = encodeConfiguration(next); err != nil {
		return err
	}
	return l.raft.ProposeConfChange(change)
}

// getChangeType returns the change that gives a member the role that address has in configuration.
func getChangeType(configuration *consensuspb.Configuration, address string) raftpb.ConfChangeType {
	switch {
	case slices.Contains(configuration.Voters, address):
		return raftpb.ConfChangeAddNode
	case slices.Contains(configuration.Learners, address):
		return raftpb.ConfChangeAddLearnerNode
	default:
		return raftpb.ConfChangeRemoveNode
	}
}

// hasCaughtUp reports whether the member at address follows the log and supports the cluster's version.
func (l *leaderState) hasCaughtUp(address string) bool {
	applied := l.configurations.getApplied()
	return l.gate.durableIndexes[getMemberID(address)] >= max(l.tickCommitIndex, applied.Index) &&
		l.isResponsive(address) && l.getSupportedVersion(address) >= applied.ClusterVersion
}

func (l *leaderState) promoteLearner() {
	applied := l.configurations.getApplied()
	for _, address := range applied.Learners {
		if !l.canChangeConfiguration() || slices.Contains(applied.NonVoting, address) || !l.hasCaughtUp(address) {
			continue
		}
		next := applied.CloneVT()
		next.Voters = mergeAddresses(next.Voters, []string{address})
		next.Learners = removeAddress(next.Learners, address)
		l.stop(l.proposeConfiguration(next))
		return
	}
}
