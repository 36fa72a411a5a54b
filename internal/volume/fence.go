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

func (v *volume) newFenceError() error {
	return protocol.Errorf(protocol.Code_UNAVAILABLE, "a restore has fenced volume %d", v.status.Load().VolumeID)
}
