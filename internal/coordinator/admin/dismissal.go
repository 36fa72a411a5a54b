package admin

import (
	"context"
	"slices"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/quorum"
)

// DismissVolumes serves protocol.MethodDismissVolumes. It dismisses all other volumes too, running or not, so that
// they retain their replicas (R20): any of them can have lost its mark, or hold what the old metadata has deleted.
func (s *Service) DismissVolumes(
	ctx context.Context, request *protocol.DismissVolumesRequest,
) (*protocol.Empty, error) {
	if version := s.Store.GetClusterVersion(); version < protocol.ClusterVersion1 {
		return nil, protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
			"the metadata was rolled back to cluster version %d: run 'zalstore cluster-version raise' first", version)
	}
	if err := s.Liveness.WaitForFirstHeartbeats(ctx); err != nil {
		return nil, err
	}
	var aheadIDs, otherIDs []protocol.VolumeID
	for _, volume := range s.Store.ListVolumes() {
		if s.isAhead(volume, s.Liveness.GetHeartbeat(volume.VolumeId)) &&
			slices.Contains(request.VolumeIds, volume.VolumeId) {
			aheadIDs = append(aheadIDs, volume.VolumeId)
		} else if volume.State != protocol.VolumeState_VOLUME_REMOVED {
			otherIDs = append(otherIDs, volume.VolumeId)
		}
	}
	if len(aheadIDs) == 0 {
		return &protocol.Empty{}, nil
	}
	if err := s.prepareDismissal(ctx); err != nil {
		return nil, err
	}
	// aheadIDs come last, so an interrupted request leaves the erasures stopped and can be repeated.
	for _, id := range append(otherIDs, aheadIDs...) {
		if err := s.dismissVolume(ctx, id); err != nil {
			return nil, err
		}
	}
	return &protocol.Empty{}, nil
}

// prepareDismissal suspends a cell that has a cell list (R33). It also rotates the data key, because the lost changes
// may have retired the current one and its successors.
func (s *Service) prepareDismissal(ctx context.Context) error {
	if s.Store.GetCellState().HasCellList() {
		_, err := s.Proposer.Apply(ctx, protocol.NewSuspendCell(s.Store.SelectUnusedGeneration()))
		return err
	}
	err := quorum.CheckNoCellList(ctx, s.Client, s.Store.ListVolumes())
	if err == nil && s.Store.GetClusterVersion() >= protocol.ClusterVersion2 && s.Store.GetCurrentKeyID().Generation != 0 {
		_, err = s.RotateDataKey(ctx, &protocol.RotateDataKey{Generation: s.Store.SelectUnusedGeneration()})
	}
	return err
}

// dismissVolume first makes the volume ahead, with a mark that no state contains, because DismissMark affects no other.
func (s *Service) dismissVolume(ctx context.Context, id protocol.VolumeID) error {
	check := &protocol.Command_CheckMark{CheckMark: &protocol.CheckMark{VolumeId: id, Mark: &protocol.Mark{}}}
	if err := s.Proposer.Start(&protocol.Command{Operation: check}, func(*protocol.Outcome, error) {}); err != nil {
		return err
	}
	dismissal := &protocol.Command_DismissMark{DismissMark: &protocol.DismissMark{VolumeId: id}}
	_, err := s.Proposer.Apply(ctx, &protocol.Command{Operation: dismissal})
	return err
}

// isAhead also recognizes a mark that is not logged: at cluster version 0, or because it has no valid signature.
func (s *Service) isAhead(volume *protocol.Volume, heartbeat *protocol.Heartbeat) bool {
	isContained, _ := s.Store.CheckMark(heartbeat.GetMark())
	return volume.IsAhead() || !isContained && volume.CanBecomeAhead() && heartbeat.Epoch >= volume.Epoch
}
