package liveness

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	tickInterval = 100 * time.Millisecond
	// A volume that was down is not preferred until it has been live for its recovery delay. The delay doubles with
	// each outage, and is forgotten after flapWindow without one.
	minRecoveryDelay = time.Second
	maxRecoveryDelay = 16 * time.Second
	flapWindow       = 2 * maxRecoveryDelay
	// reconnectionDuration follows a silence. The other nodes' connections to the volume return later than its own,
	// because TCP backs off, and a put that needs its failure domain would wait for them (journal/zones.md).
	reconnectionDuration = 3 * time.Second
	// uptimePerDowntime is the time that a volume must be live to cancel one unit of its downtime.
	uptimePerDowntime = 4
	// restartWindow is the time after a registration at which the earlier ones are forgotten.
	restartWindow = 10 * time.Minute
	// firstHeartbeatTimeout is the time that running volumes get to reach a coordinator that has started.
	firstHeartbeatTimeout = 2 * protocol.HeartbeatTimeout
)

// history is what the tracker has observed of one volume. Its durations are sums of ticks, not differences of clock
// readings, so a pause of this coordinator counts against no volume.
type history struct {
	heartbeat *protocol.Heartbeat
	// connectionClosed belongs to the connection that delivered heartbeat.
	connectionClosed <-chan struct{}
	heartbeatAge     time.Duration
	// heartbeatTime is the earliest time at which heartbeat can have reached this machine.
	heartbeatTime time.Time
	// senderStartTime is when the heartbeats of the present sender began.
	senderStartTime time.Time
	votes           voteScore

	loggedEpoch uint64
	health      Health
	// hasBeenLive means that health.IsLive has been set since this coordinator started.
	hasBeenLive bool
	// wasSilent means that the last outage began without a close of the heartbeats' connection.
	wasSilent bool
	// stateDuration is the time since health.IsLive or loggedEpoch changed.
	stateDuration time.Duration
	recoveryDelay time.Duration
	// downtime adds up the outages across short returns and registrations (R22).
	downtime time.Duration
	// epochAge is the time since loggedEpoch changed, and restartCount the number of its changes within restartWindow
	// of each other.
	epochAge     time.Duration
	restartCount uint32
}

func (h *history) advanceDowntime(volume *protocol.Volume, lostTimeout time.Duration) {
	switch {
	case volume.State == protocol.VolumeState_VOLUME_LOST:
		// A volume that returns is lost again after a tenth of the timeout, not after one missed heartbeat.
		h.downtime = min(h.downtime, lostTimeout-lostTimeout/10)
	case h.health.IsLive:
		h.downtime = max(h.downtime-tickInterval/uptimePerDowntime, 0)
	default:
		h.downtime = min(h.downtime+tickInterval, lostTimeout)
	}
}

func (h *history) isHeartbeatCurrent() bool {
	select {
	case <-h.connectionClosed:
		return false
	default:
		return h.heartbeat != nil && h.heartbeatAge < protocol.HeartbeatTimeout
	}
}

// isFromDuplicate reports whether heartbeat comes from another process than the volume's running one, without the
// registration that would replace it. The sender runs on a copy of the volume's directory, or is no volume at all.
func (h *history) isFromDuplicate(heartbeat *protocol.Heartbeat) bool {
	return h.isHeartbeatCurrent() && heartbeat.ProcessId != h.heartbeat.ProcessId && h.heartbeat.Epoch != 0 &&
		(heartbeat.Epoch != h.loggedEpoch || h.heartbeat.Epoch == h.loggedEpoch)
}

func (h *history) updateHealth(volume *protocol.Volume) {
	isLive := h.isHeartbeatCurrent() && h.heartbeat.Epoch >= volume.Epoch && !h.heartbeat.IsDiskHung &&
		volume.State != protocol.VolumeState_VOLUME_LOST
	if h.health.IsLive && !isLive {
		if h.stateDuration >= flapWindow {
			h.recoveryDelay = 0
		}
		h.recoveryDelay = min(max(2*h.recoveryDelay, minRecoveryDelay), maxRecoveryDelay)
		h.wasSilent = h.heartbeatAge >= protocol.HeartbeatTimeout
	}
	if volume.Epoch != h.loggedEpoch && h.loggedEpoch != 0 && h.epochAge > 0 {
		h.epochAge, h.restartCount = 0, h.restartCount+1
	} else if h.epochAge >= restartWindow {
		h.restartCount = 0
	}
	if isLive != h.health.IsLive || volume.Epoch != h.loggedEpoch {
		h.stateDuration, h.loggedEpoch = 0, volume.Epoch
	}
	h.health.IsLive, h.hasBeenLive = isLive, h.hasBeenLive || isLive
	h.health.HasUnlinkedFiles = isLive && h.heartbeat.HasUnlinkedFiles
	h.health.IsFlapping = isLive && h.recoveryDelay == maxRecoveryDelay && h.stateDuration < flapWindow
	h.health.IsServing = isLive && !volume.NeedsAudit
	h.health.IsWritable = h.health.IsServing && h.heartbeat.IsWritable &&
		volume.State == protocol.VolumeState_VOLUME_ACTIVE
	h.health.IsPreferred = h.health.IsWritable && h.stateDuration >= h.recoveryDelay
	h.health.IsReconnecting = isLive && h.wasSilent && h.stateDuration < reconnectionDuration
	h.wasSilent = h.wasSilent && (!isLive || h.health.IsReconnecting)
	h.votes.updateHealth(&h.health)
}

