package coordinator

import (
	"context"
	"log/slog"
	"sync"

	"github.com/zalvora/zalstore/internal/coordinator/expiry"
	"github.com/zalvora/zalstore/internal/coordinator/repair"
	"github.com/zalvora/zalstore/internal/coordinator/transition"
	"github.com/zalvora/zalstore/internal/metadata/state"
	"github.com/zalvora/zalstore/internal/protocol"
)

func (l *leadership) runLifecycleRules(ctx context.Context) {
	config := expiry.Config{
		Store:                  l.store,
		Proposer:               l.proposer,
		GetConfirmedUnixMillis: l.node.GetConfirmedUnixMillis,
		AcceptsDeletes:         l.acceptsDeletes,
		HasSpace:               func() bool { return l.checkCoordinatorSpace() == nil },
		Metrics:                l.expiryMetrics,
		Logger:                 l.config.Logger,
		RequestLogger:          l.config.RequestLogger,
		WriteThroughLog:        l.config.WriteThroughLog,
		SubmitExpiry:           l.transactions.Expire,
	}
	var tasks sync.WaitGroup
	tasks.Go(func() { expiry.RunTransitions(ctx, config, l.transitions.ConvertPage) })
	tasks.Go(func() { l.transitions.DropFormerReplicas(ctx) })
	expiry.Run(ctx, config)
	tasks.Wait()
	l.transitions.Wait()
}

func (l *leadership) newTransitionManager(counter *repair.Counter, logger *slog.Logger) *transition.Manager {
	return transition.NewManager(transition.Config{
		Store: l.store, GetVolumes: l.liveness.GetSnapshot, Proposer: l.proposer, Transactions: l.transactions,
		Repair: l.repair, IsHistoryChecked: l.acceptsDeletes, CheckCoordinatorSpace: l.checkCoordinatorSpace, Logger: logger,
		MaxBackupAge: l.config.MaxBackupAge, GetCapacity: counter.GetCapacity,
	})
}

// acceptsDeletes waits for the raise (R18), and for every volume's mark, because a rollback may have brought back a
// rule or a tag (R20).
func (l *leadership) acceptsDeletes() bool {
	return l.store.GetClusterVersion() >= protocol.MinServingClusterVersion &&
		l.marks.HasCheckedAll() && l.liveness.HasRecentHeartbeats() && l.marks.CheckNotRolledBack() == nil
}

// logExpiries writes the removals that this coordinator has proposed, even if its term has ended, and those that it
// applies as the leader, whose predecessor may have died.
func (c *coordinator) logExpiries(removals []state.Expiry) {
	for _, removal := range removals {
		if removal.Term == c.lastLeaderTerm.Load() || c.node.GetStatus().LeaderAddress == c.config.AdvertiseAddress {
			expiry.LogRemoval(c.config.RequestLogger, removal)
		}
	}
}
