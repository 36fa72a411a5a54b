package notify

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
)

const (
	// A delivery that has caught up waits before its next read, for twice as long after each empty batch.
	minPollInterval = 20 * time.Millisecond
	maxPollInterval = 200 * time.Millisecond

	minRetryDelay = 100 * time.Millisecond
	maxRetryDelay = 5 * time.Second
	readTimeout   = 10 * time.Second
)

// delivery sends the events of one cursor in order.
type delivery struct {
	*notifier
	router *routing.Router
	sender webhookSender
	limit  batchLimit
	// progress is replaced, never modified. Its checkpoint is nil until the first batch is done.
	progress atomic.Pointer[protocol.NotificationProgress]
	cancel   context.CancelFunc
}

func (d *delivery) run(ctx context.Context) {
	defer d.sender.close()
	for delay := time.Duration(0); async.Sleep(ctx, delay); {
		progress, previousLimit := d.progress.Load().CloneVT(), d.limit.getRecordCount()
		batch, err := d.deliverBatch(ctx, progress)
		if err == nil {
			progress.Checkpoint = batch.Checkpoint
		} else if ctx.Err() != nil {
			return
		}
		switch {
		case isTooLarge(err) && d.limit.getRecordCount() < previousLimit:
			delay = 0
			continue
		case err != nil:
			delay = min(max(2*delay, minRetryDelay), maxRetryDelay)
		case batch.HasMore:
			delay = 0
		case batch.Message != nil:
			delay = minPollInterval
		default:
			delay = min(max(2*delay, minPollInterval), maxPollInterval)
		}
		d.storeProgress(progress, err)
	}
}

// deliverBatch returns the batch that follows progress, and succeeds only if the target has all of its records (R35).
func (d *delivery) deliverBatch(
	ctx context.Context, progress *protocol.NotificationProgress,
) (*protocol.NotificationBatch, error) {
	readContext, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	batch, err := routing.CallAny(readContext, d.router, protocol.MethodReadNotifications,
		&protocol.ReadNotificationsRequest{
			Bucket: progress.Bucket, Target: progress.Target, Checkpoint: progress.Checkpoint, Region: d.config.Region,
			MaxRecordCount: uint32(d.limit.getRecordCount()), SupportedVersion: protocol.SupportedClusterVersion,
		})
	if err != nil || batch.Message == nil {
		return batch, err
	}
	startTime := time.Now()
	err = d.sender.sendMessage(ctx, batch.Message)
	if ctx.Err() == nil {
		d.limit.recordResult(len(batch.EventUnixMs), time.Since(startTime), err)
		d.metrics.recordBatch(batch, err)
	}
	if loss := batch.Loss; loss != nil && err == nil {
		d.config.Logger.Warn("reported lost events to a notification target", "bucket", progress.Bucket,
			"target", progress.Target, "event_count", loss.EventCount, "follows_restore", loss.IsHistoryLost)
	}
	return batch, err
}

// storeProgress logs only the start and the end of a series of failures.
func (d *delivery) storeProgress(progress *protocol.NotificationProgress, err error) {
	wasFailing := progress.Error != ""
	switch progress.Error = formatError(err); {
	case protocol.GetCode(err) == protocol.Code_FEED_NOT_FOUND:
		return // The next report ends the assignment.
	case err != nil && !wasFailing:
		d.config.Logger.Warn("notifications are not being delivered", "bucket", progress.Bucket, "target", progress.Target,
			"error", progress.Error)
	case err == nil && wasFailing:
		d.config.Logger.Info("notifications are being delivered again", "bucket", progress.Bucket, "target", progress.Target)
	}
	d.progress.Store(progress)
}

func formatError(err error) string {
	if err == nil {
		return ""
	}
	return protocol.TruncateNotifierText(err.Error())
}

func isTooLarge(err error) bool {
	return errors.Is(err, statusError(http.StatusRequestEntityTooLarge))
}

// batchLimit finds the number of records that a target accepts and processes in time. It starts at 1, because a cursor
// that fails moves to another gateway, which would otherwise repeat the same timeout.
type batchLimit struct {
	extraCount int
	// hasShrunk ends the doubling.
	hasShrunk bool
}

func (l *batchLimit) getRecordCount() int {
	return 1 + l.extraCount
}

// recordResult takes the result of a request with eventCount events.
func (l *batchLimit) recordResult(eventCount int, duration time.Duration, err error) {
	count := l.getRecordCount()
	switch {
	case isTooLarge(err) || errors.Is(err, errResponseTimeout) || errors.Is(err, statusError(http.StatusGatewayTimeout)):
		count, l.hasShrunk = min(count, eventCount)/2, true
	case err != nil || eventCount < count || duration > protocol.WebhookTimeout/4:
	case l.hasShrunk:
		count += 1 + count/8
	default:
		count *= 2
	}
	l.extraCount = min(max(count, 1), protocol.MaxBatchRecordCount) - 1
}
