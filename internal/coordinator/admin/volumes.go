package admin

import (
	"cmp"
	"context"
	"slices"

	"github.com/zalvora/zalstore/internal/coordinator/liveness"
	"github.com/zalvora/zalstore/internal/protocol"
)

// DrainVolume serves protocol.MethodDrainVolume.
func (s *Service) DrainVolume(ctx context.Context, request *protocol.DrainVolumeRequest) (*protocol.Volume, error) {
	if err := s.Liveness.WaitForFirstHeartbeats(ctx); err != nil {
		return nil, err
	}
	volume, err := s.changeVolumeState(ctx, request.VolumeId, func(volume *protocol.Volume) (protocol.VolumeState, error) {
		switch isDraining := volume.State == protocol.VolumeState_VOLUME_DRAINING; {
		case volume.State == protocol.VolumeState_VOLUME_REMOVED:
			return 0, protocol.Errorf(protocol.Code_VOLUME_NOT_FOUND, "volume %d has been removed", volume.VolumeId)
		case request.Cancel && volume.ResumesDrain:
			return protocol.VolumeState_VOLUME_ACTIVE, nil
		case isDraining != request.Cancel:
			return volume.State, nil
		case request.Cancel:
			return protocol.VolumeState_VOLUME_ACTIVE, nil
		default:
			return protocol.VolumeState_VOLUME_DRAINING, cmp.Or(s.checkDrain(volume.VolumeId), s.checkDrainSpace(request))
		}
	})
	if err != nil || !request.Cancel {
		return volume, err
	}
	if err := s.Repair.DeclareDisplacedVolumesLost(ctx); err != nil {
		return nil, protocol.Errorf(protocol.Code_OUTCOME_UNKNOWN,
			"the drain of volume %d is cancelled, but its state is unknown: %v", request.VolumeId, err)
	}
	return s.findVolume(request.VolumeId)
}

// typicalPutBytes is the size of the put for which a preview decides. A full volume still has space for an empty one.
const typicalPutBytes = 400 << 10

// listOtherVolumes returns the logged state of all volumes but id, with their health and usage in current.
func (s *Service) listOtherVolumes(current *liveness.Snapshot, id protocol.VolumeID) (others []*liveness.Volume) {
	for _, volume := range s.Store.ListVolumes() {
		if known := current.GetVolume(volume.VolumeId); volume.VolumeId != id {
			others = append(others, &liveness.Volume{Volume: volume, Health: known.Health, Usage: known.Usage})
		}
	}
	return others
}

// checkDrain refuses a drain after which the other volumes could not take a put. Only the leader knows which are live,
// so Apply repeats just the count of the active ones.
func (s *Service) checkDrain(id protocol.VolumeID) error {
	current := s.Liveness.GetSnapshot()
	remaining := s.listOtherVolumes(current, id)
	isUsable := func(volume *liveness.Volume) bool { return volume.IsActive() && volume.IsLive }
	err := liveness.NewSnapshot(remaining).CheckPuts("active and live", isUsable)
	// Draining the volumes that are gone is how an operator ends an outage in which puts are refused.
	activeCount := len(slices.DeleteFunc(remaining, func(volume *liveness.Volume) bool { return !volume.IsActive() }))
	if err == nil || !current.GetVolume(id).IsLive && activeCount >= protocol.PutLayout.CountShards() {
		return nil
	}
	return protocol.Errorf(protocol.Code_INVALID_ARGUMENT, "volume %d cannot be drained: without it, %v", id, err)
}

// checkDrainSpace exempts a volume that is down, because its replicas would be copied without a drain too.
func (s *Service) checkDrainSpace(request *protocol.DrainVolumeRequest) error {
	cluster := s.Counter.GetCapacity(s.Liveness.GetSnapshot())
	if !cluster.GetVolume(request.VolumeId).IsLive {
		return nil
	}
	if err := cluster.CheckStripeDrain(request.VolumeId, request.Force); err != nil || request.Force {
		return err
	}
	if err := cluster.CheckDrain(request.VolumeId); err != nil || cluster.CheckWritable(typicalPutBytes) != nil {
		return err
	}
	// The space may suffice in total, but be on too few volumes.
	others := s.listOtherVolumes(cluster.Snapshot, request.VolumeId)
	for _, volume := range others {
		volume.IsWritable = volume.IsWritable && volume.IsActive() // The health may precede the logged state.
	}
	drained := cluster.GetVolume(request.VolumeId).CloneVT()
	drained.State = protocol.VolumeState_VOLUME_DRAINING
	after := slices.Concat(others, []*liveness.Volume{{Volume: drained}})
	slices.SortFunc(after, func(a, b *liveness.Volume) int { return cmp.Compare(a.VolumeId, b.VolumeId) })
	if err := liveness.NewSnapshot(after).CheckWritable(typicalPutBytes); err != nil {
		return protocol.Errorf(protocol.Code_INVALID_ARGUMENT,
			"the drain of volume %d would stop puts: without it, %v; add volumes, or use --force", request.VolumeId, err)
	}
	return nil
}

