package health

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/zalvora/zalstore/internal/protocol"
)

// The thresholds are those of the alerts ZalstoreNotificationsLagging and ZalstoreNotificationBacklogHigh.
const (
	maxNotificationLag          = time.Minute
	maxNotificationBacklogRatio = 0.5
)

// NotificationReport describes one cell's delivery of a bucket's events to a target.
type NotificationReport struct {
	// Cell is set only in a report of several cells.
	Cell   *uint32 `json:"cell,omitempty"`
	Bucket string  `json:"bucket"`
	Target string  `json:"target"`
	// Gateway is empty while none has the assignment.
	Gateway string `json:"gateway"`
	// BacklogCount includes the changes that no rule sends to the target.
	BacklogCount uint64  `json:"backlog_count"`
	BacklogRatio float64 `json:"backlog_ratio"`
	LagSeconds   float64 `json:"lag_seconds"`
	// HasLoss means that the next delivery begins with a zalstore:EventsLost record.
	HasLoss bool   `json:"events_lost,omitempty"`
	Error   string `json:"error,omitempty"`
}

func newNotificationReport(status *protocol.NotificationStatus) NotificationReport {
	return NotificationReport{
		Bucket: status.Bucket, Target: status.Target, Gateway: quoteLineBreaks(status.Gateway),
		BacklogCount: status.BacklogCount, BacklogRatio: status.BacklogRatio, LagSeconds: float64(status.LagMillis) / 1000,
		HasLoss: status.Loss != nil, Error: quoteLineBreaks(status.Error),
	}
}

func describeNotifications(r *Report, describe func(NotificationReport) string) string {
	var lines []string
	for _, cursor := range r.Notifications {
		if line := describe(cursor); line != "" {
			lines = append(lines, fmt.Sprintf("notifications of bucket %s to target %s %s", cursor.Bucket, cursor.Target, line))
		}
	}
	return joinFirstLines(lines)
}

func describeLaggingNotifications(r *Report) string {
	return describeNotifications(r, func(cursor NotificationReport) string {
		lag := time.Duration(cursor.LagSeconds) * time.Second
		switch {
		case lag < maxNotificationLag:
			return ""
		case cursor.Gateway == "":
			return fmt.Sprintf("lag by %v: no gateway is delivering them", lag)
		default:
			return fmt.Sprintf("lag by %v: %s", lag, cmp.Or(cursor.Error, "the target is too slow"))
		}
	})
}

func describeNotificationBacklogs(r *Report) string {
	return describeNotifications(r, func(cursor NotificationReport) string {
		switch {
		case cursor.HasLoss:
			return "have lost events, which the target has yet to learn"
		case cursor.BacklogRatio >= maxNotificationBacklogRatio:
			return fmt.Sprintf("have used %.0f%% of the feed's limits, beyond which events are lost", 100*cursor.BacklogRatio)
		default:
			return ""
		}
	})
}

// joinFirstLines returns at most three of lines, and the number of the others.
func joinFirstLines(lines []string) string {
	if omittedCount := len(lines) - 3; omittedCount > 0 {
		lines = append(lines[:3], fmt.Sprintf("and %d more", omittedCount))
	}
	return strings.Join(lines, "; ")
}
