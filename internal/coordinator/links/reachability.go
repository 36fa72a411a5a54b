package links

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
)

const (
	volumeProbeInterval = 30 * time.Second
	// A volume that has failed a probe gets further ones, which end in time for the next probe of all volumes.
	repeatedProbeInterval = time.Second
	repeatedProbeDuration = volumeProbeInterval - 8*time.Second
)

// probeVolumes finds the volumes that send heartbeats but do not answer the leader.
func (s *Supervisor) probeVolumes(ctx context.Context) {
	defer s.config.RepairCounter.SetUnreachableVolumes(nil)
	async.RunPeriodically(ctx, volumeProbeInterval, func() {
		volumes, addresses := s.config.Liveness.GetSnapshot(), map[protocol.VolumeID]string{}
		for _, volume := range volumes.Volumes {
			// A volume that is ahead refuses the probe, and has its own metric.
			if volume.IsLive && !volume.IsAhead() {
				addresses[volume.VolumeId] = volume.Address
			}
		}
		failures := routing.ProbeVolumes(ctx, s.config.Client, s.config.ClusterID, addresses)
		if ctx.Err() != nil {
			return
		}
		// A volume that awaits its audit refuses the probe, which shows that it is reachable.
		maps.DeleteFunc(failures, func(id protocol.VolumeID, err error) bool {
			return !volumes.GetVolume(id).IsServing && routing.IsNotReadyRefusal(err)
		})
		s.unreachableVolumeCount.Store(uint64(len(failures)))
		s.config.RecordUnreachableVolumes(volumes, slices.Collect(maps.Keys(failures)))
		for id, err := range failures {
			s.config.Logger.Warn("volume sends heartbeats but does not answer", "volume_id", id, "address", addresses[id],
				"error", err)
		}
		maps.DeleteFunc(addresses, func(id protocol.VolumeID, _ string) bool { return failures[id] == nil })
		s.trackUnreachableVolumes(ctx, addresses)
	})
}

// trackUnreachableVolumes has the replicas of the volumes in addresses counted as unreadable, until a volume answers or
// stores a put, which shows that clients reach it. It modifies addresses.
func (s *Supervisor) trackUnreachableVolumes(ctx context.Context, addresses map[protocol.VolumeID]string) {
	if len(addresses) == 0 {
		s.config.RepairCounter.SetUnreachableVolumes(nil)
	}
	initialPositions, deadline := map[protocol.VolumeID]uint64{}, time.Now().Add(repeatedProbeDuration)
	for id := range addresses {
		_, initialPositions[id] = s.config.Store.GetRequiredPosition(id)
	}
	for len(addresses) > 0 && time.Now().Before(deadline) && async.Sleep(ctx, repeatedProbeInterval) {
		failures := routing.ProbeVolumes(ctx, s.config.Client, s.config.ClusterID, addresses)
		maps.DeleteFunc(addresses, func(id protocol.VolumeID, _ string) bool {
			_, position := s.config.Store.GetRequiredPosition(id)
			return failures[id] == nil || position != initialPositions[id]
		})
		s.config.RepairCounter.SetUnreachableVolumes(slices.Collect(maps.Keys(addresses)))
	}
}
