package admin

import "github.com/zalvora/zalstore/internal/protocol"

// checkGraceEnded refuses a removal that could erase the last replica of a chunk that a download still needs. That
// requires each of the chunk's other volumes to be removed or unreadable.
func (s *Service) checkGraceEnded(id protocol.VolumeID, isWaiting bool) error {
	current, missingCount := s.Liveness.GetSnapshot(), 0
	for _, volume := range s.Store.ListVolumes() {
		isRemoved := volume.State == protocol.VolumeState_VOLUME_REMOVED
		if volume.VolumeId != id && (isRemoved || !current.GetVolume(volume.VolumeId).IsServing) {
			missingCount++
		}
	}
	if missingCount < protocol.ReplicaCount-1 || !isWaiting && !current.GetVolume(id).IsLive {
		return nil
	}
	_, lastQueuedLogTime, err := s.Store.SummarizeDeletions(id)
	if lastQueuedLogTime > 0 && lastQueuedLogTime+s.DeletionGrace.Milliseconds() > s.Node.GetStatus().LogTime {
		return protocol.Errorf(protocol.Code_PRECONDITION_FAILED, "volume %d %s", id, protocol.RemovalAwaitsGraceText)
	}
	return err
}
