package volume

import (
	"context"
	"time"

	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	sweepPollInterval  = 2 * time.Second
	sweepBatchReplicas = 1000
	sweepBatchPause    = 100 * time.Millisecond
)

// sweep is the progress of one sweep, which a cluster.SweepRequest causes. Its zero value means that none is running.
type sweep struct {
	nextID      protocol.TransactionID
	orphanCount int
}

// continueSweep resolves one batch of the running or a due sweep, and returns the delay until the next call.
func (v *volume) continueSweep(ctx context.Context, current *sweep) (time.Duration, error) {
	if !v.member.CanResolve() || !v.member.HasStableRetention() || current.nextID == 0 && !v.member.Sweep.Take() {
		return sweepPollInterval, nil
	}
	// After a restore every volume sweeps, and resolving what none of them may free would occupy the coordinators' disks
	// during the audit.
	current.nextID = max(current.nextID, v.member.GetLastRetainedID()+1)
	var ids []protocol.TransactionID
	for entry := range v.store.Load().IterateReplicas(current.nextID) {
		if ids = append(ids, entry.TransactionID); len(ids) == sweepBatchReplicas {
			break
		}
	}
	erasedCount, err := v.resolveStoredReplicas(ctx, ids)
	if current.orphanCount += erasedCount; err != nil {
		return sweepPollInterval, err
	}
	if len(ids) == sweepBatchReplicas {
		current.nextID = ids[len(ids)-1] + 1
		return sweepBatchPause, nil
	}
	if v.store.Load().Sync(ctx) == nil {
		v.member.AnnounceStatus()
		v.member.Sweep.Finish(ctx)
		v.logger.Info("sweep finished", "orphan_count", current.orphanCount)
	}
	*current = sweep{}
	return sweepPollInterval, nil
}
