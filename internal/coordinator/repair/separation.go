package repair

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/zalvora/zalstore/internal/coordinator/liveness"
	"github.com/zalvora/zalstore/internal/metadata"
	"github.com/zalvora/zalstore/internal/placement"
	"github.com/zalvora/zalstore/internal/protocol"
)

// initialSeparationsPerSecond lets the pacers find the spare capacity from below. These chunks have all their replicas,
// and a zone's return finds the other two at their highest load (journal/zones.md).
const initialSeparationsPerSecond = 250

const separationReason = "shared failure domain"

// hasEnoughDomains reports whether no chunk needs to share a failure domain.
func hasEnoughDomains(volumes *liveness.Snapshot) bool {
	return placement.CanSeparate(protocol.PutLayout, volumes.Domains.Count())
}

// canShareChunk reports whether the volumes ids may hold two replicas of one chunk, or so many fragments of a stripe
// that it has no margin without them.
func canShareChunk(store *metadata.Store, volumes *liveness.Snapshot, ids volumeSet) bool {
	if len(ids) < 2 {
		return false
	}
	shared := store.GetSharedChunks()
	return !shared.IsCounted || shared.Count > 0 || countDomains(volumes, ids) > 1 ||
		canReduceStripeMargin(store, volumes, ids, 0)
}

// findSeparationWork returns the chunks that share a failure domain, while a third domain can be reached (R21).
func (c *copier) findSeparationWork() copyWork {
	shared, volumes := c.config.Store.GetSharedChunks(), c.config.Liveness.GetSnapshot()
	isInService := func(volume *liveness.Volume) bool {
		return volume.IsServing && volume.IsActive() && !volume.IsReconnecting
	}
	if !shared.IsCounted || shared.Count == 0 ||
		!placement.CanSeparate(protocol.PutLayout, volumes.CountDomains(isInService)) {
		return copyWork{}
	}
	return copyWork{backlog: shared.Count}
}

func (c *copier) runSeparationPass(ctx context.Context, _ func() *copyWork) (repeatsAtOnce bool) {
	recount := c.startRecount()
	limiter := newCopyLimiter(c.config.Store.GetPacer().GetSlowdown)
	limiter.limiter.SetLimit(initialSeparationsPerSecond)
	result := c.runLimitedScanPass(ctx, separationReason, recount.countIfShared, planSeparation, limiter)
	// The logged count is an upper bound, which only a scan can lower to the number of chunks that exist.
	if result.movedCount == 0 && result.hasSeenAllChunks && recount.foundCount.Load() < recount.initial.Count {
		c.logFailure(ctx, c.logRecount(ctx, recount), "count of the chunks that share a domain was not logged")
	}
	return result.movedCount > 0
}

// recount is a count of the chunks that share a failure domain, in progress.
type recount struct {
	initial    *protocol.SharedChunks
	domains    *placement.Domains
	foundCount atomic.Uint64
}

// startRecount reads the generation before the domains, so Apply refuses a count that was made with outdated ones.
func (m *Manager) startRecount() *recount {
	initial := m.config.Store.GetSharedChunks()
	return &recount{initial: initial, domains: placement.NewDomains(m.config.Store.ListVolumes())}
}

func (r *recount) countIfShared(ids placement.ChunkVolumes) bool {
	isShared := r.domains.IsShared(ids)
	if isShared {
		r.foundCount.Add(1)
	}
	return isShared
}

// newScanJob returns a job that survives elections. Its checkpoint may count some chunks beyond the cursor, which the
// successor counts again: the result only has to be an upper bound.
func (r *recount) newScanJob() metadata.ScanJob {
	return metadata.ScanJob{
		Name: fmt.Sprint("recount ", r.initial.Generation),
		Select: func(ids placement.ChunkVolumes) bool {
			r.countIfShared(ids)
			return false
		},
		Checkpoint: func() ([]uint64, error) { return []uint64{r.initial.AddedCount, r.foundCount.Load()}, nil },
		OnResume: func(counts []uint64) {
			r.initial = &protocol.SharedChunks{Generation: r.initial.Generation, AddedCount: counts[0]}
			r.foundCount.Store(counts[1])
		},
	}
}

func (m *Manager) logRecount(ctx context.Context, finished *recount) error {
	result := &protocol.RecountSharedChunks{
		Generation: finished.initial.Generation, InitialAddedCount: finished.initial.AddedCount,
		FoundCount: finished.foundCount.Load(),
	}
	_, err := m.config.Proposer.Apply(ctx,
		&protocol.Command{Operation: &protocol.Command_RecountSharedChunks{RecountSharedChunks: result}})
	return err
}

// needsRecount reports whether the raise or a volume's change of domain has invalidated a count that matters.
func (c *Counter) needsRecount() bool {
	shared := c.Store.GetSharedChunks()
	return shared.Generation > 0 && !shared.IsCounted && hasEnoughDomains(c.Liveness.GetSnapshot())
}

// recountSharedChunks runs a recount whenever one is needed, until ctx is done.
func (m *Manager) recountSharedChunks(ctx context.Context) {
	countBacklog := func() uint64 {
		if m.config.Counter.needsRecount() {
			return m.config.Store.GetSharedChunks().Generation
		}
		return 0
	}
	m.repeatPass(ctx, countBacklog, func(ctx context.Context) bool {
		recount := m.startRecount()
		err := m.config.Counter.scanner.RunCycle(ctx, recount.newScanJob())
		if err == nil {
			err = m.logRecount(ctx, recount)
		}
		m.logFailure(ctx, err, "chunks that share a failure domain were not counted")
		return err == nil
	})
}
