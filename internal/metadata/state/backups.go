package state

import (
	"github.com/zalvora/zalstore/internal/metadata/metadatapb"
	"github.com/zalvora/zalstore/internal/protocol"
)

// IsBackedUp reports whether the state row has a recorded backup that contains the log entry at index. That entry must
// have cluster version 3 or later.
func IsBackedUp(row *metadatapb.State, index uint64) bool {
	return index <= row.LastBackupIndex
}

// recordBackup needs the checkpoint's mark from cluster version 3, because a backup from before a rollback has other
// entries at the same indexes (R20).
func (m *Machine) recordBackup(backup *protocol.RecordBackup) *protocol.Outcome {
	index := backup.AppliedIndex
	if m.state.ClusterVersion >= protocol.ClusterVersion3 {
		if backup.Mark == nil {
			return newRefusal(protocol.Code_INVALID_ARGUMENT, "backup has no mark: repeat it with this release")
		}
		if !m.endedTerms.ContainsMark(backup.Mark, m.state.TermId, m.entryIndex-1) {
			return newRefusal(protocol.Code_PRECONDITION_FAILED,
				"backup ends at log index %d of term ID %016x, which the cluster's history does not contain",
				backup.Mark.Index, backup.Mark.TermId)
		}
		index = backup.Mark.Index
	}
	if index >= m.state.LastBackupIndex {
		m.state.LastBackupIndex, m.state.LastBackupLogTime = index, m.logTime
	}
	return &protocol.Outcome{}
}

// limitBackupIndex keeps a backup that was recorded without a mark from covering any entry of cluster version 3.
func (m *Machine) limitBackupIndex() {
	m.state.LastBackupIndex = min(m.state.LastBackupIndex, m.entryIndex-1)
}
