package liveness

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/zalvora/zalstore/internal/protocol"
)

// freshness dates heartbeats by the clock. The tracker's other durations exclude a pause of this coordinator, which
// is safe for declaring a volume down, but not for relying on it being live.
type freshness struct {
	// tickTimes holds the times of the last ticks, oldest first. A heartbeat may have waited in its socket during a
	// pause, so it is dated by the oldest, after which this process has run for at least one whole tick.
	tickTimes [3]time.Time
	// expiry is the time at which fewer than protocol.MinLiveVolumeCount serving volumes have a recent heartbeat.
	expiry atomic.Pointer[time.Time]
}

func (f *freshness) getHeartbeatTime() time.Time {
	return f.tickTimes[0]
}

func (f *freshness) recordTick() {
	copy(f.tickTimes[:], f.tickTimes[1:])
	f.tickTimes[len(f.tickTimes)-1] = time.Now()
}

// updateFreshness requires t.mutex.
func (t *Tracker) updateFreshness() {
	var latest [protocol.MinLiveVolumeCount]time.Time
	for _, volume := range t.volumes {
		if history := t.getHistory(volume.VolumeId); history.health.IsServing && history.heartbeatTime.After(latest[0]) {
			latest[0] = history.heartbeatTime
			slices.SortFunc(latest[:], time.Time.Compare)
		}
	}
	t.freshness.expiry.Store(new(latest[0].Add(protocol.HeartbeatTimeout)))
}

// HasRecentHeartbeats reports whether protocol.MinLiveVolumeCount serving volumes have sent a heartbeat within
// protocol.HeartbeatTimeout, including any time for which this coordinator was paused.
func (t *Tracker) HasRecentHeartbeats() bool {
	expiry := t.freshness.expiry.Load()
	return expiry != nil && time.Now().Before(*expiry)
}
