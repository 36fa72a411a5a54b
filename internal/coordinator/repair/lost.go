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

// confirmation is the voters' evidence against one volume.
type confirmation struct {
	// duration adds up across returns. It falls while only the leader finds the volume down.
	duration time.Duration
	// wasConfirmed is the result of the previous round.
	wasConfirmed bool
}

// declareLostVolumes logs a volume as lost once its downtime has reached VolumeLostTimeout and a majority of the voters
// confirms that it is down (R22). A draining volume stays draining: its replicas are being copied already, and it must
// not become active by registering again.
func (m *Manager) declareLostVolumes(ctx context.Context) {
	var confirmations map[protocol.VolumeID]confirmation
	var roundTime time.Time
	async.RunPeriodically(ctx, pollInterval, func() {
		m.logFailure(ctx, m.DeclareDisplacedVolumesLost(ctx), "displaced volume was not declared lost")
		candidates := m.listNearlyOverdue()
		confirmedIDs := m.selectConfirmedDown(ctx, candidates)
		previous, elapsed := confirmations, time.Since(roundTime)
		confirmations, roundTime = map[protocol.VolumeID]confirmation{}, time.Now()
		for _, volume := range candidates {
			evidence, isConfirmed := previous[volume.VolumeId], confirmedIDs[volume.VolumeId]
			if isConfirmed && evidence.wasConfirmed {
				evidence.duration = min(evidence.duration+elapsed, confirmationDuration)
			} else if !isConfirmed && !volume.IsLive {
				evidence.duration = max(evidence.duration-elapsed, 0)
			}
			evidence.wasConfirmed = isConfirmed
			confirmations[volume.VolumeId] = evidence
			isOverdue := m.config.Liveness.GetDowntime(volume.VolumeId) >= m.config.VolumeLostTimeout
			if isOverdue && isConfirmed && evidence.duration >= confirmationDuration {
				err := m.declareLost(ctx, volume)
				m.logFailure(ctx, err, "volume was not declared lost", "volume_id", volume.VolumeId)
			}
		}
	})
}

// DeclareDisplacedVolumesLost logs as lost each active volume that is down while a live one has its address. The other
// volume's registration did so too, but a drain and its cancellation have made the volume active again.
func (m *Manager) DeclareDisplacedVolumesLost(ctx context.Context) error {
	volumes := m.config.Liveness.GetSnapshot().Volumes
	for _, volume := range volumes {
		hasAddress := func(other *liveness.Volume) bool { return other.IsLive && other.Address == volume.Address }
		if volume.IsActive() && !volume.IsLive && slices.ContainsFunc(volumes, hasAddress) {
			if err := m.declareLost(ctx, volume); err != nil {
				return err
			}
		}
	}
	return nil
}

// listNearlyOverdue returns the active volumes whose downtime is within confirmationDuration of VolumeLostTimeout.
func (m *Manager) listNearlyOverdue() (volumes []*liveness.Volume) {
	for _, volume := range m.config.Liveness.GetSnapshot().Volumes {
		downtime := m.config.Liveness.GetDowntime(volume.VolumeId)
		if volume.IsActive() && downtime > 0 &&
			downtime+confirmationDuration >= m.config.VolumeLostTimeout {
			volumes = append(volumes, volume)
		}
	}
	return volumes
}

// selectConfirmedDown returns those of candidates that are down for the leader and for a majority of the voters.
func (m *Manager) selectConfirmedDown(ctx context.Context, candidates []*liveness.Volume) volumeSet {
	if !slices.ContainsFunc(candidates, func(volume *liveness.Volume) bool { return !volume.IsLive }) {
		return nil
	}
	views, voterCount := m.config.CollectVoterViews(ctx)
	ids := volumeSet{}
	for _, volume := range candidates {
		downCount := 1
		for _, view := range views {
			if isLive, isKnown := view.IsLive[volume.VolumeId]; isKnown && !isLive {
				downCount++
			}
		}
		if !volume.IsLive && 2*downCount > voterCount {
			ids[volume.VolumeId] = true
		}
	}
	return ids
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
