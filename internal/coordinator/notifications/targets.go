package notifications

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	maxTestCount = 16
	testTimeout  = protocol.WebhookTimeout + notifierTimeout
)

// SetTarget serves protocol.MethodSetNotificationTarget.
func (s *Service) SetTarget(ctx context.Context, change *protocol.SetNotificationTarget) (*protocol.Empty, error) {
	if target := change.Target; target != nil {
		if err := cmp.Or(target.Validate(), target.ValidateEndpoint()); err != nil {
			return nil, err
		}
	}
	command := &protocol.Command{Operation: &protocol.Command_SetNotificationTarget{SetNotificationTarget: change}}
	return &protocol.Empty{}, s.config.ChangeSetting(ctx, command)
}

// GetTargets serves protocol.MethodGetNotificationTargets.
func (s *Service) GetTargets(ctx context.Context, _ *protocol.Empty) (*protocol.NotificationTargetList, error) {
	if err := s.config.WaitForRead(ctx); err != nil {
		return nil, err
	}
	targets, err := s.config.Store.ListNotificationTargets()
	for _, target := range targets {
		target.Secret = nil
	}
	return &protocol.NotificationTargetList{Targets: targets}, err
}

// TestTarget serves protocol.MethodTestNotificationTarget.
func (s *Service) TestTarget(
	ctx context.Context, request *protocol.TestTargetRequest,
) (*protocol.TargetTestResult, error) {
	if err := s.config.WaitForRead(ctx); err != nil {
		return nil, err
	}
	target, err := s.config.Store.GetNotificationTarget(request.Name)
	if err != nil {
		return nil, err
	}
	// The empty list lets a consumer treat it like any other message.
	message := signMessage(target, fmt.Appendf(nil,
		`{"Service":"Zalstore","Event":"s3:TestEvent","Time":"%s","RequestId":"%s","Records":[]}`,
		formatEventTime(time.Now().UnixMilli()), rand.Text()))
	results := make(chan *protocol.TargetTestResult, 1)
	gatewayName, err := s.startTest(message, results)
	if err != nil {
		return nil, err
	}
	defer func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.testResults, message.Id)
	}()
	select {
	case result := <-results:
		return &protocol.TargetTestResult{Gateway: gatewayName, Error: protocol.TruncateNotifierText(result.Error)}, nil
	case <-time.After(testTimeout):
		return &protocol.TargetTestResult{Gateway: gatewayName, Error: "the gateway has reported no result"}, nil
	case <-ctx.Done():
		return nil, async.GetContextError(ctx)
	}
}

// startTest queues message for the gateway that has reported last, and returns its name.
func (s *Service) startTest(message *protocol.WebhookMessage, results chan *protocol.TargetTestResult) (string, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	live := s.table.listLiveNotifiers()
	switch {
	case len(live) == 0:
		return "", protocol.Errorf(protocol.Code_UNAVAILABLE, "no gateway is running, so none can send the test event")
	case len(s.testResults) >= maxTestCount:
		return "", protocol.Errorf(protocol.Code_OVERLOADED, "%d tests of targets are in progress", maxTestCount)
	}
	sender := slices.MaxFunc(live, func(a, b *notifier) int { return a.reportTime.Compare(b.reportTime) })
	sender.tests, s.testResults[message.Id] = append(sender.tests, message), results
	return sender.name, nil
}

// finishTests requires s.mutex.
func (s *Service) finishTests(report *protocol.NotifierReport) {
	for _, result := range report.TestResults {
		if results := s.testResults[result.MessageId]; results != nil {
			async.TrySend(results, result)
		}
	}
}
