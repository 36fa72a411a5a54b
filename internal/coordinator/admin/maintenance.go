package admin

import (
	"context"

	"github.com/zalvora/zalstore/internal/coordinator/liveness"
	"github.com/zalvora/zalstore/internal/protocol"
)

// PreviewMaintenance serves protocol.MethodPreviewMaintenance. Volumes that are already in maintenance count as stopped
// too, because they may stop at any moment.
func (s *Service) PreviewMaintenance(
	ctx context.Context, request *protocol.SetMaintenance,
) (*protocol.MaintenancePreview, error) {
	volumes, stoppedIDs := s.Liveness.GetSnapshot(), map[protocol.VolumeID]bool{}
	for _, id := range request.VolumeIds {
		if _, err := s.findVolume(id); err != nil {
			return nil, err
		}
		stoppedIDs[id] = true
	}
	for _, volume := range volumes.Volumes {
		if volume.IsInMaintenance() {
			stoppedIDs[volume.VolumeId] = true
		}
	}
	chunks, err := s.Counter.PreviewOutage(ctx, stoppedIDs)
	if err != nil {
		return nil, err
	}
	isUsable := func(volume *liveness.Volume) bool { return volume.IsWritable && !stoppedIDs[volume.VolumeId] }
	return &protocol.MaintenancePreview{Chunks: chunks, AcceptsPuts: volumes.CheckPuts("", isUsable) == nil}, nil
}

// SetMaintenance serves protocol.MethodSetMaintenance.
func (s *Service) SetMaintenance(ctx context.Context, request *protocol.SetMaintenance) (*protocol.Empty, error) {
	command := &protocol.Command{Operation: &protocol.Command_SetMaintenance{SetMaintenance: request}}
	_, err := s.Proposer.Apply(ctx, command)
	return &protocol.Empty{}, err
}
