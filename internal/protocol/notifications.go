package protocol

import (
	"strings"
	"time"

	"github.com/zalvora/zalstore/internal/rpc"
)

// The methods of bucket notifications (R35). They need cluster version 3, and only the leader serves all but the first.
var (
	// MethodReadNotifications is a linearizable read. It fails with Code_FEED_NOT_FOUND for a removed cursor.
	MethodReadNotifications = rpc.NewMethod[ReadNotificationsRequest, NotificationBatch](
		219, "ReadNotifications", rpc.Bulk, rpc.ClientToCoordinator)
	MethodReportNotifier = rpc.NewMethod[NotifierReport, NotifierAssignments](
		231, "ReportNotifier", rpc.Control, rpc.ClientToCoordinator)
	// MethodSetNotificationTarget needs the home cell.
	MethodSetNotificationTarget = rpc.NewMethod[SetNotificationTarget, Empty](
		232, "SetNotificationTarget", rpc.Control, rpc.TrustedToCoordinator)
	MethodGetNotificationTargets = rpc.NewMethod[Empty, NotificationTargetList](
		233, "GetNotificationTargets", rpc.Bulk, rpc.TrustedToCoordinator)
	// MethodTestNotificationTarget returns once a gateway has sent a test event, whatever the target has answered.
	MethodTestNotificationTarget = rpc.NewMethod[TestTargetRequest, TargetTestResult](
		234, "TestNotificationTarget", rpc.Control, rpc.TrustedToCoordinator)
)

// The limits and intervals of bucket notifications.
const (
	MaxTargetCount = 1000
	// MaxNotificationCursorCount bounds the pairs of a bucket and a target that its rules name.
	MaxNotificationCursorCount = 1000
	// MaxBatchRecordCount bounds the records of one webhook request.
	MaxBatchRecordCount  = MaxListEntries
	maxNotifierTextBytes = 256

	// NotifierReportInterval is the period of a gateway's calls of MethodReportNotifier in each cell.
	NotifierReportInterval = 500 * time.Millisecond
	// WebhookTimeout bounds one request to a target.
	WebhookTimeout = 30 * time.Second
)

// TruncateNotifierText returns valid UTF-8 that is short enough for a name or an error in a NotifierReport.
func TruncateNotifierText(text string) string {
	return strings.ToValidUTF8(text[:min(len(text), maxNotifierTextBytes)], "")
}

// FindCursor returns nil unless f, which may be nil, has a cursor for target.
func (f *Feed) FindCursor(target string) *NotificationCursor {
	for _, cursor := range f.GetCursors() {
		if cursor.Target == target {
			return cursor
		}
	}
	return nil
}

// FindRule returns nil unless a rule for target has matched the event. n may be nil.
func (n *EventNotification) FindRule(target string) *MatchedRule {
	for _, rule := range n.GetRules() {
		if rule.Target == target {
			return rule
		}
	}
	return nil
}
