package admin

import (
	"slices"

	"github.com/zalvora/zalstore/internal/protocol"
)

// checkFormerReplicasAreSpare refuses to remove the live volume id while some stripe may depend on a former replica. A
// drain does not move former replicas, and the removal erases them.
func (s *Service) checkFormerReplicasAreSpare(id protocol.VolumeID) error {
	counts, volumes := s.Store.GetStripeCounts(), s.Liveness.GetSnapshot()
	if counts.GetFormerChunkCount() == 0 || !volumes.GetVolume(id).IsLive {
		return nil
	}
	faultyCount := 0
	for _, volume := range volumes.Volumes {
		if s.Store.GetDamagedCount(volume.VolumeId) > 0 ||
			!volume.IsServing && s.Store.GetReplicaCount(volume.VolumeId) > 0 {
			faultyCount++
		}
	}
	mayBeLost := func(shape *protocol.ShapeCount) bool { return faultyCount > int(shape.ParityCount) }
	if !slices.ContainsFunc(counts.Shapes, mayBeLost) {
		return nil
	}
	return protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
		"volume %d may hold the last copy of a converted chunk, because %d volumes are down or have damage: "+
			"start them or wait for the repair, and repeat the command", id, faultyCount)
}