// RemoveVolume serves protocol.MethodRemoveVolume. The state machine refuses it while the volume holds a replica.
func (s *Service) RemoveVolume(ctx context.Context, request *protocol.RemoveVolumeRequest) (*protocol.Volume, error) {
	if err := s.Liveness.WaitForFirstHeartbeats(ctx); err != nil {
		return nil, err
	}
	unreachableIDs := s.findUnreachableVolumes(ctx, request.VolumeId)
	return s.changeVolumeState(ctx, request.VolumeId, func(volume *protocol.Volume) (protocol.VolumeState, error) {
		if volume.State == protocol.VolumeState_VOLUME_ACTIVE {
			return 0, protocol.Errorf(
				protocol.Code_INVALID_ARGUMENT,
				"volume %d is active: drain it first",
				volume.VolumeId,
			)
		}
		return protocol.VolumeState_VOLUME_REMOVED,
			cmp.Or(s.checkRetentionEnded(volume.VolumeId), s.checkFormerReplicasAreSpare(volume.VolumeId),
				s.checkGraceEnded(request, unreachableIDs))
	})
}

func (s *Service) checkRetentionEnded(id protocol.VolumeID) error {
	var volumes []*protocol.VolumeStatus
	for _, volume := range s.Liveness.GetSnapshot().Volumes {
		volumes = append(volumes, s.getVolumeStatus(volume, nil))
	}
	for _, volume := range volumes {
		if volume.Volume.VolumeId == id {
			return volume.CheckRetentionEnded(volumes)
		}
	}
	return nil
}

func (s *Service) findVolume(id protocol.VolumeID) (*protocol.Volume, error) {
	if volume := s.Store.GetVolume(id); volume != nil {
		return volume, nil
	}
	return nil, protocol.Errorf(protocol.Code_VOLUME_NOT_FOUND, "volume %d does not exist", id)
}

// changeVolumeState logs the state that decide returns for the volume, unless the volume has it. Before cluster version
// 1, only the lock and the epoch keep the decision valid until the command applies.
func (s *Service) changeVolumeState(
	ctx context.Context, id protocol.VolumeID, decide func(*protocol.Volume) (protocol.VolumeState, error),
) (volume *protocol.Volume, err error) {
	err = s.Repair.RunExclusively(ctx, func() error {
		if volume, err = s.findVolume(id); err != nil {
			return err
		}
		state, err := decide(volume)
		if err != nil || state == volume.State {
			return err
		}
		change := &protocol.SetVolumeState{VolumeId: id, State: state, ExpectedEpoch: volume.Epoch}
		outcome, err := s.Proposer.Apply(ctx,
			&protocol.Command{Operation: &protocol.Command_SetVolumeState{SetVolumeState: change}})
		volume = outcome.GetVolume()
		return err
	})
	return volume, err
}

// countInDoubtOnDrainingVolumes returns, by volume, the writes that were placed before the drain and may still commit.
func (s *Service) countInDoubtOnDrainingVolumes(volumes *liveness.Snapshot) map[protocol.VolumeID]uint64 {
	isDraining := func(volume *liveness.Volume) bool { return volume.State == protocol.VolumeState_VOLUME_DRAINING }
	if !slices.ContainsFunc(volumes.Volumes, isDraining) {
		return nil
	}
	counts := map[protocol.VolumeID]uint64{}
	for _, prepare := range s.Store.ListInDoubt() {
		for _, id := range prepare.VolumeIds {
			if isDraining(volumes.GetVolume(id)) {
				counts[id]++
			}
		}
	}
	return counts
}
