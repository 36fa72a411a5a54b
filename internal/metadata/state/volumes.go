package state

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
)

// maxPathBytes is the limit of Linux.
const maxPathBytes = 4096

// updateVolume replaces the description of v with a copy that change has modified.
func (m *Machine) updateVolume(v *volume, change func(*protocol.Volume)) {
	previous := v.description
	v.description = previous.CloneVT()
	change(v.description)
	m.observeVolumeChange(v, previous)
	m.batch.setRecord(schema.NewKey(schema.TableVolume).AddUint32(uint32(v.description.VolumeId)), v.description)
	m.effects.VolumesChanged = true
}

func (m *Machine) registerVolume(registration *protocol.RegisterVolume) *protocol.Outcome {
	if refusal := m.checkSenderVersion("volume", registration.SupportedVersion); refusal != nil {
		return refusal
	}
	v, refusal := m.findOrAddVolume(registration)
	if refusal != nil {
		return refusal
	}
	for _, other := range m.volumes.all {
		if other != v && other.description.Address == registration.Address && isInService(other.description.State) {
			m.changeVolumeState(other, protocol.VolumeState_VOLUME_LOST)
		}
	}
	isOldDisk := schema.DiskPosition{
		Epoch: registration.StoredEpoch, LogPosition: registration.LogPosition,
	}.IsBefore(v.counters.RequiredPosition)
	if registration.IsMoving && m.state.ClusterVersion >= protocol.ClusterVersion2 {
		m.beginKeyRemovalDates() // The entry that begins a restored cluster has no date.
	}
	m.updateVolume(v, func(description *protocol.Volume) {
		if description.Address != registration.Address && m.state.ClusterVersion >= protocol.ClusterVersion2 {
			description.IsRelocated = registration.StoredEpoch != 0 || registration.IsMoving || description.Address != ""
		}
		description.Address, description.Name = registration.Address, registration.Name
		description.Location = registration.Location
		description.FailureDomain, description.Weight = registration.FailureDomain, registration.Weight
		// The disk's epoch is the higher one if the metadata was restored from a backup.
		description.Epoch = max(description.Epoch+1, registration.StoredEpoch+1)
		description.NeedsAudit = description.NeedsAudit || isOldDisk || registration.RequestsAudit ||
			registration.IsMoving
		if registration.IsMoving && description.MarkState == protocol.MarkState_MARK_DISMISSED {
			description.MarkState, description.AwaitsMove = protocol.MarkState_MARK_CONTAINED, false
		}
		if description.State == protocol.VolumeState_VOLUME_LOST {
			description.State = protocol.VolumeState_VOLUME_ACTIVE
		}
		if description.ResumesDrain {
			description.State, description.ResumesDrain = protocol.VolumeState_VOLUME_DRAINING, false
		}
	})
	return &protocol.Outcome{Volume: v.description}
}

func (m *Machine) findOrAddVolume(registration *protocol.RegisterVolume) (*volume, *protocol.Outcome) {
	index := slices.IndexFunc(m.volumes.all, func(v *volume) bool {
		return bytes.Equal(v.description.DiskId, registration.DiskId)
	})
	if index >= 0 {
		return m.getVolumeInEpoch(m.volumes.all[index].description.VolumeId, 0)
	}
	if registration.StoredEpoch != 0 && !registration.IsMoving {
		// Under a new volume ID, every replica on the disk would resolve as dead (R7).
		return nil, newRefusal(protocol.Code_VOLUME_NOT_FOUND,
			"disk %x has epoch %d, but has never registered in this cluster",
			registration.DiskId, registration.StoredEpoch)
	}
	return m.volumes.add(registration.DiskId), nil
}

// getVolumeInEpoch returns a volume that has not been removed, or a refusal. An expectedEpoch of 0 matches any epoch.
func (m *Machine) getVolumeInEpoch(id protocol.VolumeID, expectedEpoch uint64) (*volume, *protocol.Outcome) {
	switch v := m.volumes.find(id); {
	case v == nil:
		return nil, NewVolumeNotFound(id)
	case v.description.State == protocol.VolumeState_VOLUME_REMOVED:
		return nil, newRefusal(protocol.Code_VOLUME_NOT_FOUND, "volume %d was removed from the cluster", id)
	case expectedEpoch != 0 && expectedEpoch != v.description.Epoch:
		return nil, newRefusal(protocol.Code_STALE_EPOCH, "volume %d has epoch %d, expected %d",
			id, v.description.Epoch, expectedEpoch)
	default:
		return v, nil
	}
}

