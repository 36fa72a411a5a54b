package volume

import (
	"github.com/zalvora/zalstore/internal/consensus/witness"
	"github.com/zalvora/zalstore/internal/protocol"
)

// fence keeps coordinators that were paused or cut off during a restore from acknowledging writes (R17). Their commits
// need no witness while every voter runs.
type fence struct {
	register *witness.Witness
}

// isFenced reports whether another cluster has enrolled the register. If that restore has failed, the leader enrolls it
// again.
func (v *volume) isFenced() bool {
	id, ownID := v.fence.register.GetClusterID(), v.status.Load().ClusterID
	return id != 0 && ownID != 0 && id != ownID
}

// requiresNonce keeps a leader of an earlier release, which sets neither keeps_fence nor a nonce, from undoing a fence.
// A leader without witnesses claims the register of a moving volume without a nonce. That must not undo a recent fence,
// whose restore has run after the move was requested.
func (v *volume) requiresNonce(clusterID protocol.ClusterID, isRecent bool) bool {
	current := v.status.Load()
	return clusterID == current.ClusterID && (isRecent || !current.registersAsMoving())
}

// registersAsMoving returns the value of RegisterVolume.IsMoving.
func (s *status) registersAsMoving() bool {
	return s.isMoving() || s.markState == protocol.MarkState_MARK_DISMISSED || s.isUnlisted
}

func (v *volume) newFenceError() error {
	return protocol.Errorf(protocol.Code_UNAVAILABLE, "a restore has fenced volume %d", v.status.Load().VolumeID)
}
