package coordinator

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/consensus/quorum"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
)

const (
	markCheckInterval = 50 * time.Millisecond
	// minMarkCheckDuration lets the running volumes report that the metadata does not list.
	minMarkCheckDuration = 2 * protocol.HeartbeatInterval
)

// markCheck is the progress of a coordinator in ruling out that its start was part of a rollback (R20).
type markCheck struct {
	// hasCheckedRunning means that the marks of the running volumes are contained or logged. Requests wait for it.
	hasCheckedRunning atomic.Bool
	// hasCheckedAll extends that to the volumes that were down. Whatever destroys data without a request waits for it.
	hasCheckedAll atomic.Bool
	// awaitsFirstVolume applies to a sole voter without witnesses and to a restored cluster, which start without any
	// volume. Only a volume can tell that their state is an old copy.
	awaitsFirstVolume atomic.Bool
	// uncheckedNames holds the volumes for which hasCheckedAll waits.
	uncheckedNames atomic.Pointer[[]string]
}

func (m *markCheck) setComplete() {
	m.hasCheckedRunning.Store(true)
	m.hasCheckedAll.Store(true)
}

func (m *markCheck) listUncheckedVolumes() []string {
	if names := m.uncheckedNames.Load(); names != nil && m.hasCheckedRunning.Load() && !m.hasCheckedAll.Load() {
		return *names
	}
	return nil
}

// runMarkCheck returns once the check is complete or ctx is done.
func (c *coordinator) runMarkCheck(ctx context.Context) {
	defer async.StartPeriodic(ctx, markCheckInterval, c.inheritMarkCheck)()
	isChecked, firstReadTime := map[protocol.VolumeID]bool{}, time.Time{}
	isListed := map[protocol.VolumeID]bool{}
	for _, volume := range c.store.ListVolumes() {
		isListed[volume.VolumeId] = true
	}
	for delay := minMarkCheckDuration; async.Sleep(ctx, delay) && !c.marks.hasCheckedAll.Load(); {
		delay = markCheckInterval
		// After the read, the store contains each of these marks unless it was rolled back.
		heartbeats := c.liveness.ListCurrentHeartbeats()
		if c.node.WaitForRead(ctx) != nil {
			continue
		}
		if firstReadTime.IsZero() {
			firstReadTime = time.Now()
		}
		c.checkMarks(heartbeats, isChecked, isListed, time.Since(firstReadTime) < protocol.HeartbeatTimeout)
	}
}

// checkMarks adds the senders of heartbeats to isChecked and advances c.marks. isListed holds the volumes that the
// store had at its start. If awaitsSilent, a volume without a heartbeat may still be starting.
func (c *coordinator) checkMarks(
	heartbeats []*protocol.Heartbeat, isChecked, isListed map[protocol.VolumeID]bool, awaitsSilent bool,
) {
	mayBeAhead := map[protocol.VolumeID]bool{}
	for _, heartbeat := range heartbeats {
		id := heartbeat.VolumeId
		if isContained, _ := c.store.CheckMark(c.getEffectiveMark(heartbeat)); isContained {
			isChecked[id] = true
		} else if c.store.GetVolume(id).CanBecomeAhead() && c.isMarkCredible(heartbeat) {
			mayBeAhead[id] = true
		}
	}
	hasUnloggedMark := len(mayBeAhead) > 0
	var uncheckedNames []string
	areAllLost, lacksWitnesses := true, c.node.MayHaveForked()
	// A volume that has joined since the start may have no mark from the lost history.
	awaitsListed, hasCheckedListed := false, false
	for _, volume := range c.liveness.GetSnapshot().Volumes {
		hasCheckedListed = hasCheckedListed || isListed[volume.VolumeId] && isChecked[volume.VolumeId]
		if isChecked[volume.VolumeId] || volume.IsReplaced || !volume.CanBecomeAhead() {
			continue
		}
		if volume.AwaitsMove {
			lacksWitnesses = lacksWitnesses || !volume.IsLost()
			awaitsListed = awaitsListed || isListed[volume.VolumeId] && !volume.IsLost()
			if awaitsSilent && !volume.IsLost() {
				mayBeAhead[volume.VolumeId], areAllLost = true, false
			}
			continue
		}
		uncheckedNames = append(uncheckedNames, volume.Name)
		isDrained := !volume.IsActive() && c.store.GetReplicaCount(volume.VolumeId) == 0
		areAllLost = areAllLost && (volume.IsLost() || isDrained) && !awaitsSilent
		if awaitsSilent && !volume.IsLost() {
			mayBeAhead[volume.VolumeId] = true
		}
	}
	c.marks.uncheckedNames.Store(&uncheckedNames)
	c.marks.awaitsFirstVolume.Store(lacksWitnesses && len(isChecked) == 0 || awaitsListed && !hasCheckedListed)
	switch count := uint64(len(mayBeAhead)); {
	case c.marks.awaitsFirstVolume.Load():
	// The cluster must do without as many lost or drained volumes as its fault bound allows.
	case areAllLost && len(uncheckedNames) < protocol.ReplicaCount && !hasUnloggedMark:
		c.marks.setComplete()
	case count == 0 || count+c.store.CountAheadVolumes() < protocol.RollbackVolumeCount:
		c.marks.hasCheckedRunning.Store(true)
	}
}

// inheritMarkCheck completes the check if another voter has, because that one has been running since. It must have
// applied the present term, because one that ran through a rollback of the others has checked another history.
func (c *coordinator) inheritMarkCheck(ctx context.Context) {
	status := c.node.GetStatus()
	if status.LeaderAddress == "" || c.store.GetAppliedState().Term != status.Term || c.marks.hasCheckedAll.Load() {
		return
	}
	others := slices.DeleteFunc(status.ListVoters(), func(address string) bool {
		return address == c.config.AdvertiseAddress
	})
	request := &protocol.ViewRequest{VolumesVersion: c.liveness.GetSnapshot().RoutesVersion}
	start := func(address string, callback func(*protocol.View, *buffer.Buffer, error)) rpc.Call {
		return protocol.MethodGetView.Start(c.client.GetPeer(address), request, nil, callback)
	}
	_, _ = quorum.Gather(ctx, quorum.QueryTimeout, others, start, func(views map[string]*protocol.View) bool {
		for _, view := range views {
			if view.HasCheckedMarks && view.TermId == c.store.GetTermID() && view.ClusterId == status.ClusterID &&
				view.LeaderAddress == status.LeaderAddress {
				c.marks.setComplete()
			}
		}
		return c.marks.hasCheckedAll.Load()
	})
}

// checkMarksAreKnown fails until the marks of the running volumes have been checked.
func (c *coordinator) checkMarksAreKnown() error {
	if !c.marks.hasCheckedRunning.Load() {
		return protocol.Errorf(protocol.Code_UNAVAILABLE,
			"coordinator %s has started, and the volumes' marks have not yet ruled out a rollback; see 'zalstore status'",
			c.config.AdvertiseAddress)
	}
	return nil
}
