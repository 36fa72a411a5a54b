package state

import (
	"github.com/zalvora/zalstore/internal/protocol"
)

func (m *Machine) setRepairSettings(settings *protocol.RepairSettings) *protocol.Outcome {
	m.state.RepairSettings = settings
	return &protocol.Outcome{}
}
