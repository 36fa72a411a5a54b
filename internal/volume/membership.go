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

func (v *volume) handleGetMembership(context.Context, *protocol.Empty) (*protocol.MembershipReport, error) {
	report := &protocol.MembershipReport{
		DiskHash: protocol.HashDiskID(v.status.Load().DiskID[:]), ProcessHash: protocol.HashProcessID(v.processID),
	}
	if report.Membership = v.membership.Load().CloneVT(); report.Membership != nil {
		report.Membership.Volumes = nil
	}
	report.Mark, _ = v.history.Load().getLatestMark()
	return report, nil
}

func (v *volume) handleRecordMembership(ctx context.Context, next *protocol.Membership) (*protocol.Empty, error) {
	if ownID := v.status.Load().ClusterID; next.ClusterId != ownID {
		return nil, protocol.Errorf(protocol.Code_WRONG_CLUSTER,
			"membership is that of cluster %016x, but the volume belongs to %016x", next.ClusterId, ownID)
	}
	return &protocol.Empty{}, v.replaceMembership(ctx, next)
}

// replaceMembership fails if the volume has a later membership of the same cluster. It adds the recorded volumes that
// next lacks to next.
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
	isListed := make(map[uint64]bool, len(next.Volumes))
	for _, record := range next.Volumes {
		isListed[record.DiskHash] = true
	}
	for _, record := range v.membership.Load().GetVolumes() {
		if !isListed[record.DiskHash] {
			record = record.CloneVT()
			record.IsUnlisted, next.Volumes = true, append(next.Volumes, record)
		}
	}
	return v.writeMembership(next)
}

// forgetUnlistedVolumes keeps a volume that an operator has given up from failing the recovery after a later restore.
func (v *volume) forgetUnlistedVolumes(ctx context.Context) error {
	if err := v.membershipLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer v.membershipLock.Release(1)
	next := v.membership.Load().CloneVT()
	if next == nil {
		return nil
	}
	next.Volumes = slices.DeleteFunc(next.Volumes, (*protocol.RecordedVolume).GetIsUnlisted)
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
