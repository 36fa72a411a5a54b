package consensus

import (
	"context"
	"fmt"
	"slices"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
)

// maxNonVotingCount bounds the copies of the log that the leader sends.
const maxNonVotingCount = 16

// AddNonVotingMember adds the coordinator at address as a learner that is never promoted (R8), and returns once it has
// caught up. It is idempotent.
func (n *Node) AddNonVotingMember(ctx context.Context, address string) error {
	return n.addLearner(ctx, address, func(next *consensuspb.Configuration) error {
		switch {
		case slices.Contains(next.NonVoting, address):
		case next.ClusterVersion < protocol.ClusterVersion1:
			return fmt.Errorf("%w: a non-voting coordinator needs cluster version %d, but the cluster has version %d",
				ErrChangeRefused, protocol.ClusterVersion1, next.ClusterVersion)
		case isMember(next, address):
			return fmt.Errorf("%w: coordinator %s is a voting member; remove it first", ErrChangeRefused, address)
		case len(next.NonVoting) >= maxNonVotingCount:
			return fmt.Errorf("%w: a cluster has at most %d non-voting coordinators",
				ErrChangeRefused, maxNonVotingCount)
		default:
			next.NonVoting = mergeAddresses(next.NonVoting, []string{address})
		}
		return nil
	}, func(l *leaderState) bool { return l.hasCaughtUp(address) })
}

// IsNonVoting reports whether the node's log names it as a member that only serves lookups.
func (n *Node) IsNonVoting() bool {
	return n.membership.Load().configurations.isNonVoting(n.config.Address)
}
