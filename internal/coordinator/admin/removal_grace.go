package admin

import (
	"context"
	"maps"
	"slices"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
)

// checkGraceEnded refuses a removal that could erase the last replica of a chunk that a download still needs. That
// requires each of the chunk's other volumes to be removed or unreadable.
func (s *Service) checkGraceEnded(request *protocol.RemoveVolumeRequest, unreachableIDs []protocol.VolumeID) error {
	id, current, missingCount := request.VolumeId, s.Liveness.GetSnapshot(), 0
	for _, volume := range s.Store.ListVolumes() {
		isMissing := volume.State == protocol.VolumeState_VOLUME_REMOVED || !current.GetVolume(volume.VolumeId).IsServing ||
			slices.Contains(unreachableIDs, volume.VolumeId)
		if volume.VolumeId != id && isMissing {
			missingCount++
		}
	}
	margin := protocol.LeastRedundantLayout.ComputeMarginWithout(missingCount)
	if !margin.IsCritical() || !request.IsWaiting && !current.GetVolume(id).IsLive {
		return nil
	}
	isInGrace, err := s.hasDeletionInGrace(id)
	if isInGrace {
		return protocol.Errorf(protocol.Code_PRECONDITION_FAILED, "volume %d %s", id, protocol.RemovalAwaitsGraceText)
	}
	return err
}

func (s *Service) hasDeletionInGrace(id protocol.VolumeID) (bool, error) {
	_, lastQueuedLogTime, err := s.Store.SummarizeDeletions(id)
	return lastQueuedLogTime > 0 && lastQueuedLogTime+s.DeletionGrace.Milliseconds() > s.Node.GetStatus().LogTime, err
}

// findUnreachableVolumes probes the serving volumes, unless the result cannot delay the removal of removedID. The
// leader's periodic probe may be 30 s old.
func (s *Service) findUnreachableVolumes(ctx context.Context, removedID protocol.VolumeID) []protocol.VolumeID {
	if isInGrace, err := s.hasDeletionInGrace(removedID); !isInGrace && err == nil {
		return nil
	}
	addresses := map[protocol.VolumeID]string{}
	for _, volume := range s.Liveness.GetSnapshot().Volumes {
		if volume.IsServing && volume.VolumeId != removedID {
			addresses[volume.VolumeId] = volume.Address
		}
	}
	return slices.Collect(maps.Keys(routing.ProbeVolumes(ctx, s.Client, s.Node.GetStatus().ClusterID, addresses)))
}
