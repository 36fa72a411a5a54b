package liveness

import (
	"slices"

	"github.com/zalvora/zalstore/internal/protocol"
)

// Errors of CheckMaintenance.
var (
	ErrNoVolumeOutsideMaintenance = protocol.Errorf(protocol.Code_TOO_FEW_VOLUMES,
		"0 volumes outside maintenance are live and writable, but a write needs 1")
	errNoSpaceOutsideMaintenance = protocol.Errorf(protocol.Code_CLUSTER_FULL,
		"cluster is full: 0 volumes outside maintenance are not full, but a write needs 1")
)

// CountServingOutsideMaintenance returns how many of the volumes ids serve reads once those in maintenance stop.
func (s *Snapshot) CountServingOutsideMaintenance(ids []protocol.VolumeID) (count int) {
	for _, id := range ids {
		if volume := s.GetVolume(id); volume.IsServing && !volume.IsInMaintenance() {
			count++
		}
	}
	return count
}

func (v *Volume) isActiveOutsideMaintenance() bool {
	return v.IsActive() && !v.IsInMaintenance()
}

// HasSpaceOutsideMaintenance reports whether an active volume outside maintenance, live or not, may fit sizeBytes.
func (s *Snapshot) HasSpaceOutsideMaintenance(sizeBytes uint32) bool {
	return slices.ContainsFunc(s.Volumes, func(volume *Volume) bool {
		return volume.isActiveOutsideMaintenance() && !volume.IsFullFor(sizeBytes)
	})
}

// CheckMaintenance refuses a put of sizeBytes on the volumes ids if all of them are in maintenance, unless every volume
// is that has not been replaced. Nothing would move such a chunk before they stop.
func (s *Snapshot) CheckMaintenance(ids []protocol.VolumeID, sizeBytes uint32) error {
	isOutside := func(volume *Volume) bool { return !volume.IsInMaintenance() && !volume.IsReplaced }
	isSelectedOutside := func(id protocol.VolumeID) bool { return isOutside(s.GetVolume(id)) }
	switch {
	case slices.ContainsFunc(ids, isSelectedOutside) || !slices.ContainsFunc(s.Volumes, isOutside):
		return nil
	case slices.ContainsFunc(s.Volumes, (*Volume).isActiveOutsideMaintenance) && !s.HasSpaceOutsideMaintenance(sizeBytes):
		return errNoSpaceOutsideMaintenance
	default:
		return ErrNoVolumeOutsideMaintenance
	}
}

// AddPendingMaintenance makes the volumes ids count as in maintenance on this coordinator, until release is called.
func (t *Tracker) AddPendingMaintenance(ids []protocol.VolumeID) (release func()) {
	addCount := func(count int) {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		for _, id := range ids {
			t.getHistory(id).health.pendingMaintenanceCount += count
		}
		t.publishSnapshot()
	}
	addCount(1)
	return func() { addCount(-1) }
}
