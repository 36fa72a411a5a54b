package coordinator

import (
	"context"

	"github.com/zalvora/zalstore/internal/coordinator/expiry"
	"github.com/zalvora/zalstore/internal/metadata/state"
	"github.com/zalvora/zalstore/internal/protocol"
)

func (l *leadership) runLifecycleRules(ctx context.Context) {
	expiry.Run(ctx, expiry.Config{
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
