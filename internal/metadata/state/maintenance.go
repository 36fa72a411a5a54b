package state

import (
	"github.com/zalvora/zalstore/internal/protocol"
)

func validateMaintenance(change *protocol.SetMaintenance) error {
	return validateRange("maintenance duration in seconds", int(change.DurationSeconds), 0,
		int(protocol.MaxMaintenanceDuration.Milliseconds()/1000))
}

// setMaintenance changes all of the volumes or none.
func (m *Machine) setMaintenance(change *protocol.SetMaintenance) *protocol.Outcome {
	for _, id := range change.VolumeIds {
		if _, refusal := m.getVolumeInEpoch(id, 0); refusal != nil {
			return refusal
		}
	}
	var endLogTime int64
	if change.DurationSeconds > 0 {
		endLogTime = m.logTime + 1000*int64(change.DurationSeconds)
	}
	for _, id := range change.VolumeIds {
		m.updateVolume(m.volumes.find(id), func(volume *protocol.Volume) { volume.MaintenanceEndLogTime = endLogTime })
	}
	return &protocol.Outcome{}
}

func (m *Machine) endExpiredMaintenance() {
	for _, v := range m.volumes.all {
		if endLogTime := v.description.MaintenanceEndLogTime; endLogTime != 0 && endLogTime <= m.logTime {
			m.updateVolume(v, func(volume *protocol.Volume) { volume.MaintenanceEndLogTime = 0 })
		}
	}
}
