package volume

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/volume/cluster"
)

const resolveBatchReplicas = 1024

// runResolver is the only loop that asks about replicas (R6). It serves staged replicas whose decision was an abort or
// was lost, the sweep and the scrubber.
func (v *volume) runResolver(ctx context.Context) {
	v.member.Sweep.Load()
	var currentSweep sweep
	// IDs rise with time, so the replicas up to the last one that was staged a round ago are overdue.
	var lastOverdueID protocol.TransactionID = math.MaxUint64
	stagedTicker, sweepTimer := time.NewTicker(protocol.ResolveInterval), time.NewTimer(sweepPollInterval)
	defer stagedTicker.Stop()
	defer sweepTimer.Stop()
	for {
		var err error
		select {
		case <-stagedTicker.C:
			v.stagedAge.update(v.store.Load())
			if v.member.CanResolve() {
				lastOverdueID, err = v.resolveStagedReplicas(ctx, lastOverdueID)
			}
		case <-sweepTimer.C:
			var delay time.Duration
			delay, err = v.continueSweep(ctx, &currentSweep)
			sweepTimer.Reset(delay)
		case replicas := <-v.scrubbedReplicas:
			_, err = v.resolveReplicas(ctx, replicas)
		case <-ctx.Done():
			return
		}
		if err != nil && ctx.Err() == nil {
			v.logger.Warn("resolving replicas failed", "error", err)
		}
	}
}

// submitForResolution waits until the resolver takes replicas, which it then asks about once.
func (v *volume) submitForResolution(ctx context.Context, replicas []*protocol.OwnedReplica) {
	if len(replicas) == 0 || !v.member.CanResolve() {
		return
	}
	select {
	case v.scrubbedReplicas <- replicas:
	case <-ctx.Done():
	}
}

// resolveStagedReplicas resolves the staged replicas up to lastID, and returns the ID of the last one that remains.
func (v *volume) resolveStagedReplicas(
	ctx context.Context, lastID protocol.TransactionID,
) (lastStagedID protocol.TransactionID, err error) {
	var ids []protocol.TransactionID
	for entry := range v.store.Load().IterateStagedReplicas() {
		if entry.TransactionID > lastID {
			break
		}
		ids = append(ids, entry.TransactionID)
	}
	for batch := range slices.Chunk(ids, resolveBatchReplicas) {
		// Publishing needs no majority, so the lack of one does not end the round.
		if _, err = v.resolveStoredReplicas(ctx, batch); err != nil && !errors.Is(err, cluster.ErrNoMajority) {
			break
		}
	}
	for entry := range v.store.Load().IterateStagedReplicas() {
		lastStagedID = entry.TransactionID
	}
	return lastStagedID, err
}

// resolveStoredReplicas is resolveReplicas for the owners in the footers of ids.
func (v *volume) resolveStoredReplicas(ctx context.Context, ids []protocol.TransactionID) (erasedCount int, err error) {
	replicas, err := v.readOwners(ctx, ids)
	if err != nil {
		return 0, err
	}
	return v.resolveReplicas(ctx, replicas)
}

// resolveReplicas asks any one coordinator, publishes the live replicas and has the dead ones erased.
func (v *volume) resolveReplicas(ctx context.Context, replicas []*protocol.OwnedReplica) (erasedCount int, err error) {
	if len(replicas) == 0 {
		return 0, nil
	}
	unauditedIDs := v.findUnauditedLosses(replicas)
	resolutions, err := v.member.RequestResolutions(ctx, replicas)
	if err != nil {
		return 0, err
	}
	var liveIDs []protocol.TransactionID
	var dead []*protocol.OwnedReplica
	for index, resolution := range resolutions {
		switch resolution {
		case protocol.Resolution_RESOLUTION_LIVE:
			liveIDs = append(liveIDs, replicas[index].TransactionId)
		case protocol.Resolution_RESOLUTION_DEAD:
			if id := replicas[index].TransactionId; unauditedIDs[id] {
				v.store.Load().RequestAuditOf(id)
			} else {
				dead = append(dead, replicas[index])
			}
		default:
		}
	}
	v.store.Load().Publish(liveIDs)
	return v.eraseDeadReplicas(ctx, dead)
}

// findUnauditedLosses returns those of replicas without an owner that no finished audit has covered. A row may name
// them although they resolve as dead. The loss of a footer requests no audit if the payload was damaged before it.
func (v *volume) findUnauditedLosses(replicas []*protocol.OwnedReplica) map[protocol.TransactionID]bool {
	ids := map[protocol.TransactionID]bool{}
	for _, replica := range replicas {
		id := replica.TransactionId
		if replica.IsAuditedWithoutOwner && (!v.store.Load().IsAuditRequested(id) || !v.areLossesAudited()) {
			ids[id] = true
		}
	}
	return ids
}

// eraseDeadReplicas has the voters look up the owners of replicas.
func (v *volume) eraseDeadReplicas(
	ctx context.Context, replicas []*protocol.OwnedReplica,
) (erasedCount int, err error) {
	ids := make([]protocol.TransactionID, len(replicas))
	for index, replica := range replicas {
		ids[index] = replica.TransactionId
	}
	erasedIDs, err := v.eraseReplicas(ctx, ids, &protocol.ConfirmErasureRequest{Replicas: replicas})
	return len(erasedIDs), err
}
