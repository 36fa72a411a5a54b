package volume

import (
	"context"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/chunkstore"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
)

// The scrubber is paced by cost: a replica's payload, plus replicaOverheadBytes for its disk read and its lookup.
const (
	replicaOverheadBytes = 16 << 10
	scrubBatchBytes      = 4 << 20
	// A pass takes scrubPeriod, or less on a small volume.
	scrubPeriod            = 7 * 24 * time.Hour
	minScrubBytesPerSecond = 512 << 10
	// A disk is most likely to change while its volume is down, so scrubbing is faster after a start.
	startupScrubBytesPerSecond = 16 << 20
	maxStartupScrubBytes       = 1 << 30

	scrubPassPause     = 30 * time.Second
	scrubRetryInterval = 2 * time.Second
	// cursorSaveInterval limits the checkpoints that scrubbing causes on an otherwise idle volume.
	cursorSaveInterval = time.Minute
)

func computeScrubCost(usage chunkstore.Usage) int64 {
	return usage.LiveBytes + usage.StagedBytes + usage.ReplicaCount*replicaOverheadBytes
}

// runScrubber cycles through all replicas, reporting the damaged ones and removing those that no metadata names.
func (v *volume) runScrubber(ctx context.Context, recoveredUsage chunkstore.Usage) {
	store := v.store.Load()
	cursor, cursorSaveTime := store.GetScrubCursor(), time.Now()
	startupBytes := min(computeScrubCost(recoveredUsage), maxStartupScrubBytes)
	for delay := scrubRetryInterval; async.Sleep(ctx, delay); {
		if delay = scrubRetryInterval; !v.canCallCoordinators() {
			continue
		}
		ids, costBytes := selectScrubBatch(store, cursor)
		if len(ids) == 0 {
			if cursor == 0 || startupBytes <= 0 {
				delay, startupBytes = scrubPassPause, 0
			}
			cursor = 0
			continue
		}
		if err := v.scrubReplicas(ctx, ids); err != nil {
			v.logger.Warn("scrubbing failed", "error", err)
			continue
		}
		if cursor = ids[len(ids)-1] + 1; time.Since(cursorSaveTime) >= cursorSaveInterval {
			store.SetScrubCursor(cursor)
			cursorSaveTime = time.Now()
		}
		bytesPerSecond := max(computeScrubCost(store.GetUsage())/int64(scrubPeriod/time.Second), minScrubBytesPerSecond)
		if startupBytes > 0 {
			bytesPerSecond, startupBytes = max(bytesPerSecond, startupScrubBytesPerSecond), startupBytes-costBytes
		}
		delay = time.Duration(costBytes * int64(time.Second) / bytesPerSecond)
	}
}

func selectScrubBatch(
	store *chunkstore.Store, firstID protocol.TransactionID,
) (ids []protocol.TransactionID, costBytes int64) {
	for entry := range store.IterateReplicas(firstID) {
		ids = append(ids, entry.TransactionID)
		if costBytes += int64(entry.PayloadBytes) + replicaOverheadBytes; costBytes >= scrubBatchBytes {
			break
		}
	}
	return ids, costBytes
}

func (v *volume) scrubReplicas(ctx context.Context, ids []protocol.TransactionID) error {
	var replicas, damaged []*protocol.OwnedReplica
	for _, id := range ids {
		description, err := v.store.Load().Verify(id)
		if description.Owner == nil {
			// The replica is gone, or its footer is lost and the store has requested an audit.
			if protocol.GetCode(err) != protocol.Code_REPLICA_NOT_FOUND && v.isLossAudited(id) {
				replicas = append(replicas, &protocol.OwnedReplica{TransactionId: id, IsAuditedWithoutOwner: true})
			}
			continue
		}
		replica := &protocol.OwnedReplica{TransactionId: id, Owner: description.Owner}
		if replicas = append(replicas, replica); err != nil {
			v.logger.Error("replica is damaged", "transaction", protocol.FormatTransactionID(id), "error", err)
			damaged = append(damaged, replica)
		}
	}
	v.metrics.scrubbedReplicas.Add(float64(len(ids)))
	v.submitForResolution(ctx, replicas)
	if len(damaged) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, coordinatorCallTimeout)
	defer cancel()
	_, err := routing.CallLeader(ctx, v.router, protocol.MethodReportDamage,
		&protocol.MarkDamaged{VolumeId: v.status.Load().VolumeID, Replicas: damaged})
	return err
}

// isLossAudited reports whether an audit has finished since the store marked the replica id as damaged.
func (v *volume) isLossAudited(id protocol.TransactionID) bool {
	// A registration suspends voting before it clears the loss count, so the status must be read last.
	store := v.store.Load()
	return id > v.getLastRetainedID() && !store.HasReplica(id) && store.GetPosition().UnauditedLossCount == 0 &&
		v.status.Load().access == accessVote
}
