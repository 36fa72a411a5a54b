package volume

import (
	"sync/atomic"
	"time"

	"github.com/zalvora/zalstore/internal/consensus/witness"
	"github.com/zalvora/zalstore/internal/protocol"
)

// fenceDetectionTimeout exceeds the time in which a running leader reads the witnesses, and stops if they are fenced.
const fenceDetectionTimeout = 10 * time.Second

// fence keeps coordinators that were paused or cut off during a restore from acknowledging writes (R17). Their commits
// need no witness while every voter runs.
type fence struct {
	register *witness.Witness
	// contactStartTime is when the volume first heard of a leader after a gap.
	contactStartTime atomic.Pointer[time.Time]
}

func (v *volume) recordLeaderContact() {
	now := time.Now()
	if now.Sub(*v.leaderHeardTime.Load()) > 2*protocol.HeartbeatInterval {
		v.fence.contactStartTime.Store(&now)
	}
	v.leaderHeardTime.Store(&now)
}

// isFenced reports whether another cluster has enrolled the register. A leader that continues nevertheless shows that
// the restore has failed, so the volume then votes again.
func (v *volume) isFenced() bool {
	if id := v.fence.register.GetClusterID(); id == 0 || id == v.status.Load().ClusterID {
		return false
	}
	return !v.canCallCoordinators() || time.Since(*v.fence.contactStartTime.Load()) < fenceDetectionTimeout
}
