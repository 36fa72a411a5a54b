package client

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/zalvora/zalstore/internal/protocol"
)

// NotificationRule sends the events of some keys to a webhook that an operator has defined with 'zalstore target add'.
type NotificationRule struct {
	// ID is the configurationId of the events. If it is empty, the rule gets one.
	ID string
	// TargetARN has the form arn:zalstore:webhook:::NAME.
	TargetARN string
	// Events holds S3's event types, such as "s3:ObjectCreated:*".
	Events         []string
	Prefix, Suffix string
	// IsTopic makes gateways show the rule as a TopicConfiguration instead of a QueueConfiguration.
	IsTopic bool
}

// SetNotifications replaces the bucket's notification rules. They decide on every change that follows the call. It
// discards the undelivered events of a target that no rule names any more.
//
// It fails with [ErrInvalidArgument] for a target that does not exist or does not permit the bucket, for an event type
// that is never sent, and for two rules that could send one event to the same target.
func (c *Client) SetNotifications(ctx context.Context, bucket string, rules ...NotificationRule) error {
	change := &protocol.SetBucketNotifications{Bucket: bucket}
	generatedCount := 0
	for _, rule := range rules {
		target, isARN := strings.CutPrefix(rule.TargetARN, protocol.TargetARNPrefix)
		if !isARN {
			return newErrorf(ErrInvalidArgument, "the destination is %.100q, expected an ARN of the form %sNAME",
				rule.TargetARN, protocol.TargetARNPrefix)
		}
		for rule.ID == "" {
			generatedCount++
			id := fmt.Sprint("rule-", generatedCount)
			if !slices.ContainsFunc(rules, func(other NotificationRule) bool { return other.ID == id }) {
				rule.ID = id
			}
		}
		change.Rules = append(change.Rules, &protocol.NotificationRule{
			Id: rule.ID, Target: target, Events: rule.Events, Prefix: rule.Prefix, Suffix: rule.Suffix, IsTopic: rule.IsTopic,
		})
	}
	if err := protocol.ValidateNotificationRules(change.Rules); err != nil {
		return exportError(err)
	}
	return c.mutateBucket(ctx, bucket, identity{"SetNotifications", fmt.Sprintf("%#v", rules)},
		&protocol.Mutation{Operation: &protocol.Mutation_SetBucketNotifications{SetBucketNotifications: change}})
}

func decodeNotificationRule(rule *protocol.NotificationRule) NotificationRule {
	return NotificationRule{
		ID: rule.Id, TargetARN: protocol.TargetARNPrefix + rule.Target, Events: rule.Events, Prefix: rule.Prefix,
		Suffix: rule.Suffix, IsTopic: rule.IsTopic,
	}
}
