package repair

import (
	"context"
	"slices"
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
	m.suspectDestinations(volumes, scopeAllCopies, ids...)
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

func (m *Manager) isLongUnreachable(id protocol.VolumeID) bool {
	last, isSilent := m.getSilences()[id]
	return isSilent && last.duration >= m.config.VolumeLostTimeout
}

// isUnreachableAndDue reports whether all replicas of volume are copied, as those of a lost one would be (R22).
func (m *Manager) isUnreachableAndDue(volumes *liveness.Snapshot, volume *liveness.Volume) bool {
	if !m.isLongUnreachable(volume.VolumeId) || volume.IsInMaintenance() {
		return false
	}
	liveCount := 0
	for _, other := range volumes.Volumes {
		if other.IsLive {
			liveCount++
		}
	}
	return !exceedsOutageLimit(len(m.getSilences()), liveCount)
}

// findUnreachableWork is findSecondCopyWork for the chunks that have a replica on an unreachable volume.
func (c *copier) findUnreachableWork() copyWork {
	store, volumes := c.config.Store, c.config.Liveness.GetSnapshot()
	ids := selectOccupied(store, volumes, func(volume *liveness.Volume) bool {
		return c.isLongUnreachable(volume.VolumeId)
	})
	missingIDs := selectOccupied(store, volumes, func(volume *liveness.Volume) bool {
		return ids[volume.VolumeId] || isUnreadable(volume)
	})
	if !canShareChunk(store, volumes, missingIDs) {
		return copyWork{volumeIDs: ids}
	}
	return c.newVolumeWork(ids)
}

// runUnreachablePass gives each chunk with one reachable replica a second one.
func (c *copier) runUnreachablePass(ctx context.Context, getWork func() *copyWork) (repeatsAtOnce bool) {
	c.runScanPass(ctx, secondCopyReason, selectVolumesOf(getWork),
		func(volumes *liveness.Snapshot, owner *protocol.Owner, chunk *protocol.Chunk) []move {
			reachable := slices.DeleteFunc(listSources(volumes, chunk.Replicas, nil), func(source *protocol.CopySource) bool {
				return c.isLongUnreachable(source.Replica.VolumeId)
			})
			if margin := chunk.GetLayout().ComputeMargin(len(reachable)); !margin.IsReadable() || !margin.IsCritical() {
				return nil
			}
			return planEvacuation(c.isLongUnreachable)(volumes, owner, chunk)
		})
	return false
}
