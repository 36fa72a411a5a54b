package consensus

import "context"

// CampaignAbove makes the leader step down, and campaign at once for a term above term, unless it has reached that one.
// The followers vote as in a transfer of leadership, so requests do not wait for an election timeout.
func (n *Node) CampaignAbove(ctx context.Context, term uint64) error {
	return n.callLeader(ctx, func(l *leaderState) error {
		if l.state.term < term {
			l.raiseTerm(term)
			l.step(newCampaignRequest(l.id, l.id, term))
		}
		return nil
	})
}