func isInService(state protocol.VolumeState) bool {
	return state == protocol.VolumeState_VOLUME_ACTIVE || state == protocol.VolumeState_VOLUME_DRAINING
}

// changeVolumeState raises the epoch of a volume that leaves service, so that no vote that it has cast can commit
// behind the repair scan (R12).
func (m *Machine) changeVolumeState(v *volume, state protocol.VolumeState) {
	m.updateVolume(v, func(description *protocol.Volume) {
		description.ResumesDrain = m.state.ClusterVersion >= protocol.ClusterVersion2 &&
			description.State == protocol.VolumeState_VOLUME_DRAINING && state == protocol.VolumeState_VOLUME_LOST
		description.State = state
		if !isInService(state) {
			description.Epoch++
		}
	})
}

func (m *Machine) setVolumeState(change *protocol.SetVolumeState) *protocol.Outcome {
	if _, isKnown := protocol.VolumeState_name[int32(change.State)]; !isKnown {
		return newRefusal(protocol.Code_INVALID_ARGUMENT, "volume state %d is unknown", change.State)
	}
	if v := m.volumes.find(change.VolumeId); v != nil && v.description.State == change.State {
		return &protocol.Outcome{Volume: v.description}
	}
	v, refusal := m.getVolumeInEpoch(change.VolumeId, change.ExpectedEpoch)
	if refusal == nil && v.description.ResumesDrain && change.State == protocol.VolumeState_VOLUME_ACTIVE {
		// The drain is cancelled, but the volume stays lost until it registers.
		m.updateVolume(v, func(description *protocol.Volume) { description.ResumesDrain = false })
		return &protocol.Outcome{Volume: v.description}
	}
	if refusal == nil {
		refusal = m.checkVolumeTransition(v, change.State)
	}
	if refusal != nil {
		return refusal
	}
	if change.State == protocol.VolumeState_VOLUME_REMOVED {
		if count := v.counters.ReplicaCount; count > 0 {
			return newRefusal(protocol.Code_PRECONDITION_FAILED, "volume %d is not drained: its replica count is %d",
				change.VolumeId, count)
		}
		m.dropDeletionQueues(change.VolumeId)
	}
	m.changeVolumeState(v, change.State)
	return &protocol.Outcome{Volume: v.description}
}

func (m *Machine) finishAudit(audit *protocol.AuditDone) *protocol.Outcome {
	if audit.Epoch == 0 {
		return newRefusal(protocol.Code_INVALID_ARGUMENT, "audit of volume %d names no epoch", audit.VolumeId)
	}
	v, refusal := m.getVolumeInEpoch(audit.VolumeId, audit.Epoch)
	if refusal != nil {
		return refusal
	}
	m.updateVolume(v, func(description *protocol.Volume) { description.NeedsAudit = false })
	// The audit covers this epoch's disk only. An image from an earlier epoch whose audit never finished can sort
	// after every committed vote and still lack replicas.
	m.volumes.changeCounters(audit.VolumeId).RequiredPosition.RaiseTo(schema.DiskPosition{Epoch: audit.Epoch})
	return &protocol.Outcome{}
}

func validateRegistration(registration *protocol.RegisterVolume) error {
	if weight := registration.Weight; weight < 0 || math.IsNaN(weight) || math.IsInf(weight, 0) {
		return fmt.Errorf("volume weight is %v, expected a finite number that is not negative", weight)
	}
	return cmp.Or(
		validateRange("length of the disk ID", len(registration.DiskId), 1, maxNameBytes),
		validateRange("length of the volume address", len(registration.Address), 1, maxNameBytes),
		validateRange("length of the data directory", len(registration.Location.GetPath()), 0, maxPathBytes),
		validateRange("length of the data directory in its file system",
			len(registration.Location.GetPathInFileSystem()), 0, 2*maxPathBytes),
		validateRange("length of the volume name", len(registration.Name), 0, maxNameBytes),
		validateRange("length of the failure domain", len(registration.FailureDomain), 0, maxNameBytes))
}
