package coordinator

import (
	"context"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	expiryInterval = time.Second
	// idleExpiryInterval bounds how far an election sets log time back, and so extends a deadline from the last term.
	idleExpiryInterval = 15 * time.Minute
	// maxExpiryCommands bounds the share of the log that expiry takes in one interval.
	maxExpiryCommands = 64
)

// runExpiry logs Expire in every interval while any state waits for log time, even if none is due yet. The next leader
// continues from the log time of the last command, so without writes each term would restart all leases and grace
// periods.
func (l *leadership) runExpiry(ctx context.Context) {
	lastExpiryTime := time.Now()
	async.RunPeriodically(ctx, expiryInterval, func() {
		if !l.store.IsWaitingForLogTime() && time.Since(lastExpiryTime) < idleExpiryInterval {
			return
		}
		lastExpiryTime = time.Now()
		if err := l.expireDueState(ctx); err != nil {
			l.config.Logger.Debug("expiry was not logged", "error", err)
		}
	})
}

// expireDueState logs one Expire command, and more while expired state remains.
func (l *leadership) expireDueState(ctx context.Context) error {
	command := &protocol.Command{Operation: &protocol.Command_Expire{Expire: &protocol.Expire{}}}
	for range maxExpiryCommands {
		if _, err := l.proposer.Apply(ctx, command); err != nil || !l.store.HasExpiredState(l.proposer.GetLogTime()) {
			return err
		}
	}
	return nil
}