// Tracker combines heartbeats with the logged state of the volumes. It is safe for concurrent use.
type Tracker struct {
	logger      *slog.Logger
	lostTimeout time.Duration
	snapshot    atomic.Pointer[Snapshot]
	tickCount   atomic.Int64

	mutex         sync.Mutex
	volumes       []*protocol.Volume
	histories     map[protocol.VolumeID]*history
	healthVersion uint64
	// hasNewUsage means that a heartbeat has outdated the usage in the snapshot.
	hasNewUsage bool
	freshness   freshness
	// voteIntervalAge is the part of the current LatencyInterval that has passed. voteLimits are those of the last.
	voteIntervalAge time.Duration
	voteLimits      voteLimits
}

// NewTracker returns a tracker without volumes.
func NewTracker(logger *slog.Logger, lostTimeout time.Duration) *Tracker {
	tracker := &Tracker{logger: logger, lostTimeout: lostTimeout, histories: map[protocol.VolumeID]*history{}}
	tracker.snapshot.Store(NewSnapshot(nil))
	for range tracker.freshness.tickTimes {
		tracker.freshness.recordTick()
	}
	return tracker
}

// GetSnapshot returns the current snapshot. It is the same pointer until a volume's state, health or usage changes.
func (t *Tracker) GetSnapshot() *Snapshot {
	return t.snapshot.Load()
}

// SetVolumes replaces the logged state. volumes is in ascending volume ID.
func (t *Tracker) SetVolumes(volumes []*protocol.Volume) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.volumes = t.volumes[:0]
	for _, volume := range volumes {
		if volume.State != protocol.VolumeState_VOLUME_REMOVED {
			t.volumes = append(t.volumes, volume)
			t.updateHealth(volume)
		}
	}
	t.updateFreshness()
	t.publishSnapshot()
}

// RecordHeartbeat stores a heartbeat of this cluster, which takes effect at the next tick. The volume is down as soon
// as connectionClosed is, which detects a killed process without waiting for protocol.HeartbeatTimeout.
func (t *Tracker) RecordHeartbeat(heartbeat *protocol.Heartbeat, connectionClosed <-chan struct{}) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	history := t.getHistory(heartbeat.VolumeId)
	if history.isFromDuplicate(heartbeat) {
		return
	}
	t.hasNewUsage = t.hasNewUsage || getUsage(heartbeat) != getUsage(history.heartbeat)
	if heartbeat.ProcessId != history.heartbeat.GetProcessId() {
		history.senderStartTime = time.Now()
	}
	history.heartbeat, history.connectionClosed, history.heartbeatAge = heartbeat, connectionClosed, 0
	history.heartbeatTime = t.freshness.getHeartbeatTime()
}

// IsFromDuplicate reports whether RecordHeartbeat would ignore heartbeat.
func (t *Tracker) IsFromDuplicate(heartbeat *protocol.Heartbeat) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.getHistory(heartbeat.VolumeId).isFromDuplicate(heartbeat)
}

// IsHeartbeatConnection reports whether connectionClosed belongs to the connection of the volume's last heartbeat.
func (t *Tracker) IsHeartbeatConnection(id protocol.VolumeID, connectionClosed <-chan struct{}) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.histories[id] != nil && t.histories[id].connectionClosed == connectionClosed
}

// ListCurrentHeartbeats returns the last heartbeat of each running volume, even if the logged state lacks the volume.
func (t *Tracker) ListCurrentHeartbeats() (heartbeats []*protocol.Heartbeat) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, history := range t.histories {
		if history.isHeartbeatCurrent() {
			heartbeats = append(heartbeats, history.heartbeat)
		}
	}
	return heartbeats
}

// GetCurrentHeartbeat is GetHeartbeat, but returns nil once the sender has stopped.
func (t *Tracker) GetCurrentHeartbeat(id protocol.VolumeID) *protocol.Heartbeat {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if history := t.getHistory(id); history.isHeartbeatCurrent() {
		return history.heartbeat
	}
	return nil
}

