package operator

import (
	"context"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
)

// SetTarget adds, replaces or removes a notification target in every cell. c must be the client of the home cell.
func (c *Client) SetTarget(ctx context.Context, change *protocol.SetNotificationTarget) error {
	_, err := routing.CallLeader(ctx, c.Router, protocol.MethodSetNotificationTarget, change)
	return err
}

// ListTargets returns the notification targets in order of name, without their secrets.
func (c *Client) ListTargets(ctx context.Context) ([]*protocol.NotificationTarget, error) {
	list, err := routing.CallLeader(ctx, c.Router, protocol.MethodGetNotificationTargets, &protocol.Empty{})
	return list.GetTargets(), err
}

// TestTarget has a gateway send a test event. A failure of that request is in the result.
func (c *Client) TestTarget(ctx context.Context, name string) (*protocol.TargetTestResult, error) {
	request := &protocol.TestTargetRequest{Name: name}
	return routing.CallLeader(ctx, c.Router, protocol.MethodTestNotificationTarget, request)
}
