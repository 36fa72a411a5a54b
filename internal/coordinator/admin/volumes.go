package admin

import (
	"context"

	"github.com/zalvora/zalstore/internal/protocol"
)

// DrainVolume serves protocol.MethodDrainVolume.
func (s *Service) DrainVolume(ctx context.Context, request *protocol.DrainVolumeRequest) (*protocol.Volume, error) {
	volume, err := s.findVolume(request.VolumeId)
	if err != nil {
		return nil, err
	}
	if volume.State == protocol.VolumeState_VOLUME_REMOVED {
		return nil, protocol.Errorf(protocol.Code_VOLUME_NOT_FOUND, "volume %d has been removed", volume.VolumeId)
	}
	if request.Cancel {
		if volume.State != protocol.VolumeState_VOLUME_DRAINING {
			return volume, nil
		}
		return s.setVolumeState(ctx, volume, protocol.VolumeState_VOLUME_ACTIVE)
	}
	if count := s.countOtherActiveVolumes(volume.VolumeId); count < protocol.ReplicaCount {
		return nil, protocol.Errorf(protocol.Code_INVALID_ARGUMENT,
			"draining volume %d would leave %d active volumes, but every chunk needs %d", volume.VolumeId, count, protocol.ReplicaCount)
	}
	return s.setVolumeState(ctx, volume, protocol.VolumeState_VOLUME_DRAINING)
}

// RemoveVolume serves protocol.MethodRemoveVolume. The state machine refuses it while the volume holds a replica.
func (s *Service) RemoveVolume(ctx context.Context, request *protocol.RemoveVolumeRequest) (*protocol.Volume, error) {
	volume, err := s.findVolume(request.VolumeId)
	if err != nil {
		return nil, err
	}
	switch volume.State {
	case protocol.VolumeState_VOLUME_REMOVED:
		return volume, nil
	case protocol.VolumeState_VOLUME_ACTIVE:
		return nil, protocol.Errorf(protocol.Code_INVALID_ARGUMENT, "volume %d is active: drain it first", volume.VolumeId)
	default:
		return s.setVolumeState(ctx, volume, protocol.VolumeState_VOLUME_REMOVED)
	}
}

func (s *Service) findVolume(id protocol.VolumeID) (*protocol.Volume, error) {
	if volume := s.Store.GetVolume(id); volume != nil {
		return volume, nil
	}
	return nil, protocol.Errorf(protocol.Code_VOLUME_NOT_FOUND, "volume %d does not exist", id)
}

func (s *Service) countOtherActiveVolumes(id protocol.VolumeID) int {
	count := 0
	for _, volume := range s.Store.ListVolumes() {
		if volume.VolumeId != id && volume.State == protocol.VolumeState_VOLUME_ACTIVE {
			count++
		}
	}
	return count
}

func (s *Service) setVolumeState(ctx context.Context, volume *protocol.Volume, state protocol.VolumeState) (*protocol.Volume, error) {
	change := &protocol.SetVolumeState{VolumeId: volume.VolumeId, State: state}
	outcome, err := s.Proposer.Apply(ctx, &protocol.Command{Operation: &protocol.Command_SetVolumeState{SetVolumeState: change}})
	return outcome.GetVolume(), err
}
