package state

import "github.com/zalvora/zalstore/internal/protocol"

func (m *Machine) recordBackup(backup *protocol.RecordBackup) *protocol.Outcome {
	if backup.AppliedIndex >= m.state.LastBackupIndex {
		m.state.LastBackupIndex, m.state.LastBackupLogTime = backup.AppliedIndex, m.logTime
	}
	return &protocol.Outcome{}
}
