package repair

import (
	"context"
	"slices"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/coordinator/liveness"
	"github.com/zalvora/zalstore/internal/protocol"
)

// confirmationDuration is how long a majority of the voters must find a volume down. One report proves little: an
// election often ends a partition, and a coordinator that has just started has received no heartbeat.
const confirmationDuration = 2 * protocol.HeartbeatTimeout

// declareLostVolumes logs a volume as lost once its downtime has reached VolumeLostTimeout and a majority of the voters
// confirms that it is down (R22). A draining volume stays draining: its replicas are being copied already, and it must
// not become active by registering again.
func (m *Manager) declareLostVolumes(ctx context.Context) {
	var confirmationStartTimes map[protocol.VolumeID]time.Time
	async.RunPeriodically(ctx, pollInterval, func() {
		previousStartTimes := confirmationStartTimes
		confirmationStartTimes = map[protocol.VolumeID]time.Time{}
		for _, volume := range m.listConfirmedDown(ctx) {
			startTime, isKnown := previousStartTimes[volume.VolumeId]
			if !isKnown {
				startTime = time.Now()
			}
			confirmationStartTimes[volume.VolumeId] = startTime
			isOverdue := m.config.Liveness.GetDowntime(volume.VolumeId) >= m.config.VolumeLostTimeout
			if isOverdue && time.Since(startTime) >= confirmationDuration {
				m.logFailure(
					ctx,
					m.declareLost(ctx, volume),
					"volume was not declared lost",
					"volume_id",
					volume.VolumeId,
				)
			}
		}
	})
}

// listConfirmedDown returns the active volumes that are nearly overdue, and down for a majority of the voters.
func (m *Manager) listConfirmedDown(ctx context.Context) []*liveness.Volume {
	var candidates []*liveness.Volume
	for _, volume := range m.config.Liveness.GetSnapshot().Volumes {
		isActiveAndDown := volume.State == protocol.VolumeState_VOLUME_ACTIVE && !volume.IsLive
		if isActiveAndDown &&
			m.config.Liveness.GetDowntime(volume.VolumeId)+confirmationDuration >= m.config.VolumeLostTimeout {
			candidates = append(candidates, volume)
		}
	}
	if len(candidates) == 0 {
		return nil
	}
	views, voterCount := m.config.CollectVoterViews(ctx)
	return slices.DeleteFunc(candidates, func(volume *liveness.Volume) bool {
		downCount := 1
		for _, view := range views {
			if isLive, isKnown := view.IsLive[volume.VolumeId]; isKnown && !isLive {
				downCount++
			}
		}
		return 2*downCount <= voterCount
	})
}

func (m *Manager) declareLost(ctx context.Context, volume *liveness.Volume) error {
	return m.RunExclusively(ctx, func() error {
		if m.config.Store.GetVolume(volume.VolumeId).State != protocol.VolumeState_VOLUME_ACTIVE {
			return nil
		}
		m.config.Logger.Warn("declaring volume lost",
			"volume_id", volume.VolumeId, "name", volume.Name, "timeout", m.config.VolumeLostTimeout)
		change := &protocol.SetVolumeState{
			VolumeId: volume.VolumeId, State: protocol.VolumeState_VOLUME_LOST, ExpectedEpoch: volume.Epoch,
		}
		_, err := m.config.Proposer.Apply(ctx,
			&protocol.Command{Operation: &protocol.Command_SetVolumeState{SetVolumeState: change}})
		return err
	})
}
