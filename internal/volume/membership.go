package volume

import (
	"cmp"
	"context"
	"slices"

	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/protocol"
)

// The membership file is a state file that holds an encoded protocol.Membership (R17).
const (
	membershipFileName      = "membership"
	membershipFormatVersion = 1
)

func (v *volume) getMembershipPath() string {
	return v.config.FS.PathJoin(v.config.DataDirectory, membershipFileName)
}

// loadMembership ignores a missing or damaged file, which the leader replaces after the volume's registration.
func (v *volume) loadMembership() {
	stored := &protocol.Membership{}
	content, err := disk.ReadStateFile(v.config.FS, v.getMembershipPath(), membershipFormatVersion)
	if err == nil && stored.UnmarshalVT(content) == nil {
		v.membership.Store(stored)
	}
}

func (v *volume) handleGetMembership(
	_ context.Context, request *protocol.GetMembershipRequest,
) (*protocol.MembershipReport, error) {
	report := &protocol.MembershipReport{
		DiskHash: protocol.HashDiskID(v.status.Load().DiskID[:]), ProcessHash: protocol.HashProcessID(v.processID),
		FirstEpoch: v.status.Load().firstEpoch,
	}
	if report.Membership = v.membership.Load().CloneVT(); report.Membership != nil && !request.IncludesHistory {
		report.Membership.Volumes, report.Membership.EndedTerms = nil, nil
	}
	report.Mark, _ = v.history.Load().getLatestMark()
	return report, nil
}

func (v *volume) handleRecordMembership(ctx context.Context, next *protocol.Membership) (*protocol.Empty, error) {
	ownID := v.status.Load().ClusterID
	// A new disk takes the record for the volume whose address it has, so that all disks can be replaced at once.
	if next.Applied == nil && (ownID == 0 || ownID == next.ClusterId) {
		return &protocol.Empty{}, v.editMembership(ctx, func(stored *protocol.Membership) {
			addUnlistedVolumes(stored, next.Volumes)
		})
	}
	if next.ClusterId != ownID {
		return nil, protocol.Errorf(protocol.Code_WRONG_CLUSTER,
			"membership is that of cluster %016x, but the volume belongs to %016x", next.ClusterId, ownID)
	}
	err := v.replaceMembership(ctx, next)
	if err == nil {
		v.hasReceivedMembership.Store(true)
	}
	return &protocol.Empty{}, err
}

// replaceMembership fails if the volume has a later membership of the same cluster. It adds the recorded volumes that
// next lacks to next, and the ended terms that its sender cannot know.
func (v *volume) replaceMembership(ctx context.Context, next *protocol.Membership) error {
	if err := v.membershipLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer v.membershipLock.Release(1)
	if stored := v.membership.Load(); stored.GetClusterId() == next.ClusterId &&
		cmp.Or(cmp.Compare(next.Term, stored.GetTerm()), cmp.Compare(next.Index, stored.GetIndex())) < 0 {
		return protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
			"membership has term %d and index %d, expected at least term %d and index %d",
			next.Term, next.Index, stored.Term, stored.Index)
	}
	addUnlistedVolumes(next, v.membership.Load().GetVolumes())
	for _, term := range v.membership.Load().GetEndedTerms() {
		if term.ClusterId != next.ClusterId || lacksVersion0Term(next, term.TermId) {
			next.EndedTerms = append(next.EndedTerms, term)
		}
	}
	return v.writeMembership(next)
}

// lacksVersion0Term reports whether termID is the number of a recent term that membership omits. Terms of cluster
// version 0 are recorded by number, and a coordinator forgets their ends when it restarts.
func lacksVersion0Term(membership *protocol.Membership, termID uint64) bool {
	const maxTermDistance = 256
	return termID < membership.Term && membership.Term-termID <= maxTermDistance &&
		!slices.ContainsFunc(membership.EndedTerms, func(term *protocol.Mark) bool {
			return term.ClusterId == membership.ClusterId && term.TermId == termID
		})
}

// addUnlistedVolumes adds those of records that membership lacks.
func addUnlistedVolumes(membership *protocol.Membership, records []*protocol.RecordedVolume) {
	isListed := make(map[uint64]bool, len(membership.Volumes))
	for _, record := range membership.Volumes {
		isListed[record.DiskHash] = true
	}
	for _, record := range records {
		if !isListed[record.DiskHash] {
			record = record.CloneVT()
			record.IsUnlisted, membership.Volumes = true, append(membership.Volumes, record)
		}
	}
}

// forgetUnlistedVolumes keeps a volume that an operator has given up from failing the recovery after a later restore.
// It also drops the ended terms of earlier clusters, whose recovery can no longer be repeated.
func (v *volume) forgetUnlistedVolumes(ctx context.Context) error {
	return v.editMembership(ctx, func(stored *protocol.Membership) {
		stored.Volumes = slices.DeleteFunc(stored.Volumes, (*protocol.RecordedVolume).GetIsUnlisted)
		stored.EndedTerms = slices.DeleteFunc(stored.EndedTerms, func(term *protocol.Mark) bool {
			return term.ClusterId != stored.ClusterId
		})
	})
}

// editMembership durably applies edit to a copy of the membership, or to an empty one.
func (v *volume) editMembership(ctx context.Context, edit func(*protocol.Membership)) error {
	if err := v.membershipLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer v.membershipLock.Release(1)
	stored := cmp.Or(v.membership.Load(), &protocol.Membership{})
	next := stored.CloneVT()
	if edit(next); next.EqualVT(stored) {
		return nil
	}
	return v.writeMembership(next)
}

// writeMembership requires membershipLock.
func (v *volume) writeMembership(next *protocol.Membership) error {
	content, err := next.MarshalVT()
	if err == nil {
		err = disk.WriteStateFile(v.config.FS, v.getMembershipPath(), membershipFormatVersion, content)
	}
	if err == nil {
		v.membership.Store(next)
	}
	return err
}
