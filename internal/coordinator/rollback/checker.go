// Package rollback detects that the coordinators' metadata has returned to an earlier state (R20). The leader's Issuer
// gives the volumes marks of the log, and each coordinator's Checker compares those with its store.
package rollback

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/consensus"
	"github.com/zalvora/zalstore/internal/coordinator/liveness"
	"github.com/zalvora/zalstore/internal/metadata"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/quorum"
	"github.com/zalvora/zalstore/internal/rpc"
)

const (
	markCheckInterval = 50 * time.Millisecond
	// minMarkCheckDuration lets the running volumes report that the metadata does not list.
	minMarkCheckDuration = 2 * protocol.HeartbeatInterval
)

// Config holds the dependencies of a Checker.
type Config struct {
	// Address is the advertised address of this coordinator.
	Address  string
	Node     *consensus.Node
	Store    *metadata.Store
	Liveness *liveness.Tracker
	Client   *rpc.Client
	// GetIssuer returns nil unless this coordinator leads.
	GetIssuer func() *Issuer
}

// Checker rules out that a coordinator's start was part of a rollback. It is safe for concurrent use.
type Checker struct {
	config Config
	// hasCheckedRunning means that the marks of the running volumes are contained or logged. Requests wait for it.
	hasCheckedRunning atomic.Bool
	// hasCheckedAll extends that to the volumes that were down. Whatever destroys data without a request waits for it.
	hasCheckedAll atomic.Bool
	// awaitsFirstVolume applies to a sole voter without witnesses and to a restored cluster, which start without any
	// volume. Only a volume can tell that their state is an old copy.
	awaitsFirstVolume atomic.Bool
	// awaitsFirstMove is the second of those cases, in which a new disk does not suffice.
	awaitsFirstMove atomic.Bool
	// uncheckedNames holds the volumes for which hasCheckedAll waits.
	uncheckedNames atomic.Pointer[[]string]
}

// NewChecker returns a Checker that refuses requests until Run has checked the marks.
func NewChecker(config Config) *Checker {
	return &Checker{config: config}
}

// HasCheckedAll reports whether the check covers the volumes that were down at the start.
func (c *Checker) HasCheckedAll() bool {
	return c.hasCheckedAll.Load()
}

// CheckReadiness fails while the check waits for volumes that are expected to run.
func (c *Checker) CheckReadiness() error {
	// A deployment may start the volumes only once the coordinators are ready.
	if c.awaitsFirstVolume.Load() {
		return nil
	}
	return c.checkMarksAreKnown()
}

func (c *Checker) setComplete() {
	c.hasCheckedRunning.Store(true)
	c.hasCheckedAll.Store(true)
}

// ListUncheckedVolumes returns the names of the volumes for which HasCheckedAll waits.
func (c *Checker) ListUncheckedVolumes() []string {
	if names := c.uncheckedNames.Load(); names != nil && c.hasCheckedRunning.Load() && !c.hasCheckedAll.Load() {
		return *names
	}
	return nil
}

// Run returns once the check is complete or ctx is done.
func (c *Checker) Run(ctx context.Context) {
	defer async.StartPeriodic(ctx, markCheckInterval, c.inheritMarkCheck)()
	isChecked, firstReadTime := map[protocol.VolumeID]bool{}, time.Time{}
	for delay := minMarkCheckDuration; async.Sleep(ctx, delay) && !c.hasCheckedAll.Load(); {
		delay = markCheckInterval
		// After the read, the store contains each of these marks unless it was rolled back.
		heartbeats := c.config.Liveness.ListCurrentHeartbeats()
		if c.config.Node.WaitForRead(ctx) != nil {
			continue
		}
		if firstReadTime.IsZero() {
			firstReadTime = time.Now()
		}
		c.checkMarks(heartbeats, isChecked, time.Since(firstReadTime) < protocol.HeartbeatTimeout)
	}
}

// checkMarks adds the senders of heartbeats to isChecked and advances the check. If awaitsSilent, a volume without a
// heartbeat may still be starting.
func (c *Checker) checkMarks(
	heartbeats []*protocol.Heartbeat, isChecked map[protocol.VolumeID]bool, awaitsSilent bool,
) {
	mayBeAhead := map[protocol.VolumeID]bool{}
	for _, heartbeat := range heartbeats {
		id := heartbeat.VolumeId
		if isContained, _ := c.config.Store.CheckMark(c.getEffectiveMark(heartbeat)); isContained {
			isChecked[id] = true
		} else if c.config.Store.GetVolume(id).CanBecomeAhead() && c.isMarkCredible(heartbeat) {
			mayBeAhead[id] = true
		}
	}
	hasUnloggedMark := len(mayBeAhead) > 0
	var uncheckedNames []string
	areAllLost := true
	awaitsMove, hasCheckedMoved := false, false
	for _, volume := range c.config.Liveness.GetSnapshot().Volumes {
		hasCheckedMoved = hasCheckedMoved || isChecked[volume.VolumeId] && c.hasMoved(volume)
		if isChecked[volume.VolumeId] || volume.IsReplaced || !volume.CanBecomeAhead() {
			continue
		}
		if volume.AwaitsMove {
			awaitsMove = awaitsMove || !volume.IsLost()
			if awaitsSilent && !volume.IsLost() {
				mayBeAhead[volume.VolumeId], areAllLost = true, false
			}
			continue
		}
		uncheckedNames = append(uncheckedNames, volume.Name)
		isDrained := !volume.IsActive() && c.config.Store.GetReplicaCount(volume.VolumeId) == 0
		areAllLost = areAllLost && (volume.IsLost() || isDrained) && !awaitsSilent
		if awaitsSilent && !volume.IsLost() {
			mayBeAhead[volume.VolumeId] = true
		}
	}
	c.uncheckedNames.Store(&uncheckedNames)
	c.awaitsFirstMove.Store(awaitsMove && !hasCheckedMoved || c.isRestoredWithoutVolumes())
	c.awaitsFirstVolume.Store(c.awaitsFirstMove.Load() || c.config.Node.MayHaveForked() && len(isChecked) == 0)
	switch count := uint64(len(mayBeAhead)); {
	case c.awaitsFirstVolume.Load():
	// The cluster must do without as many lost or drained volumes as its fault bound allows.
	case areAllLost && len(uncheckedNames) <= protocol.ToleratedVolumeLossCount && !hasUnloggedMark:
		c.setComplete()
	case count == 0 || count+c.config.Store.CountAheadVolumes() < protocol.RollbackVolumeCount:
		c.hasCheckedRunning.Store(true)
	}
}

