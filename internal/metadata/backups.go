package metadata

import (
	"time"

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
