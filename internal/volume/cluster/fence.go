package cluster

import "github.com/zalvora/zalstore/internal/protocol"

// A fence keeps coordinators that were paused or cut off during a restore from acknowledging writes (R17). Their
// commits need no witness while every voter runs.

// isFenced reports whether another cluster has enrolled the register. If that restore has failed, the leader enrolls it
// again.
func (m *Member) isFenced() bool {
	id, ownID := m.witness.GetClusterID(), m.status.Load().ClusterID
	return id != 0 && ownID != 0 && id != ownID
}

// requiresNonce keeps a leader of an earlier release, which sets neither keeps_fence nor a nonce, from undoing a fence.
// A leader without witnesses claims the register of a moving volume without a nonce. That must not undo a recent fence,
// whose restore has run after the move was requested.
func (m *Member) requiresNonce(clusterID protocol.ClusterID, isRecent bool) bool {
	current := m.status.Load()
	return clusterID == current.ClusterID && (isRecent || !current.registersAsMoving())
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
