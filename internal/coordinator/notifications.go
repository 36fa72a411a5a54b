package coordinator

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/zalvora/zalstore/internal/coordinator/admin"
	"github.com/zalvora/zalstore/internal/coordinator/notifications"
	"github.com/zalvora/zalstore/internal/protocol"
)

func (l *leadership) newNotificationService() *notifications.Service {
	return notifications.New(notifications.Config{
		Store: l.store, Proposer: l.proposer, WaitForRead: l.node.WaitForRead, ChangeSetting: l.settings.ApplyChange,
	})
}

func (c *coordinator) registerNotificationMethods() {
	handleRead(c, protocol.MethodReadNotifications, c.durations.WithLabelValues(operationQuery),
		func(request *protocol.ReadNotificationsRequest) (*protocol.NotificationBatch, error) {
			return notifications.ReadBatch(c.store, request)
		})
	handleAdminWithoutLease(c, protocol.MethodReportNotifier, adaptNotifications((*notifications.Service).ReportNotifier))
	handleAdmin(c, protocol.MethodSetNotificationTarget, adaptNotifications((*notifications.Service).SetTarget))
	handleAdmin(c, protocol.MethodGetNotificationTargets, adaptNotifications((*notifications.Service).GetTargets))
	handleAdmin(c, protocol.MethodTestNotificationTarget, adaptNotifications((*notifications.Service).TestTarget))
}

func adaptNotifications[Request, Response any](
	handler func(*notifications.Service, context.Context, Request) (Response, error),
) func(*admin.Service, context.Context, Request) (Response, error) {
	return func(service *admin.Service, ctx context.Context, request Request) (Response, error) {
		return handler(service.Notifications, ctx, request)
	}
}

// notificationCollector exports the backlogs on the leader, so that they are visible while no gateway runs.
type notificationCollector struct {
	coordinator       *coordinator
	lag, backlogRatio *prometheus.Desc
}

func (c *coordinator) newNotificationCollector() prometheus.Collector {
	labels := []string{"bucket", "target"}
	return &notificationCollector{
		coordinator: c,
		lag: prometheus.NewDesc("zalstore_notification_lag_seconds",
			"Age of the oldest change whose delivery to a target is not logged.", labels, nil),
		backlogRatio: prometheus.NewDesc("zalstore_notification_backlog_ratio",
			"Share of the feed's retention or size limit that a target's backlog has used.", labels, nil),
	}
}

// Describe implements prometheus.Collector.
func (n *notificationCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- n.lag
	descriptions <- n.backlogRatio
}

// Collect implements prometheus.Collector.
func (n *notificationCollector) Collect(metrics chan<- prometheus.Metric) {
	leader := n.coordinator.leadership.Load()
	if leader == nil {
		return
	}
	for _, status := range leader.admin.Notifications.ListStatuses() {
		metrics <- prometheus.MustNewConstMetric(n.lag, prometheus.GaugeValue, float64(status.LagMillis)/1000,
			status.Bucket, status.Target)
		metrics <- prometheus.MustNewConstMetric(n.backlogRatio, prometheus.GaugeValue, status.BacklogRatio,
			status.Bucket, status.Target)
	}
}
