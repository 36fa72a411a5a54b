package admin

import "github.com/zalvora/zalstore/internal/protocol"

// checkGraceEnded refuses a removal that could erase the last replica of a chunk that a download still needs. That
// takes the removal of all of the chunk's volumes.
func (s *Service) checkGraceEnded(id protocol.VolumeID) error {
	removedCount := 0
	for _, volume := range s.Store.ListVolumes() {
		if volume.State == protocol.VolumeState_VOLUME_REMOVED {
			removedCount++
		}
	}
	if removedCount < protocol.ReplicaCount-1 || !s.Liveness.GetSnapshot().GetVolume(id).IsLive {
		return nil
	}
	_, lastQueuedLogTime, err := s.Store.SummarizeDeletions(id)
	if lastQueuedLogTime > 0 && lastQueuedLogTime+s.DeletionGrace.Milliseconds() > s.Node.GetStatus().LogTime {
		return protocol.Errorf(protocol.Code_PRECONDITION_FAILED, "volume %d %s", id, protocol.RemovalAwaitsGraceText)
	}
	return err
}
