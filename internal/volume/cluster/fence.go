package cluster

import (
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
)

// A fence keeps coordinators that were paused or cut off during a restore from acknowledging writes (R17). Their
// commits need no witness while every voter runs.

// isFenced reports whether another cluster has enrolled the register. If that restore has failed, the leader enrolls it
// again.
func (m *Member) isFenced() bool {
	id, ownID := m.witness.GetClusterID(), m.status.Load().ClusterID
	return id != 0 && ownID != 0 && id != ownID
}

// requiresNonce keeps the volume's own leader from undoing a fence that it has not read. A leader of an earlier release
// sends no nonce while it lacks witnesses, and may take the register only from the cluster that the volume is leaving.
func (m *Member) requiresNonce(claimantID, holderID protocol.ClusterID) bool {
	return claimantID == m.status.Load().ClusterID && holderID != m.clusterIDAtStart
}

// describeVolume lets a coordinator tell a fence from another cluster's volume at the address of its witness.
func (m *Member) describeVolume(reply *consensuspb.WitnessRegister) {
	current := m.status.Load()
	if reply.VolumeId = current.VolumeID; current.VolumeID != 0 && current.ClusterID == reply.ClusterId {
		reply.MemberDiskHash = protocol.HashDiskID(current.DiskID[:])
	}
}

// registersAsMoving returns the value of RegisterVolume.IsMoving.
func (s *Status) registersAsMoving() bool {
	return s.isMoving() || s.markState == protocol.MarkState_MARK_DISMISSED || s.isUnlisted
}

func (m *Member) newFenceError() error {
	return protocol.Errorf(protocol.Code_UNAVAILABLE, "a restore has fenced volume %d", m.status.Load().VolumeID)
}

// checkEnrollment keeps a restore, or a superseded leader, from taking the witness register of a working cluster.
func (m *Member) checkEnrollment(clusterID protocol.ClusterID) error {
	if ownID := m.status.Load().ClusterID; clusterID != ownID && m.CanCallCoordinators() {
		return protocol.Errorf(protocol.Code_WRONG_CLUSTER, "the volume belongs to cluster %016x, which has a leader",
			ownID)
	}
	return nil
}
