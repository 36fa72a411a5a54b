package volume

import (
	"errors"
	"fmt"
	"time"

	"github.com/zalvora/zalstore/internal/protocol"
)

var errStopping = errors.New("the volume is stopping")

// checkReadiness returns the reason why the volume cannot do its work, or nil.
func (v *volume) checkReadiness() error {
	switch heardTime := *v.leaderHeardTime.Load(); {
	case v.isStopping.Load():
		return errStopping
	case v.hasUnlinkedFiles():
		return errors.New("files of the data directory were unlinked")
	case v.isDiskHung():
		return fmt.Errorf("a disk operation has not completed for %v", protocol.HungDiskTimeout)
	case !heardTime.IsZero() && time.Since(heardTime) >= failureLogInterval:
		return fmt.Errorf("no coordinator with a leader has answered a heartbeat for %v", failureLogInterval)
	case v.isFenced():
		return v.newFenceError()
	default:
		return v.status.Load().checkAccess(accessVote)
	}
}

// publishReadiness reports the result of checkReadiness, and returns its text.
func (v *volume) publishReadiness() (unreadyReason string) {
	v.readinessMutex.Lock()
	defer v.readinessMutex.Unlock()
	err := v.checkReadiness()
	if v.config.SetReadiness(err); err != nil {
		return err.Error()
	}
	return ""
}
