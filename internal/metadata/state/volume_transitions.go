package state

import (
	"slices"

	"github.com/zalvora/zalstore/internal/protocol"
)

// previousVolumeStates holds, for each state, those from which SetVolumeState may lead to it. Only a registration makes
// a lost volume active, and a draining one is not declared lost, or its next registration would cancel the drain.
var previousVolumeStates = map[protocol.VolumeState][]protocol.VolumeState{
	protocol.VolumeState_VOLUME_ACTIVE:   {protocol.VolumeState_VOLUME_DRAINING},
	protocol.VolumeState_VOLUME_LOST:     {protocol.VolumeState_VOLUME_ACTIVE},
	protocol.VolumeState_VOLUME_DRAINING: {protocol.VolumeState_VOLUME_ACTIVE, protocol.VolumeState_VOLUME_LOST},
	protocol.VolumeState_VOLUME_REMOVED:  {protocol.VolumeState_VOLUME_DRAINING, protocol.VolumeState_VOLUME_LOST},
}

// checkVolumeTransition repeats the leader's checks, which another command may have outdated before this one applies.
func (m *Machine) checkVolumeTransition(v *volume, next protocol.VolumeState) *protocol.Outcome {
	if m.state.ClusterVersion < protocol.ClusterVersion1 {
		return nil
	}
	id, current := v.description.VolumeId, v.description.State
	if !slices.Contains(previousVolumeStates[next], current) {
		return newRefusal(
			protocol.Code_PRECONDITION_FAILED,
			"volume %d is %s, so it cannot become %s",
			id,
			current,
			next,
		)
	}
	if next != protocol.VolumeState_VOLUME_DRAINING {
		return nil
	}
	activeCount := 0
	for _, other := range m.volumes.all {
		if other != v && other.description.State == protocol.VolumeState_VOLUME_ACTIVE {
			activeCount++
		}
	}
	// The drain of a lost volume takes no room from stripes, and may be needed for puts to resume.
	shardCount := protocol.PutShardCount
	if current == protocol.VolumeState_VOLUME_ACTIVE {
		shardCount = m.state.Stripes.CountRequiredVolumes()
	}
	if activeCount < shardCount {
		return newRefusal(protocol.Code_PRECONDITION_FAILED,
			"draining volume %d would leave %d active volumes, but every chunk needs %d",
			id, activeCount, shardCount)
	}
	return nil
}
