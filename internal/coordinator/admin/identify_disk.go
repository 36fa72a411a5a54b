package admin

import (
	"context"
	"slices"

	"github.com/zalvora/zalstore/internal/protocol"
)

// IdentifyDisk serves protocol.MethodIdentifyDisk.
func (s *Service) IdentifyDisk(
	_ context.Context, request *protocol.IdentifyDiskRequest,
) (*protocol.RegisterResponse, error) {
	response := &protocol.RegisterResponse{ClusterId: s.Node.GetStatus().ClusterID}
	for _, volume := range s.Store.ListVolumes() {
		if volume.Address != request.Address {
			continue
		}
		switch resolutions, err := s.Store.ResolveWithQueued(volume.VolumeId, request.Replicas); {
		case err != nil:
			return nil, err
		case !slices.Contains(resolutions, protocol.Resolution_RESOLUTION_LIVE):
		case s.Liveness.GetCurrentHeartbeat(volume.VolumeId) != nil:
			// Its disk ID would let the caller act in its name.
			return nil, protocol.Errorf(protocol.Code_UNAVAILABLE, "volume %d is running", volume.VolumeId)
		case response.Volume != nil:
			return nil, protocol.Errorf(protocol.Code_PRECONDITION_FAILED, "volumes %d and %d at %q both have these replicas",
				response.Volume.VolumeId, volume.VolumeId, request.Address)
		default:
			response.Volume = volume
		}
	}
	return response, nil
}
