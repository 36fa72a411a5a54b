package admin

import (
	"context"

	"github.com/zalvora/zalstore/internal/protocol"
)

// DismissVolumes serves protocol.MethodDismissVolumes.
func (s *Service) DismissVolumes(
	ctx context.Context, request *protocol.DismissVolumesRequest,
) (*protocol.Empty, error) {
	if version := s.Store.GetClusterVersion(); version < protocol.ClusterVersion1 {
		return nil, protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
			"the metadata was rolled back to cluster version %d: run 'zalstore cluster-version raise' first", version)
	}
	for _, id := range request.VolumeIds {
		dismissal := &protocol.Command_DismissMark{DismissMark: &protocol.DismissMark{VolumeId: id}}
		if _, err := s.Proposer.Apply(ctx, &protocol.Command{Operation: dismissal}); err != nil {
			return nil, err
		}
	}
	return &protocol.Empty{}, nil
}

// isAhead also recognizes a rollback to cluster version 0, at which nothing can be logged about a mark and no volume
// gets one.
func (s *Service) isAhead(volume *protocol.Volume, heartbeat *protocol.Heartbeat) bool {
	return volume.IsAhead() || heartbeat.GetMark() != nil && s.Store.GetClusterVersion() == protocol.ClusterVersion0
}
