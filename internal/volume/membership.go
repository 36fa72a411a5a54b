package volume

import (
	"cmp"
	"context"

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
	return &protocol.MembershipReport{
		Membership: v.membership.Load(), DiskHash: protocol.HashDiskID(v.status.Load().DiskID[:]),
	}, nil
}

func (v *volume) handleRecordMembership(ctx context.Context, next *protocol.Membership) (*protocol.Empty, error) {
	if ownID := v.status.Load().ClusterID; next.ClusterId != ownID {
		return nil, protocol.Errorf(protocol.Code_WRONG_CLUSTER,
			"membership is that of cluster %016x, but the volume belongs to %016x", next.ClusterId, ownID)
	}
	return &protocol.Empty{}, v.replaceMembership(ctx, next)
}

// replaceMembership fails if the volume has a later membership of the same cluster.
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
	content, err := next.MarshalVT()
	if err == nil {
		err = disk.WriteStateFile(v.config.FS, v.getMembershipPath(), membershipFormatVersion, content)
	}
	if err == nil {
		v.membership.Store(next)
	}
	return err
}
