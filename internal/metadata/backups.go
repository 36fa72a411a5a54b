package metadata

import (
	"time"

	"github.com/zalvora/zalstore/internal/metadata/state"
	"github.com/zalvora/zalstore/internal/protocol"
)

// GetBackupAge returns the log time since the last recorded backup, or since the cluster formed if there is none. It
// returns 0 at cluster version 0, which records no backups.
func (s *Store) GetBackupAge(nowLogTime int64) (age time.Duration, hasBackup bool) {
	row := s.getStateRow()
	if row.ClusterVersion < protocol.ClusterVersion1 {
		return 0, false
	}
	return time.Duration(max(0, nowLogTime-row.LastBackupLogTime)) * time.Millisecond, row.LastBackupIndex > 0
}

// IsBackedUp reports whether a recorded backup contains the log entry at index, which has cluster version 3 or later.
func (s *Store) IsBackedUp(index uint64) bool {
	return state.IsBackedUp(s.getStateRow(), index)
}
