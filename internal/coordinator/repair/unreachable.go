package repair

import (
	"time"

	"github.com/zalvora/zalstore/internal/coordinator/liveness"
	"github.com/zalvora/zalstore/internal/protocol"
)

// silence is a time in which a volume has sent heartbeats, but has neither answered the leader nor stored a put.
type silence struct {
	startTime time.Time
	// duration ends at the last probe.
	duration time.Duration
	// epoch and logPosition are those of the volume's last committed vote.
	epoch, logPosition uint64
}

// RecordUnreachableVolumes takes all volumes that have failed the leader's latest probe. Calls must not overlap.
func (m *Manager) RecordUnreachableVolumes(volumes *liveness.Snapshot, ids []protocol.VolumeID) {
	m.suspectDestinations(volumes, ids...)
	previous, current := m.getSilences(), map[protocol.VolumeID]silence{}
	for _, id := range ids {
		epoch, logPosition := m.config.Store.GetRequiredPosition(id)
		// A vote shows that clients reach the volume, so the fault is the leader's.
		next, isKnown := previous[id]
		if !isKnown || next.epoch != epoch || next.logPosition != logPosition {
			next = silence{startTime: time.Now(), epoch: epoch, logPosition: logPosition}
		}
		next.duration = time.Since(next.startTime)
		current[id] = next
	}
	m.silences.Store(&current)
}

func (m *Manager) getSilences() map[protocol.VolumeID]silence {
	if silences := m.silences.Load(); silences != nil {
		return *silences
	}
	return nil
}

// isLongUnreachable reports whether the replicas of volume are copied as those of a lost one would be (R22).
func (m *Manager) isLongUnreachable(volumes *liveness.Snapshot, volume *liveness.Volume) bool {
	silences := m.getSilences()
	last, isSilent := silences[volume.VolumeId]
	return isSilent && last.duration >= m.config.VolumeLostTimeout && !volume.IsInMaintenance() &&
		!exceedsOutageLimit(len(silences), volumes.ServingCount)
}
