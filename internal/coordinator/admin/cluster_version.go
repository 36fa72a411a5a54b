package admin

import (
	"context"

	"github.com/zalvora/zalstore/internal/protocol"
)

// RaiseClusterVersion serves protocol.MethodRaiseClusterVersion. Package consensus checks the coordinators.
//
// A volume that is absent now, or is rolled back before the raise applies, cannot register or vote afterwards, so the
// check of the volumes protects only their availability.
func (s *Service) RaiseClusterVersion(
	ctx context.Context, request *protocol.RaiseClusterVersionRequest,
) (*protocol.Empty, error) {
	if s.Node.GetStatus().ClusterVersion >= request.ClusterVersion {
		return &protocol.Empty{}, nil
	}
	if err := s.Liveness.WaitForFirstHeartbeats(ctx); err != nil {
		return nil, err
	}
	for _, volume := range s.Liveness.GetSnapshot().Volumes {
		supportedVersion := s.Liveness.GetHeartbeat(volume.VolumeId).GetSupportedVersion()
		if volume.IsLive && supportedVersion < request.ClusterVersion {
			return nil, protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
				"volume %d at %s supports only version %d, expected %d: upgrade or stop it",
				volume.VolumeId, volume.Address, supportedVersion, request.ClusterVersion)
		}
	}
	return &protocol.Empty{}, s.Node.RaiseClusterVersion(ctx, s.Proposer.GetTerm(), request.ClusterVersion)
}