// IsSoleSender reports whether the sender of the volume's last heartbeat has been the only one for HeartbeatTimeout.
func (t *Tracker) IsSoleSender(id protocol.VolumeID) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return time.Since(t.getHistory(id).senderStartTime) >= protocol.HeartbeatTimeout
}

// GetHeartbeat returns the volume's last heartbeat, or nil.
func (t *Tracker) GetHeartbeat(id protocol.VolumeID) *protocol.Heartbeat {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.getHistory(id).heartbeat
}

// GetDownDuration returns for how long the volume has been down in its current epoch. It counts only time in which
// this coordinator was running and some other volume was live.
func (t *Tracker) GetDownDuration(id protocol.VolumeID) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if history := t.getHistory(id); !history.health.IsLive {
		return history.stateDuration
	}
	return 0
}

// GetLostTimeout returns the downtime after which a volume is declared lost.
func (t *Tracker) GetLostTimeout() time.Duration {
	return t.lostTimeout
}

// GetDowntime returns the sum of the volume's outages, less a share of the time between them. It counts the same time
// as GetDownDuration, and stops at the tracker's lostTimeout.
func (t *Tracker) GetDowntime(id protocol.VolumeID) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.getHistory(id).downtime
}

// GetRestartCount returns protocol.VolumeStatus.RestartCount.
func (t *Tracker) GetRestartCount(id protocol.VolumeID) uint32 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.getHistory(id).restartCount
}

// Run updates the snapshot until ctx is done.
func (t *Tracker) Run(ctx context.Context) {
	async.RunPeriodically(ctx, tickInterval, t.advanceTime)
}

// WaitForFirstHeartbeats returns once a volume that is not live can be assumed to be down.
func (t *Tracker) WaitForFirstHeartbeats(ctx context.Context) error {
	for time.Duration(t.tickCount.Load())*tickInterval < firstHeartbeatTimeout && t.awaitsFirstHeartbeat() {
		if !async.Sleep(ctx, tickInterval) {
			return protocol.Errorf(protocol.Code_UNAVAILABLE, "the leader awaits the first heartbeats of the volumes")
		}
	}
	return nil
}

func (t *Tracker) awaitsFirstHeartbeat() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.ContainsFunc(t.volumes, func(volume *protocol.Volume) bool {
		return volume.State != protocol.VolumeState_VOLUME_LOST && !t.getHistory(volume.VolumeId).hasBeenLive
	})
}

func (t *Tracker) advanceTime() {
	defer t.tickCount.Add(1)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	// A coordinator that receives no heartbeat is more likely to be cut off than all volumes are to be lost.
	isIsolated := t.GetSnapshot().ServingCount == 0
	t.evaluateVoteLatencies()
	hasChanged := false
	for _, volume := range t.volumes {
		history := t.getHistory(volume.VolumeId)
		history.heartbeatAge += tickInterval
		history.epochAge += tickInterval
		if !isIsolated {
			history.stateDuration += tickInterval
			history.advanceDowntime(volume, t.lostTimeout)
		}
		hasChanged = t.updateHealth(volume) || hasChanged
	}
	t.freshness.recordTick()
	t.updateFreshness()
	if hasChanged {
		t.publishSnapshot()
	} else if t.hasNewUsage {
		t.publishUsage()
	}
}

func (t *Tracker) updateHealth(volume *protocol.Volume) (hasChanged bool) {
	history := t.getHistory(volume.VolumeId)
	previous := history.health
	history.updateHealth(volume)
	if history.health.IsLive != previous.IsLive {
		t.logger.Info(
			"volume liveness changed",
			"volume_id",
			volume.VolumeId,
			"name",
			volume.Name,
			"is_live",
			history.health.IsLive,
		)
	}
	if history.health.SlowReason != "" && previous.SlowReason == "" {
		t.logger.Info("volume is slow", "volume_id", volume.VolumeId, "name", volume.Name,
			"symptom", history.health.SlowReason, "duration", history.votes.slowDuration)
	}
	return history.health != previous
}

func (t *Tracker) getHistory(id protocol.VolumeID) *history {
	if t.histories[id] == nil {
		t.histories[id] = &history{}
	}
	return t.histories[id]
}

func (t *Tracker) publishSnapshot() {
	t.healthVersion++
	t.publishUsage()
}

// publishUsage replaces the snapshot without a change of its HealthVersion.
func (t *Tracker) publishUsage() {
	volumes := make([]*Volume, len(t.volumes))
	for index, volume := range t.volumes {
		volumes[index] = &Volume{Volume: volume, Health: t.getHistory(volume.VolumeId).health}
		volumes[index].Usage = getUsage(t.getHistory(volume.VolumeId).heartbeat)
	}
	snapshot := NewSnapshot(volumes)
	snapshot.HealthVersion, t.hasNewUsage = t.healthVersion, false
	t.snapshot.Store(snapshot)
}
