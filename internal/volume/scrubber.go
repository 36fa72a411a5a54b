package volume

import (
	"context"
	"slices"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/chunkstore"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/volume/cluster"
)

const (
	scrubRetryInterval = 2 * time.Second
	scrubSaveInterval  = time.Minute
	// While nothing changes, the interval between two checks of the damaged replicas doubles up to the maximum.
	minDamageCheckInterval = 2 * time.Second
	maxDamageCheckInterval = 2 * time.Minute
	damageBatchReplicas    = 16
)

// runScrubber verifies all replicas in passes, and has those resolved that no metadata may name.
func (v *volume) runScrubber(ctx context.Context, recoveredUsage chunkstore.Usage) {
	schedule := scrubSchedule{
		source: v.store.Load(), startupBytes: min(computeScrubCost(recoveredUsage), maxStartupScrubBytes),
	}
	var err error
	if schedule.pass, err = scrubFile.Read(v.config.getDirectory()); err != nil {
		v.saveScrubPass(schedule.pass)
	}
	savedPass, saveTime := schedule.pass, time.Now()
	v.publishScrubStart(schedule.pass, v.config.GetWallTime())
	for delay := scrubRetryInterval; async.Sleep(ctx, delay); {
		if delay = scrubRetryInterval; !v.member.CanCallCoordinators() {
			continue
		}
		startTime, wallTime := time.Now(), v.config.GetWallTime()
		ids, interval := schedule.takeBatch(wallTime)
		v.publishScrubStart(schedule.pass, wallTime)
		replicas, _ := v.verifyReplicas(ids)
		v.metrics.scrubbedReplicas.Add(float64(len(ids)))
		if schedule.pass.IsResolving {
			v.submitForResolution(ctx, replicas)
		}
		// A retention ignores deletions, and the sweep at its end can precede their removal from the queue.
		if v.member.GetLastRetainedID() != 0 {
			schedule.requestResolution()
		}
		if schedule.pass != savedPass && time.Since(saveTime) >= scrubSaveInterval {
			v.saveScrubPass(schedule.pass)
			savedPass, saveTime = schedule.pass, time.Now()
		}
		// The schedule makes up for the lost time in the second half of the pass.
		if v.GetScrubPassAge() < protocol.ScrubPeriod/2 {
			interval = v.store.Load().GetPacer().ScalePause(interval)
		}
		delay = interval - time.Since(startTime)
	}
}

// saveScrubPass stores the start of pass by the present wall clock, which may have stepped since.
func (v *volume) saveScrubPass(pass scrubPass) {
	if pass.StartUnixSeconds != 0 {
		pass.StartUnixSeconds = v.config.GetWallTime().Add(-v.GetScrubPassAge()).Round(time.Second).Unix()
	}
	if err := scrubFile.Write(v.config.getDirectory(), pass); err != nil {
		v.logger.Warn("scrub progress was not recorded", "error", err)
	}
}

// scrubStart is the start of a pass by the wall clock, and the same instant by the monotonic clock.
type scrubStart struct {
	wallTime, monotonicTime time.Time
}

// publishScrubStart takes the reading that may have begun pass, because the wall clock can step before another.
func (v *volume) publishScrubStart(pass scrubPass, now time.Time) {
	switch start, wallTime := v.scrubStart.Load(), time.Unix(pass.StartUnixSeconds, 0); {
	case pass.StartUnixSeconds == 0:
		v.scrubStart.Store(nil)
	case start == nil || !start.wallTime.Equal(wallTime):
		v.scrubStart.Store(&scrubStart{wallTime, time.Now().Add(min(wallTime.Sub(now), 0))})
	}
}

// GetScrubPassAge returns for how long the scrubber's current pass has lasted by both clocks, downtime included.
func (v *volume) GetScrubPassAge() time.Duration {
	if start := v.scrubStart.Load(); start != nil {
		return min(v.config.GetWallTime().Sub(start.wallTime), time.Since(start.monotonicTime))
	}
	return 0
}

// runDamageChecks serves the replicas that anything has found damaged, without waiting for the scrubber's pass. It
// verifies them again, reports them for repair and has them resolved.
func (v *volume) runDamageChecks(ctx context.Context) {
	var checkedCount int64
	var checkedStatus cluster.Status
	interval, checkTime := minDamageCheckInterval, time.Now()
	for async.Sleep(ctx, minDamageCheckInterval) {
		damagedCount, current := v.GetUsage().DamagedReplicaCount, *v.member.GetStatus()
		if damagedCount > checkedCount || current != checkedStatus {
			interval = minDamageCheckInterval
		}
		checkedCount, checkedStatus = damagedCount, current
		if time.Since(checkTime) < interval || !v.member.CanCallCoordinators() {
			continue
		}
		if err := v.checkDamagedReplicas(ctx); err != nil && ctx.Err() == nil {
			v.logger.Warn("damage was not reported", "error", err)
		}
		interval, checkTime = min(2*interval, maxDamageCheckInterval), time.Now()
	}
}

func (v *volume) checkDamagedReplicas(ctx context.Context) error {
	for batch := range slices.Chunk(slices.Collect(v.store.Load().IterateDamagedReplicas()), damageBatchReplicas) {
		var ids []protocol.TransactionID
		var costBytes int64
		for _, entry := range batch {
			ids, costBytes = append(ids, entry.TransactionID), costBytes+computeReplicaCost(entry)
		}
		replicas, damaged := v.verifyReplicas(ids)
		v.submitForResolution(ctx, replicas)
		if err := v.member.ReportDamage(ctx, damaged); err != nil {
			return err
		}
		if !async.Sleep(ctx, computeScrubDelay(costBytes, fastScrubBytesPerSecond)) {
			return ctx.Err()
		}
	}
	return nil
}

// verifyReplicas returns those of ids that can be resolved, and those that are damaged and have an owner.
func (v *volume) verifyReplicas(ids []protocol.TransactionID) (resolvable, damaged []*protocol.OwnedReplica) {
	store := v.store.Load()
	for _, id := range ids {
		wasIntact := store.HasReplica(id)
		description, err := store.Verify(id)
		if description.Owner == nil {
			// The replica is gone, or its footer is lost.
			if protocol.GetCode(err) != protocol.Code_REPLICA_NOT_FOUND && id > v.member.GetLastRetainedID() &&
				!store.HasReplica(id) && v.areLossesAudited() {
				resolvable = append(resolvable, &protocol.OwnedReplica{TransactionId: id, IsAuditedWithoutOwner: true})
			}
			continue
		}
		replica := &protocol.OwnedReplica{TransactionId: id, Owner: description.Owner}
		if resolvable = append(resolvable, replica); err != nil {
			damaged = append(damaged, replica)
		}
		if err != nil && wasIntact {
			v.logger.Error("replica is damaged", "transaction", protocol.FormatTransactionID(id), "error", err)
		}
	}
	return resolvable, damaged
}

// areLossesAudited reports whether every audit that the store has requested has finished.
func (v *volume) areLossesAudited() bool {
	// A registration suspends voting before it clears the loss count, so the status must be read last.
	return v.store.Load().GetPosition().UnauditedLossCount == 0 && v.member.GetStatus().CanVote()
}
