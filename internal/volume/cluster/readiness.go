package cluster

import (
	"errors"
	"fmt"
	"time"

	"github.com/zalvora/zalstore/internal/protocol"
)

var errStopping = errors.New("the volume is stopping")

// checkReadiness returns the reason why the volume cannot do its work, or nil.
func (m *Member) checkReadiness() error {
	switch heardTime := *m.leaderHeardTime.Load(); {
	case m.isStopping.Load():
		return errStopping
	case m.disk.HasUnlinkedFiles():
		return errors.New("files of the data directory were unlinked")
	case m.disk.IsDiskHung():
		return fmt.Errorf("a disk operation has not completed for %v", protocol.HungDiskTimeout)
	case !heardTime.IsZero() && time.Since(heardTime) >= failureLogInterval:
		return fmt.Errorf("no coordinator with a leader has answered a heartbeat for %v", failureLogInterval)
	case m.isFenced():
		return m.newFenceError()
	default:
		return m.status.Load().CheckAccess(AccessVote)
	}
}

// publishReadiness reports the result of checkReadiness, and returns its text.
func (m *Member) publishReadiness() (unreadyReason string) {
	m.readinessMutex.Lock()
	defer m.readinessMutex.Unlock()
	err := m.checkReadiness()
	if m.config.SetReadiness(err); err != nil {
		return err.Error()
	}
	return ""
}
