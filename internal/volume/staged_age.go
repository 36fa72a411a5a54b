package volume

import (
	"sync/atomic"
	"time"

	"github.com/zalvora/zalstore/internal/chunkstore"
	"github.com/zalvora/zalstore/internal/protocol"
)

// stagedAgeMonitor notices a replica that stays staged. IDs rise with time, so that replica has the lowest.
type stagedAgeMonitor struct {
	oldestID  protocol.TransactionID
	firstSeen time.Time
	// isOverdue may be read by any goroutine.
	isOverdue atomic.Bool
}

func (m *stagedAgeMonitor) update(store *chunkstore.Store) {
	var oldestID protocol.TransactionID
	for entry := range store.IterateStagedReplicas() {
		oldestID = entry.TransactionID
		break
	}
	if oldestID != m.oldestID {
		m.oldestID, m.firstSeen = oldestID, time.Now()
	}
	m.isOverdue.Store(oldestID != 0 && time.Since(m.firstSeen) > protocol.StagedReplicaDeadline)
}

// IsResolutionOverdue reports whether a replica has stayed staged for protocol.StagedReplicaDeadline.
func (v *volume) IsResolutionOverdue() bool {
	return v.stagedAge.isOverdue.Load()
}
