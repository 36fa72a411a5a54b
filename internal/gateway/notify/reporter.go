package notify

import (
	"context"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
)

const (
	reportTimeout = time.Second
	// maxTestResultCount exceeds the number of tests that a leader runs at once.
	maxTestResultCount = 64
)

type cursorName struct{ bucket, target string }

// reporter serves one cell. It sends the progress to the leader, and follows the assignments in the replies.
type reporter struct {
	*notifier
	router      *routing.Router
	deliveries  map[cursorName]*delivery
	testResults chan *protocol.TargetTestResult
}

func (n *notifier) newReporter(router *routing.Router) *reporter {
	return &reporter{notifier: n, router: router, testResults: make(chan *protocol.TargetTestResult, maxTestResultCount)}
}

// run keeps delivering while its reports fail, which at worst causes duplicates.
func (r *reporter) run(ctx context.Context) {
	for isRunning := true; isRunning; isRunning = async.Sleep(ctx, protocol.NotifierReportInterval) {
		if r.router.GetClusterVersion() < protocol.ClusterVersion3 {
			r.router.RequestViews() // The cell has not answered yet, or may be raised.
		} else if assignments, err := r.sendReport(ctx, false); err == nil {
			r.followAssignments(ctx, assignments)
		}
	}
	if r.deliveries != nil {
		_, _ = r.sendReport(context.WithoutCancel(ctx), true) // After a failure, the leader notices the silence.
	}
}

func (r *reporter) sendReport(ctx context.Context, hasStopped bool) (*protocol.NotifierAssignments, error) {
	report := &protocol.NotifierReport{Id: r.id, Name: r.config.Name, HasStopped: hasStopped}
	for _, running := range r.deliveries {
		report.Cursors = append(report.Cursors, running.progress.Load())
	}
	for len(r.testResults) > 0 {
		report.TestResults = append(report.TestResults, <-r.testResults)
	}
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	return routing.CallLeader(ctx, r.router, protocol.MethodReportNotifier, report)
}

func (r *reporter) followAssignments(ctx context.Context, assignments *protocol.NotifierAssignments) {
	if assignments.ListRevision > r.cells.GetMap().List.GetRevision() {
		r.router.RequestViews() // They name the cells that were added or lost.
	}
	previous := r.deliveries
	r.deliveries = map[cursorName]*delivery{}
	for _, cursor := range assignments.Cursors {
		name := cursorName{cursor.Bucket, cursor.Target}
		if r.deliveries[name] = previous[name]; previous[name] == nil {
			r.deliveries[name] = r.startDelivery(ctx, cursor)
		}
	}
	for name, running := range previous {
		if r.deliveries[name] == nil {
			running.cancel()
		}
	}
	for _, message := range assignments.Tests {
		r.goroutines.Go(func() { r.sendTest(ctx, message) })
	}
}

func (r *reporter) startDelivery(ctx context.Context, cursor *protocol.NotificationProgress) *delivery {
	started := &delivery{notifier: r.notifier, router: r.router}
	started.sender.newTransport = r.config.NewTransport
	started.progress.Store(cursor)
	ctx, started.cancel = context.WithCancel(ctx)
	r.goroutines.Go(func() { started.run(ctx) })
	return started
}

func (r *reporter) sendTest(ctx context.Context, message *protocol.WebhookMessage) {
	sender := webhookSender{newTransport: r.config.NewTransport}
	defer sender.close()
	err := sender.sendMessage(ctx, message)
	async.TrySend(r.testResults, &protocol.TargetTestResult{MessageId: message.Id, Error: formatError(err)})
}
