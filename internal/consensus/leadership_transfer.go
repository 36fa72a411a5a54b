package consensus

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/zalvora/zalstore/internal/protocol"
)

// TransferLeadership hands leadership to the voter at address, or to the most suitable one if address is empty, and
// returns once another member leads. Commands that were accepted but not yet logged fail with ErrNotLeader.
func (n *Node) TransferLeadership(ctx context.Context, address string) error {
	if err := n.callLeader(ctx, func(r *replica) error { return r.startTransfer(address) }); err != nil || address == n.config.Address {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, protocol.LeadershipTransferTimeout)
	defer cancel()
	err := pollUntil(ctx, func() (bool, error) {
		leader := n.GetStatus().LeaderAddress
		if leader == "" || leader == n.config.Address {
			return false, nil
		}
		if address != "" && leader != address {
			return false, fmt.Errorf("%w: %s was elected instead of %s", ErrChangeRefused, leader, address)
		}
		return true, nil
	})
	if err != nil {
		return fmt.Errorf("transfer leadership: %w", err)
	}
	return nil
}

func (r *replica) startTransfer(address string) error {
	switch {
	case address == r.node.config.Address:
		return nil
	case address == "":
		var ok bool
		if address, ok = r.selectSuccessor(); !ok {
			return fmt.Errorf("%w: no other coordinator can take over", ErrChangeRefused)
		}
	case !slices.Contains(r.configurations.getApplied().Voters, address):
		return fmt.Errorf("%w: %s is not a voting coordinator", ErrChangeRefused, address)
	case !r.isResponsive(address):
		return fmt.Errorf("%w: coordinator %s does not respond", ErrChangeRefused, address)
	}
	r.leader.isTransferring = true
	r.raft.TransferLeader(getMemberID(address))
	return nil
}

// continueTransfer repeats the request to campaign. etcd/raft sends it only once, and a member ignores it while it has
// a configuration change to apply.
func (r *replica) continueTransfer() {
	transferee := r.raft.BasicStatus().LeadTransferee
	r.leader.isTransferring = r.leader.isTransferring && transferee != raft.None
	if r.leader.isTransferring && r.leader.gate.releasedIndexes[transferee] == r.state.lastIndex {
		r.requestCampaign(transferee)
	}
}

func (r *replica) requestCampaign(memberID uint64) {
	r.sendMessage(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: new(r.id), To: &memberID, Term: new(r.state.term)})
}

// selectSuccessor returns the responsive voter with the longest log, or of those the one that was heard from last.
func (r *replica) selectSuccessor() (address string, ok bool) {
	candidates := removeAddress(r.configurations.getApplied().Voters, r.node.config.Address)
	candidates = slices.DeleteFunc(candidates, func(address string) bool { return !r.isResponsive(address) })
	if len(candidates) == 0 {
		return "", false
	}
	indexes, ticks := r.leader.gate.durableIndexes, r.leader.contactTicks
	return slices.MaxFunc(candidates, func(first, second string) int {
		firstID, secondID := getMemberID(first), getMemberID(second)
		return cmp.Or(cmp.Compare(indexes[firstID], indexes[secondID]), cmp.Compare(ticks[firstID], ticks[secondID]))
	}), true
}
