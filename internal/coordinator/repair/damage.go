package repair

import (
	"context"

	"github.com/zalvora/zalstore/internal/protocol"
)

const damagePageSize = 1024

// runDamagePass replaces the replicas that a read, a scrubber or an audit has reported. They are queued with their
// owners, so they need no scan and wait for none.
func (m *mover) runDamagePass(ctx context.Context) (hasProgressed bool) {
	return m.runPipeline(ctx, "damaged", func(submit submitFunc) error { return m.submitDamaged(ctx, submit) }).movedCount > 0
}

func (m *mover) submitDamaged(ctx context.Context, submit submitFunc) error {
	var startAfter *protocol.Replica
	for ctx.Err() == nil {
		page, err := m.config.Store.ListDamaged(startAfter, damagePageSize)
		if err != nil || len(page) == 0 {
			return err
		}
		for _, damaged := range page {
			chunk, err := m.readChunk(damaged.Owner)
			if err != nil {
				return err
			}
			if chunk != nil {
				submit(damaged.Owner, chunk, planReplacement(damaged.Replica))
			}
			startAfter = damaged.Replica
		}
	}
	return ctx.Err()
}
