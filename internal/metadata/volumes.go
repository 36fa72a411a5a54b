package metadata

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/zalvora/zalstore/internal/protocol"
)

type volume struct {
	// description is shared with readers, so it is replaced, never modified.
	description *protocol.Volume
	counters    volumeCounters
	// isChanged is true while counters differs from the delta log.
	isChanged bool
}

// volumeCounters is the part of a volume's state that puts and deletes change.
type volumeCounters struct {
	// A disk that registers before requiredPosition may lack a committed replica (R12).
	requiredPosition diskPosition
	replicaCount     uint64
	damagedCount     uint64
	queues           [queueKindCount]queueBounds
}

func (c *volumeCounters) countQueuedDeletions() (count uint64) {
	for _, queue := range c.queues {
		count += queue.tail - queue.head
	}
	return count
}

// findByVolumeID returns the element for id of a slice that starts at volume 1, or nil.
func findByVolumeID[T any](volumes []*T, id protocol.VolumeID) *T {
	if id == 0 || int(id) > len(volumes) {
		return nil
	}
	return volumes[id-1]
}

func (m *machine) loadVolumes(r *reader, countersByID map[protocol.VolumeID]volumeCounters) {
	for description := range decodeRecords[protocol.Volume](r, r.scanPrefix(newKey(tableVolume))) {
		counters, hasCounters := countersByID[description.VolumeId]
		if !hasCounters {
			r.recordError(fmt.Errorf("delta log has no counters of volume %d", description.VolumeId))
		}
		m.volumes = append(m.volumes, &volume{description: description, counters: counters})
	}
}

// changeCounters returns the counters of an existing volume, and has them written at the end of the batch.
func (m *machine) changeCounters(id protocol.VolumeID) *volumeCounters {
	v := m.volumes[id-1]
	if !v.isChanged {
		v.isChanged = true
		m.changedVolumes = append(m.changedVolumes, v)
	}
	return &v.counters
}

// updateVolume replaces the description of v with a copy that change has modified.
func (m *machine) updateVolume(v *volume, change func(*protocol.Volume)) {
	v.description = v.description.CloneVT()
	change(v.description)
	m.batch.setRecord(newKey(tableVolume).addUint32(uint32(v.description.VolumeId)), v.description)
	m.effects.VolumesChanged = true
}

func (m *machine) registerVolume(registration *protocol.RegisterVolume) *protocol.Outcome {
	if err := validateRegistration(registration); err != nil {
		return toRefusal(err)
	}
	v, refusal := m.findOrAddVolume(registration)
	if refusal != nil {
		return refusal
	}
	for _, other := range m.volumes {
		if other != v && other.description.Address == registration.Address && isInService(other.description.State) {
			m.changeVolumeState(other, protocol.VolumeState_VOLUME_LOST)
		}
	}
	isOldDisk := diskPosition{registration.StoredEpoch, registration.LogPosition}.isBefore(v.counters.requiredPosition)
	m.updateVolume(v, func(description *protocol.Volume) {
		description.Address, description.Name = registration.Address, registration.Name
		description.FailureDomain, description.Weight = registration.FailureDomain, registration.Weight
		// The disk's epoch is the higher one if the metadata was restored from a backup.
		description.Epoch = max(description.Epoch+1, registration.StoredEpoch+1)
		description.NeedsAudit = description.NeedsAudit || isOldDisk || registration.RequestsAudit || registration.IsMoving
		if description.State == protocol.VolumeState_VOLUME_LOST {
			description.State = protocol.VolumeState_VOLUME_ACTIVE
		}
	})
	return &protocol.Outcome{Volume: v.description}
}

func (m *machine) findOrAddVolume(registration *protocol.RegisterVolume) (*volume, *protocol.Outcome) {
	index := slices.IndexFunc(m.volumes, func(v *volume) bool { return bytes.Equal(v.description.DiskId, registration.DiskId) })
	if index >= 0 {
		return m.getVolumeInEpoch(m.volumes[index].description.VolumeId, 0)
	}
	if registration.StoredEpoch != 0 && !registration.IsMoving {
		// Under a new volume ID, every replica on the disk would resolve as dead (R7).
		return nil, newRefusal(protocol.Code_VOLUME_NOT_FOUND, "disk %x has epoch %d, but has never registered in this cluster",
			registration.DiskId, registration.StoredEpoch)
	}
	id := protocol.VolumeID(len(m.volumes) + 1)
	v := &volume{description: &protocol.Volume{VolumeId: id, DiskId: registration.DiskId}}
	m.volumes = append(m.volumes, v)
	m.changeCounters(id)
	return v, nil
}

// getVolumeInEpoch returns a volume that has not been removed, or a refusal. An expectedEpoch of 0 matches any epoch.
func (m *machine) getVolumeInEpoch(id protocol.VolumeID, expectedEpoch uint64) (*volume, *protocol.Outcome) {
	switch v := findByVolumeID(m.volumes, id); {
	case v == nil:
		return nil, newVolumeNotFound(id)
	case v.description.State == protocol.VolumeState_VOLUME_REMOVED:
		return nil, newRefusal(protocol.Code_VOLUME_NOT_FOUND, "volume %d was removed from the cluster", id)
	case expectedEpoch != 0 && expectedEpoch != v.description.Epoch:
		return nil, newRefusal(protocol.Code_STALE_EPOCH, "volume %d has epoch %d, expected %d", id, v.description.Epoch, expectedEpoch)
	default:
		return v, nil
	}
}

func isInService(state protocol.VolumeState) bool {
	return state == protocol.VolumeState_VOLUME_ACTIVE || state == protocol.VolumeState_VOLUME_DRAINING
}

// changeVolumeState raises the epoch of a volume that leaves service, so that no vote that it has cast can commit
// behind the repair scan (R12).
func (m *machine) changeVolumeState(v *volume, state protocol.VolumeState) {
	m.updateVolume(v, func(description *protocol.Volume) {
		description.State = state
		if !isInService(state) {
			description.Epoch++
		}
	})
}

func (m *machine) setVolumeState(change *protocol.SetVolumeState) *protocol.Outcome {
	if _, isKnown := protocol.VolumeState_name[int32(change.State)]; !isKnown {
		return newRefusal(protocol.Code_INVALID_ARGUMENT, "volume state %d is unknown", change.State)
	}
	if v := findByVolumeID(m.volumes, change.VolumeId); v != nil && v.description.State == change.State {
		return &protocol.Outcome{Volume: v.description}
	}
	v, refusal := m.getVolumeInEpoch(change.VolumeId, change.ExpectedEpoch)
	if refusal != nil {
		return refusal
	}
	if change.State == protocol.VolumeState_VOLUME_REMOVED {
		if count := v.counters.replicaCount; count > 0 {
			return newRefusal(protocol.Code_PRECONDITION_FAILED, "volume %d is not drained: its replica count is %d", change.VolumeId, count)
		}
		m.dropDeletionQueues(change.VolumeId)
	}
	m.changeVolumeState(v, change.State)
	return &protocol.Outcome{Volume: v.description}
}

func (m *machine) finishAudit(audit *protocol.AuditDone) *protocol.Outcome {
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
	m.changeCounters(audit.VolumeId).requiredPosition.raiseTo(diskPosition{epoch: audit.Epoch})
	return &protocol.Outcome{}
}
