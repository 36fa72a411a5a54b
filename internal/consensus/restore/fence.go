package restore

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/consensus/witness"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
	"github.com/zalvora/zalstore/internal/quorum"
)

const (
	// fenceTimeout exceeds the time for which a volume refuses enrollment after it last heard of a leader.
	fenceTimeout    = 5 * time.Second
	fenceRetryDelay = 5 * time.Millisecond
)

// fenceTargets holds the volumes through which the old coordinators are locked out.
type fenceTargets struct {
	// addresses includes every volume that may become a witness.
	addresses []string
	// ownAddresses holds those at which a volume of the predecessor has answered. searchError is nil if it has no other.
	ownAddresses []string
	searchError  error
	// clusterIDs holds the clusters whose memberships those volumes have recorded.
	clusterIDs []protocol.ClusterID
	// witnessSets holds the addresses of each set that may be in effect.
	witnessSets [][]string
	// hasLaterConfiguration means that the predecessor has changed its members since the successor's state.
	hasLaterConfiguration bool
}

// checkQuorums returns an error unless isFenced holds for enough addresses of every witness set.
func (t fenceTargets) checkQuorums(isFenced func(address string) bool) error {
	for _, set := range t.witnessSets {
		if count, expected := quorum.Count(set, isFenced), witness.GetFenceQuorum(len(set)); count < expected {
			return fmt.Errorf("only %d of %d witnesses were fenced, expected %d; %q are unreachable or still hear a leader",
				count, len(set), expected, slices.DeleteFunc(slices.Clone(set), isFenced))
		}
	}
	return nil
}

// findFenceTargets sets s.targets, and reports whether enough of them answer. The witnesses may have changed since the
// successor's state, so it follows the memberships that the volumes have recorded.
func (s *Successor) findFenceTargets(ctx context.Context) (canFence bool) {
	logged := &protocol.Membership{
		ClusterId: s.predecessorID, Index: s.configuration.Index, Applied: &protocol.MemberSet{},
	}
	for _, member := range s.configuration.Witnesses {
		logged.Applied.WitnessAddresses = append(logged.Applied.WitnessAddresses, member.Address)
	}
	search := newVolumeSearch(logged, s.config.Volumes)
	loggedAddresses := search.listUnaskedAddresses()
	search.askVolumes(ctx, s.config.Client)
	s.targets = fenceTargets{
		witnessSets: search.latest.listWitnessSets(), searchError: search.checkComplete(),
		clusterIDs:            slices.Collect(maps.Keys(search.latest)),
		hasLaterConfiguration: search.latest[s.predecessorID].Index > s.configuration.Index,
	}
	for _, address := range slices.Sorted(maps.Keys(search.reports)) {
		if search.isOwnVolume(address) {
			s.targets.ownAddresses = append(s.targets.ownAddresses, address)
		}
	}
	addresses := slices.Concat(loggedAddresses, s.targets.ownAddresses, slices.Concat(s.targets.witnessSets...))
	s.targets.addresses = slices.Compact(slices.Sorted(slices.Values(addresses)))
	return s.targets.checkQuorums(func(address string) bool { return search.reports[address] != nil }) == nil
}

// membershipTable holds the latest known membership of each cluster.
type membershipTable map[protocol.ClusterID]*protocol.Membership

func (t membershipTable) addMembership(added *protocol.Membership) {
	if known := t[added.ClusterId]; known == nil || known.Index < added.Index {
		t[added.ClusterId] = added
	} else if known.Index == added.Index {
		known.Proposed = append(known.Proposed, added.Proposed...)
	}
}

func (t membershipTable) listWitnessSets() (sets [][]string) {
	for _, membership := range t {
		sets = append(sets, membership.Applied.GetWitnessAddresses())
		for _, proposed := range membership.Proposed {
			sets = append(sets, proposed.WitnessAddresses)
		}
	}
	return sets
}

// Fence enrolls the registers of the volumes that ProbePredecessor has found in the new cluster. If it returns nil,
// these include enough of each known witness set that the predecessor's members refuse to serve if they return. If
// needsAllVolumes, they also include every volume that has answered.
func (s *Successor) Fence(ctx context.Context, needsAllVolumes bool) error {
	for deadline := time.Now().Add(fenceTimeout); ; {
		enrolled := s.newWitnessClient(s.ClusterID).Enroll(ctx, s.targets.addresses)
		isFenced := func(address string) bool { return enrolled[address] != nil }
		err := s.targets.checkQuorums(isFenced)
		if err == nil && needsAllVolumes {
			err = s.confirmFence(ctx, enrolled)
		}
		if err == nil || time.Now().After(deadline) {
			return err
		}
		if !async.Sleep(ctx, fenceRetryDelay) {
			return ctx.Err()
		}
	}
}

// confirmFence returns nil if every volume still has its register in enrolled. Enrolling it again changes its nonce,
// which refuses any enrollment that the old leader has prepared before the witnesses were fenced.
func (s *Successor) confirmFence(ctx context.Context, enrolled map[string]*consensuspb.WitnessRegister) error {
	confirmed := s.newWitnessClient(s.ClusterID).Enroll(ctx, slices.Collect(maps.Keys(enrolled)))
	unfenced := slices.DeleteFunc(slices.Clone(s.targets.ownAddresses), func(address string) bool {
		return confirmed[address] != nil && confirmed[address].RegisterId == enrolled[address].RegisterId
	})
	if len(unfenced) > 0 {
		return fmt.Errorf("the volumes at %q were not fenced: they are unreachable or still hear a leader", unfenced)
	}
	return nil
}

// CheckFenceIsComplete must follow a Fence of all volumes. It fails if a disk has joined the predecessor since
// ProbePredecessor. None can join later, because that needs the record of an unfenced volume.
func (s *Successor) CheckFenceIsComplete(ctx context.Context) error {
	fencedAddresses := s.targets.ownAddresses
	s.findFenceTargets(ctx)
	joined := slices.DeleteFunc(slices.Clone(s.targets.ownAddresses), func(address string) bool {
		return slices.Contains(fencedAddresses, address)
	})
	if len(joined) > 0 {
		return fmt.Errorf("the volumes at %q have joined cluster %016x since the preview", joined, s.predecessorID)
	}
	return s.targets.searchError
}
