package state

import (
	"cmp"

	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
)

// The rules are part of a bucket's record. Each cell derives the bucket's feed and cursors from them, in the command
// that installs the record, so every later change has its event (R35).

func validateNotificationChange(change *protocol.SetBucketNotifications) error {
	return protocol.ValidateNotificationRules(change.Rules)
}

func (m *Machine) setBucketNotifications(change *protocol.SetBucketNotifications) *protocol.Outcome {
	b := m.buckets.byName[change.Bucket]
	if b == nil {
		return NewBucketNotFound(change.Bucket)
	}
	var next *protocol.BucketNotifications
	if len(change.Rules) > 0 {
		if refusal := cmp.Or(m.checkRuleTargets(b, change.Rules), m.checkFeedFits(b, 0)); refusal != nil {
			return refusal
		}
		next = &protocol.BucketNotifications{Rules: change.Rules}
	}
	return m.updateBucket(change.Bucket, func(description *protocol.Bucket) {
		description.Notifications = next
		if m.installNotifications(b); next != nil {
			next.FeedId = b.feed.GetSharedID()
		}
	})
}

func (m *Machine) checkRuleTargets(b *bucket, rules []*protocol.NotificationRule) *protocol.Outcome {
	targets := protocol.ListRuleTargets(rules)
	for _, name := range targets {
		// One message covers both causes, so that a bucket's administrator cannot probe for the targets of others.
		if !schema.GetTarget(m.batch, name).PermitsBucket(b.Description.Name) {
			return newRefusal(protocol.Code_INVALID_ARGUMENT, "the destination %s%s does not exist or does not permit bucket %q",
				protocol.TargetARNPrefix, name, b.Description.Name)
		}
	}
	cursorCount := len(targets)
	for _, other := range m.buckets.byName {
		if other != b && other.feed != nil {
			cursorCount += len(other.feed.Cursors)
		}
	}
	if cursorCount > protocol.MaxNotificationCursorCount {
		return newRefusal(protocol.Code_INVALID_ARGUMENT,
			"cluster would have %d pairs of a bucket and a notification target, expected at most %d",
			cursorCount, protocol.MaxNotificationCursorCount)
	}
	return nil
}

// installNotifications must follow each change of the rules of b. It creates or removes a feed that only they need.
func (m *Machine) installNotifications(b *bucket) {
	notifications := b.Description.Notifications
	switch {
	case notifications != nil && b.feed == nil:
		retentionSeconds, maxBytes := b.getFeedLimits()
		m.setFeedLimits(b, retentionSeconds, maxBytes)
		if b.feed.IsImplicit = true; notifications.FeedId != b.feed.Id {
			b.feed.OriginId = notifications.FeedId
		}
	case notifications == nil && b.feed != nil && b.feed.IsImplicit:
		m.removeFeed(b)
	case b.feed != nil:
		m.updateCursors(b)
	}
}

// matchNotificationRules returns FeedEvent.Notification for a change in a bucket with rules, or nil.
func (m *Machine) matchNotificationRules(
	b *bucket, kind protocol.FeedEventKind, key string, object *schema.ObjectRow,
) *protocol.EventNotification {
	eventType := m.classifyEvent(b, kind, object)
	if eventType == protocol.EventType_EVENT_NONE {
		return nil
	}
	var matched []*protocol.MatchedRule
	for _, rule := range b.Description.Notifications.Rules {
		if rule.Matches(eventType, key) {
			matched = append(matched, &protocol.MatchedRule{Target: rule.Target, Id: rule.Id})
		}
	}
	if matched == nil {
		return nil
	}
	return &protocol.EventNotification{
		Type: eventType, Rules: matched,
		SettingsRevision: m.cells.SettingsRevision, Epoch: m.getSequencerEpoch(ObjectName{b.Description.Name, key}),
	}
}

// classifyEvent takes the arguments of recordEvent.
func (m *Machine) classifyEvent(b *bucket, kind protocol.FeedEventKind, object *schema.ObjectRow) protocol.EventType {
	isAbsent := object.Kind == schema.ObjectAbsent
	switch {
	case kind == protocol.FeedEventKind_FEED_TAGS || kind == protocol.FeedEventKind_FEED_NONCURRENT_TAGS:
		if _, tags := m.splitTags(object); tags == "" {
			return protocol.EventType_EVENT_DELETE_TAGS
		}
		return protocol.EventType_EVENT_PUT_TAGS
	case kind == protocol.FeedEventKind_FEED_DELETE_VERSION || isAbsent && !b.hasVersioning():
		if m.cause.isExpiry {
			return protocol.EventType_EVENT_EXPIRATION
		}
		return protocol.EventType_EVENT_DELETE
	case isAbsent || object.PromotedUnixMillis != 0:
		return protocol.EventType_EVENT_NONE // A consequence of the preceding FEED_DELETE_VERSION.
	case object.IsDeleteMarker && m.cause.isExpiry:
		return protocol.EventType_EVENT_EXPIRATION_MARKER
	case object.IsDeleteMarker:
		return protocol.EventType_EVENT_DELETE_MARKER
	case m.cause.origin == protocol.WriteOrigin_ORIGIN_COPY:
		return protocol.EventType_EVENT_COPY
	case m.cause.origin == protocol.WriteOrigin_ORIGIN_FORM:
		return protocol.EventType_EVENT_POST
	case object.PartCount > 0:
		return protocol.EventType_EVENT_MULTIPART_UPLOAD
	default:
		return protocol.EventType_EVENT_PUT
	}
}

// changeCause describes the command that is being applied, as far as the type of an event depends on it.
type changeCause struct {
	origin   protocol.WriteOrigin
	isExpiry bool
}
