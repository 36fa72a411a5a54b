package transition

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/coordinator/txn"
	"github.com/zalvora/zalstore/internal/metadata"
	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	// maxAttemptCount bounds the conversions of one chunk in one cycle of its scan.
	maxAttemptCount = 3
	// retryDelay lets the leader notice a volume that has just failed.
	retryDelay = protocol.HeartbeatTimeout
	// defaultMaxBackupAge allows for a daily backup that is late. Until the next one, a conversion only takes space.
	defaultMaxBackupAge = 26 * time.Hour
)

var (
	errBackupIsOld = fmt.Errorf("no backup was recorded in the last %d hours, and only a backup frees the replicas",
		defaultMaxBackupAge/time.Hour)
	errRepairIsRunning = errors.New("repair or a drain is copying")
	errSpaceIsReserved = errors.New("repair needs the remaining space; a backup frees the former replicas")
	errNotWritable     = errors.New("the key is moving to another cell")
)

// convertChunk returns nil once the chunk is a stripe or has been removed.
func (m *Manager) convertChunk(ctx context.Context, c *cycle, chunk *metadata.ReplicatedChunk) error {
	var failedIDs []protocol.VolumeID
	for attemptCount := 1; m.isWritable(chunk.Owner); attemptCount++ {
		job, err := m.waitForPlan(ctx, c, chunk, failedIDs)
		if err != nil {
			return err
		}
		conversionErr := m.runConversion(ctx, job)
		if conversionErr == nil {
			return nil
		}
		if failure, ok := errors.AsType[*txn.VolumeError](conversionErr); ok {
			if failedIDs = append(failedIDs, failure.VolumeID); failure.IsFragmentFaulty {
				m.config.Repair.SuspectVolume(failure.VolumeID)
			}
		}
		// A conversion that has lost to a delete or to an overwrite has not failed.
		if chunk, err = m.config.Store.RefreshReplicatedChunk(chunk); chunk == nil {
			return err
		}
		if attemptCount == maxAttemptCount || !async.Sleep(ctx, retryDelay) {
			m.recordFailure(ctx, c, chunk.Owner, conversionErr)
			return conversionErr
		}
	}
	return errNotWritable
}

func (m *Manager) runConversion(ctx context.Context, job txn.Conversion) error {
	if len(job.Sources) == 0 {
		return errors.New("no replica is on a live volume")
	}
	if err := m.config.Repair.AdmitConversion(ctx, job); err != nil {
		return err
	}
	if err := m.config.Transactions.RunConversion(ctx, job); err != nil {
		return err
	}
	m.convertedCount.Add(1)
	m.convertedBytes.Add(uint64(job.Chunk.Size))
	return nil
}

// waitForPlan returns once conversion is not paused. It fails if ctx ends or the rules of c change.
func (m *Manager) waitForPlan(
	ctx context.Context, c *cycle, chunk *metadata.ReplicatedChunk, failedIDs []protocol.VolumeID,
) (job txn.Conversion, _ error) {
	for {
		if err := c.checkRules(); err != nil {
			return job, err
		}
		reason := m.findPauseReason()
		if reason == nil {
			job, reason = m.planConversion(chunk, failedIDs)
		}
		if reason == nil {
			m.pauseReason.Store(nil)
			return job, nil
		}
		if m.pauseReason.Store(&reason); !async.Sleep(ctx, time.Second) {
			return job, ctx.Err()
		}
	}
}

func (m *Manager) findPauseReason() error {
	if age, _ := m.config.Store.GetBackupAge(m.config.Proposer.GetLogTime()); age > m.config.MaxBackupAge {
		return errBackupIsOld
	}
	if m.config.Repair.IsRepairing() {
		return errRepairIsRunning
	}
	if m.config.GetCapacity(m.config.GetVolumes()).NeedsSpaceForRepair() {
		return errSpaceIsReserved
	}
	return m.config.CheckCoordinatorSpace()
}
