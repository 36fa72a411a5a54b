package restore

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/consensus/quorum"
	"github.com/zalvora/zalstore/internal/consensus/witness"
	"github.com/zalvora/zalstore/internal/protocol"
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
	logged := &protocol.Membership{Index: s.configuration.Index, Applied: &protocol.MemberSet{}}
	for _, member := range s.configuration.Witnesses {
		logged.Applied.WitnessAddresses = append(logged.Applied.WitnessAddresses, member.Address)
	}
	latest := membershipTable{s.predecessorID: logged}
	pending, isOwnDisk := slices.Clone(logged.Applied.WitnessAddresses), map[uint64]bool{}
	for _, volume := range s.config.Volumes {
		if volume.State != protocol.VolumeState_VOLUME_REMOVED {
			pending, isOwnDisk[protocol.HashDiskID(volume.DiskId)] = append(pending, volume.Address), true
		}
	}
	var asked []string
	hasAnswered := map[string]bool{}
	for len(pending) > 0 {
		pending = slices.Compact(slices.Sorted(slices.Values(pending)))
		for address, report := range quorum.GatherMemberships(ctx, s.config.Client, quorum.SyncTimeout, pending) {
			// A disk of the predecessor belongs to another cluster after an earlier restore, which is replaced too.
			if id := report.Membership.GetClusterId(); latest[id] != nil || id != 0 && isOwnDisk[report.DiskHash] {
				latest.addMembership(report.Membership)
			}
			hasAnswered[address] = true
		}
		asked = append(asked, pending...)
		pending = slices.DeleteFunc(slices.Concat(latest.listWitnessSets()...), func(address string) bool {
			return slices.Contains(asked, address)
		})
	}
	s.targets = fenceTargets{
		addresses: asked, witnessSets: latest.listWitnessSets(),
		hasLaterConfiguration: latest[s.predecessorID].Index > s.configuration.Index,
	}
	return s.targets.checkQuorums(func(address string) bool { return hasAnswered[address] }) == nil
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
// these include enough of the predecessor's present witnesses that its members refuse to serve if they return.
func (s *Successor) Fence(ctx context.Context) error {
	for deadline := time.Now().Add(fenceTimeout); ; {
		enrolled := s.newWitnessClient(s.ClusterID).Enroll(ctx, s.targets.addresses)
		err := s.targets.checkQuorums(func(address string) bool { return enrolled[address] != nil })
		if err == nil || time.Now().After(deadline) {
			return err
		}
		if !async.Sleep(ctx, fenceRetryDelay) {
			return ctx.Err()
		}
	}
}
