package devcluster

import (
	"context"
	"path/filepath"
	"sync"
	"time"

	"github.com/zalvora/zalstore/internal/admin/backup"
	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/rpc"
)

const (
	backupDirectoryName = "backups"
	keptBackupCount     = 2
	backupPollInterval  = time.Second
	// minBackupPause keeps a long conversion from causing one backup after another.
	minBackupPause = 10 * time.Second
)

// runBackups takes a backup of a cell whenever its conversion to stripes waits for one, until ctx is done.
func (l *launcher) runBackups(ctx context.Context) {
	network, err := rpc.NewTLSNetwork(l.secret)
	if err != nil {
		return // waitUntilReady has reported it.
	}
	directory := backup.Directory{Path: filepath.Join(l.config.Directory, backupDirectoryName), KeptCount: keptBackupCount}
	var cells sync.WaitGroup
	defer cells.Wait()
	for _, cell := range l.cluster.ListCells() {
		cells.Go(func() {
			admin := operator.NewClient(network, cell.Coordinators)
			defer admin.Close()
			async.RunPeriodically(ctx, backupPollInterval, func() {
				if status, err := admin.GetLeaderStatus(ctx); err != nil || !status.Stripes.GetAwaitsBackup() {
					return
				}
				_, err := backup.CreateInDirectory(ctx, admin, uint32(cell.Number), directory, func(string) {})
				if err != nil && ctx.Err() == nil {
					l.config.Logger.Warn("the backup that frees former replicas has failed", "cell", cell.Number, "error", err)
				}
				async.Sleep(ctx, minBackupPause)
			})
		})
	}
}