// isRestoredWithoutVolumes reports whether the metadata was restored, and no running volume vouches for it. It may
// then be from before the volumes' move (R20) or from before 'zalstore cell add' (R33), which only they have recorded,
// so their loss proves nothing. A volume with a replica vouches too: only a cluster that has served gives it one.
func (c *Checker) isRestoredWithoutVolumes() bool {
	if len(c.config.Node.GetPredecessorIDs()) == 0 {
		return false
	}
	hasSilentVolume := false
	for _, volume := range c.config.Liveness.GetSnapshot().Volumes {
		if c.config.Liveness.GetHeartbeat(volume.VolumeId) == nil {
			hasSilentVolume = hasSilentVolume || volume.State != protocol.VolumeState_VOLUME_REMOVED
		} else if c.hasMoved(volume) || c.config.Store.GetReplicaCount(volume.VolumeId) > 0 {
			return false
		}
	}
	return hasSilentVolume
}

// hasMoved reports whether volume has moved to this cluster, or stands in for those that never will: a forced release
// is recorded on the new disks. Any other disk may have joined after a rollback, and has no mark of the lost history.
func (c *Checker) hasMoved(volume *liveness.Volume) bool {
	heartbeat := c.config.Liveness.GetHeartbeat(volume.VolumeId)
	return !volume.AwaitsMove && (heartbeat.GetIsRetaining() || heartbeat.GetHasEndedRetention())
}

// inheritMarkCheck completes the check if another voter has, because that one has been running since. It must have
// applied the present term, because one that ran through a rollback of the others has checked another history.
func (c *Checker) inheritMarkCheck(ctx context.Context) {
	status := c.config.Node.GetStatus()
	if status.LeaderAddress == "" || c.config.Store.GetAppliedState().Term != status.Term || c.hasCheckedAll.Load() {
		return
	}
	others := slices.DeleteFunc(status.ListVoters(), func(address string) bool {
		return address == c.config.Address
	})
	request := &protocol.ViewRequest{VolumesVersion: c.config.Liveness.GetSnapshot().RoutesVersion}
	start := func(address string, callback func(*protocol.View, *buffer.Buffer, error)) rpc.Call {
		return protocol.MethodGetView.Start(c.config.Client.GetPeer(address), request, nil, callback)
	}
	_, _ = quorum.Gather(ctx, quorum.QueryTimeout, others, start, func(views map[string]*protocol.View) bool {
		for _, view := range views {
			if view.HasCheckedMarks && view.TermId == c.config.Store.GetTermID() && view.ClusterId == status.ClusterID &&
				view.LeaderAddress == status.LeaderAddress {
				c.setComplete()
			}
		}
		return c.hasCheckedAll.Load()
	})
}

// checkMarksAreKnown fails until the marks of the running volumes have been checked.
func (c *Checker) checkMarksAreKnown() error {
	if c.hasCheckedRunning.Load() {
		return nil
	}
	remedy := "see 'zalstore status'"
	if c.awaitsFirstMove.Load() {
		remedy = "move a volume to the restored cluster or, if all their disks are dead, add new ones and run " +
			"'zalstore retained release --force', but never on a backup from before a 'zalstore cell add'"
	}
	return protocol.Errorf(protocol.Code_UNAVAILABLE,
		"coordinator %s has started, and the volumes' marks have not yet ruled out a rollback; %s",
		c.config.Address, remedy)
}

// CheckNotRolledBack refuses every request of a client and every erasure while enough volumes are ahead, or may turn
// out to be (R20).
func (c *Checker) CheckNotRolledBack() error {
	// The marks are logged before they count as known, so the count is read last.
	unknownErr := c.checkMarksAreKnown()
	if count := c.config.Store.CountAheadVolumes(); count >= protocol.RollbackVolumeCount {
		return protocol.Errorf(protocol.Code_UNAVAILABLE,
			"the coordinators were rolled back: %d volumes have seen changes that the metadata lacks; "+
				"see 'zalstore status'",
			count)
	}
	return unknownErr
}
