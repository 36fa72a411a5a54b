package expiry

import (
	"cmp"
	"context"
	"log/slog"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/metadata"
	"github.com/zalvora/zalstore/internal/metadata/state"
	"github.com/zalvora/zalstore/internal/protocol"
)

// The unit of cost is the work of Apply for one delete.
const (
	// maxBatchCost bounds the commands in the log at once, and so the delay of a put behind them.
	maxBatchCost = 128
	// maxCostPerSecond is divided by the pacer's slowdown.
	maxCostPerSecond = 16_000
	// countedVersionsPerCost is the number of newer versions that Apply counts in the time of one delete.
	countedVersionsPerCost = 5
)

// maxAnnouncementDuration is well below the timeout of the request log, which other deletes wait for too.
const maxAnnouncementDuration = 250 * time.Millisecond

// logExpiries returns nil once every command has applied, whether or not it was refused.
func (m *manager) logExpiries(ctx context.Context, rules []*protocol.LifecycleRule, page metadata.LifecyclePage) error {
	for expiries := page.Expiries; len(expiries) > 0; {
		count, cost := 0, uint32(0)
		for ; count < min(len(expiries), m.maxBatchCount) && cost < maxBatchCost; count++ {
			cost += 1 + uint32(page.ExtraCosts[expiries[count]])
			if expiries[count].Action != protocol.LifecycleAction_EXPIRE_CURRENT { // No cache has its rows.
				cost += 1 + rules[expiries[count].RuleIndex].KeptNoncurrentCount/countedVersionsPerCost
			}
		}
		endTime := time.Now().Add(m.Store.GetPacer().ScalePause(time.Duration(cost) * time.Second / maxCostPerSecond))
		if err := m.announceBatch(expiries[:count]); err != nil {
			return err
		}
		if err := m.logBatch(ctx, expiries[:count]); err != nil {
			return err
		}
		if expiries = expiries[count:]; !async.Sleep(ctx, time.Until(endTime)) {
			return ctx.Err()
		}
	}
	return nil
}

// announceBatch returns nil once the request log's output has a record of each command, which Apply may still refuse.
func (m *manager) announceBatch(batch []*protocol.ExpireByRule) error {
	if m.WriteThroughLog == nil || !m.RequestLogger.Enabled(context.Background(), slog.LevelInfo) {
		return nil
	}
	startTime := time.Now()
	err := m.WriteThroughLog(func() {
		for _, expiry := range batch {
			writeRecord(m.RequestLogger, "delete begins", expiry)
		}
	})
	if err != nil || time.Since(startTime) > maxAnnouncementDuration {
		m.maxBatchCount = max(len(batch)/4, 1)
	} else {
		m.maxBatchCount = min(2*m.maxBatchCount, maxBatchCost)
	}
	return err
}

func (m *manager) logBatch(ctx context.Context, batch []*protocol.ExpireByRule) error {
	type result struct {
		expiry  *protocol.ExpireByRule
		outcome *protocol.Outcome
		err     error
	}
	results := make(chan result, len(batch))
	for _, expiry := range batch {
		m.SubmitExpiry(expiry, func(outcome *protocol.Outcome, err error) { results <- result{expiry, outcome, err} })
	}
	var firstErr error
	for range batch {
		select {
		case r := <-results:
			if firstErr = cmp.Or(firstErr, r.err); r.err == nil && r.outcome.Code == protocol.Code_OK {
				m.Metrics.removals.WithLabelValues(kindNames[r.expiry.Action]).Inc()
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return firstErr
}

// LogRemoval writes the line of the request log for removal.
func LogRemoval(logger *slog.Logger, removal state.Expiry) {
	writeRecord(logger, "change", removal.Command,
		slog.String("kind", kindNames[removal.Command.Action]), slog.String("rule", removal.RuleID))
}

func writeRecord(logger *slog.Logger, message string, expiry *protocol.ExpireByRule, details ...slog.Attr) {
	attributes := append([]slog.Attr{
		slog.String("operation", "Expire"), slog.String("bucket", expiry.Bucket), slog.String("key", expiry.Key),
	}, details...)
	if expiry.VersionId != "" {
		attributes = append(attributes, slog.String("version_id", expiry.VersionId))
	}
	logger.LogAttrs(context.Background(), slog.LevelInfo, message, attributes...)
}
