package coordinator

import (
	"context"

	"github.com/zalvora/zalstore/internal/coordinator/expiry"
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
	})
}

// acceptsDeletes waits for every volume's mark, because a rollback may have brought back a rule or a tag (R20).
func (l *leadership) acceptsDeletes() bool {
	return l.marks.hasCheckedAll.Load() && l.liveness.HasRecentHeartbeats() && l.checkNotRolledBack() == nil
}
