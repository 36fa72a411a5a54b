package consensus

import (
	"context"
	"slices"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
	"github.com/zalvora/zalstore/internal/quorum"
)

func newMemberSet(configuration *consensuspb.Configuration) *protocol.MemberSet {
	return &protocol.MemberSet{
		VoterAddresses: configuration.Voters, WitnessAddresses: configurations{configuration}.listWitnessAddresses(),
	}
}

// GetMembership returns what the leader of term records on the volumes. nextWitnesses, unless nil, is the set that it
// is about to pass to SetWitnesses.
func (n *Node) GetMembership(term uint64, nextWitnesses []Witness) *protocol.Membership {
	active := n.membership.Load().configurations
	result := &protocol.Membership{
		ClusterId: n.getClusterID(), Term: term, Index: active.getApplied().Index,
		Applied: newMemberSet(active.getApplied()),
	}
	for _, configuration := range active[1:] {
		result.Proposed = append(result.Proposed, newMemberSet(configuration))
	}
	if nextWitnesses != nil {
		next := &protocol.MemberSet{VoterAddresses: active.getLatest().Voters}
		for _, witness := range nextWitnesses {
			next.WitnessAddresses = append(next.WitnessAddresses, witness.Address)
		}
		result.Proposed = append(result.Proposed, next)
	}
	return result
}

// checkRecordedVoters fails if a volume at one of addresses knows a voter that was added after the configurations in
// active, whose quorums then prove nothing. hasRecord reports whether any of the volumes knows this cluster's voters.
func (j *joiner) checkRecordedVoters(
	ctx context.Context, active configurations, addresses []string,
) (hasRecord bool, err error) {
	for address, report := range quorum.GatherMemberships(ctx, j.config.Client, quorum.QueryTimeout, addresses) {
		recorded := report.Membership
		if recorded.GetClusterId() != j.getClusterID() {
			continue
		}
		hasRecord = true
		if voters := recorded.Applied.GetVoterAddresses(); hasLaterVoters(recorded, active.getLatest()) {
			j.addresses = mergeAddresses(j.addresses, voters)
			return true, newRetryableError("the log is outdated: volume %s knows the later voters %q", address, voters)
		}
	}
	return hasRecord, nil
}

// hasLaterVoters reports whether recorded, which may be nil, has a voter that was added after configuration.
func hasLaterVoters(recorded *protocol.Membership, configuration *consensuspb.Configuration) bool {
	isUnknown := func(address string) bool { return !slices.Contains(configuration.Voters, address) }
	return recorded.GetIndex() > configuration.Index &&
		slices.ContainsFunc(recorded.GetApplied().GetVoterAddresses(), isUnknown)
}
