package health

import (
	"fmt"
	"time"
)

// maxBackupAge leaves a daily backup 2 hours to finish. The alert ZalstoreBackupOverdue has the same limit.
const maxBackupAge = 26 * time.Hour

func (r *Report) getBackupAge() time.Duration {
	return time.Duration(r.BackupAgeSeconds) * time.Second
}

func describeOverdueBackup(r *Report) string {
	switch age := r.getBackupAge(); {
	case age <= maxBackupAge:
		return ""
	case r.HasBackup:
		return fmt.Sprintf("the last backup is %.0f hours old; run 'zalstore backup'", age.Hours())
	default:
		return "no backup of the metadata is recorded; run 'zalstore backup'"
	}
}

func describeRetention(r *Report) string {
	if !r.IsRetaining() {
		return ""
	}
	return "volumes retain their replicas after a restore, a dismissal or the loss of a state file; writes that the " +
		"metadata lacks are not repaired until 'zalstore retained recover', and no retained replica is freed until " +
		"'zalstore retained release'"
}
