package gateway

import (
	"encoding/xml"
	"slices"
	"strings"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/s3/s3error"
)

type notificationConfiguration struct {
	XMLName     xml.Name     `xml:"NotificationConfiguration"`
	Topics      []topicRule  `xml:"TopicConfiguration"`
	Queues      []queueRule  `xml:"QueueConfiguration"`
	Unsupported []xmlElement `xml:",any"`
}

type topicRule struct {
	notificationRule
	Topic string
}

type queueRule struct {
	notificationRule
	Queue string
}

// notificationRule is the part of a rule that does not depend on the kind of its destination.
type notificationRule struct {
	ID     string   `xml:"Id"`
	Events []string `xml:"Event"`
	Filter *notificationFilter
}

type notificationFilter struct {
	S3Key struct {
		Rules []keyFilterRule `xml:"FilterRule"`
	}
}

type keyFilterRule struct {
	Name  string
	Value *string
}

func (n notificationRule) parse(targetARN string, isTopic bool) (client.NotificationRule, error) {
	rule := client.NotificationRule{ID: n.ID, TargetARN: targetARN, Events: n.Events, IsTopic: isTopic}
	if n.Filter == nil {
		return rule, nil
	}
	unsetFields := map[string]*string{"prefix": &rule.Prefix, "suffix": &rule.Suffix}
	for _, filter := range n.Filter.S3Key.Rules {
		name := strings.ToLower(filter.Name)
		if unsetFields[name] == nil || filter.Value == nil {
			return rule, s3error.InvalidArgument.Errorf(
				"the filter rule %.40q is unknown, repeated or has no Value; expected at most one prefix and one suffix",
				filter.Name)
		}
		*unsetFields[name], unsetFields[name] = *filter.Value, nil
	}
	return rule, nil
}

func formatNotificationRule(rule client.NotificationRule) notificationRule {
	formatted := notificationRule{ID: rule.ID, Events: rule.Events}
	filters := slices.DeleteFunc([]keyFilterRule{{"Prefix", &rule.Prefix}, {"Suffix", &rule.Suffix}},
		func(filter keyFilterRule) bool { return *filter.Value == "" })
	if len(filters) > 0 {
		formatted.Filter = &notificationFilter{}
		formatted.Filter.S3Key.Rules = filters
	}
	return formatted
}

func (h *handler) getBucketNotifications(r *request) error {
	bucket, err := h.getBucketConfiguration(r.ctx, r.bucket)
	if err != nil {
		return err
	}
	var configuration notificationConfiguration
	for _, rule := range bucket.Notifications {
		if formatted := formatNotificationRule(rule); rule.IsTopic {
			configuration.Topics = append(configuration.Topics, topicRule{formatted, rule.TargetARN})
		} else {
			configuration.Queues = append(configuration.Queues, queueRule{formatted, rule.TargetARN})
		}
	}
	return r.sendResult("NotificationConfiguration", configuration)
}

func (h *handler) putBucketNotifications(r *request) error {
	var configuration notificationConfiguration
	if err := r.readXML(maxConfigurationDocumentBytes, &configuration); err != nil {
		return err
	}
	if err := rejectElements(configuration.Unsupported); err != nil {
		return err
	}
	var rules []client.NotificationRule
	for _, topic := range configuration.Topics {
		rule, err := topic.parse(topic.Topic, true)
		if rules = append(rules, rule); err != nil {
			return err
		}
	}
	for _, queue := range configuration.Queues {
		rule, err := queue.parse(queue.Queue, false)
		if rules = append(rules, rule); err != nil {
			return err
		}
	}
	return h.client.SetNotifications(r.ctx, r.bucket, rules...)
}
