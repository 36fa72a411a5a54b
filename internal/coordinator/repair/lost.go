package repair

import (
	"context"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/coordinator/liveness"
	"github.com/zalvora/zalstore/internal/protocol"
)

// declareLostVolumes logs the volumes that have been down for VolumeLostTimeout as lost. A draining volume stays
// draining: its replicas are being copied already, and it must not become active by registering again.
func (m *Manager) declareLostVolumes(ctx context.Context) {
	var termDuration time.Duration
	async.RunPeriodically(ctx, pollInterval, func() {
		// An election often ends a partition, so a new leader first gives heartbeats time to arrive.
		if termDuration += pollInterval; termDuration < 2*protocol.HeartbeatTimeout {
			return
		}
		for _, volume := range m.config.Liveness.GetSnapshot().Volumes {
			isActiveAndDown := volume.State == protocol.VolumeState_VOLUME_ACTIVE && !volume.IsLive
			if isActiveAndDown && m.config.Liveness.GetDownDuration(volume.VolumeId) >= m.config.VolumeLostTimeout {
				m.declareLost(ctx, volume)
			}
		}
	})
}

func (m *Manager) declareLost(ctx context.Context, volume *liveness.Volume) {
	m.config.Logger.Warn("declaring volume lost", "volume_id", volume.VolumeId, "name", volume.Name, "timeout", m.config.VolumeLostTimeout)
	change := &protocol.SetVolumeState{VolumeId: volume.VolumeId, State: protocol.VolumeState_VOLUME_LOST, ExpectedEpoch: volume.Epoch}
	_, err := m.config.Proposer.Apply(ctx, &protocol.Command{Operation: &protocol.Command_SetVolumeState{SetVolumeState: change}})
	m.logFailure(ctx, err, "volume was not declared lost", "volume_id", volume.VolumeId)
}
