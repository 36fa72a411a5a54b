package protocol

import (
	"slices"
	"strings"
	"unicode/utf8"
)

const (
	maxNotificationRuleCount = 100
	// maxBucketTargetCount bounds the cursors in a feed's row, which is written with every batch of changes.
	maxBucketTargetCount     = 10
	maxNotificationIDBytes   = 255
	maxNotificationRuleBytes = 48 << 10
)

// eventNames holds S3's name of each EventType.
var eventNames = [...]string{
	EventType_EVENT_PUT:               "s3:ObjectCreated:Put",
	EventType_EVENT_POST:              "s3:ObjectCreated:Post",
	EventType_EVENT_COPY:              "s3:ObjectCreated:Copy",
	EventType_EVENT_MULTIPART_UPLOAD:  "s3:ObjectCreated:CompleteMultipartUpload",
	EventType_EVENT_DELETE:            "s3:ObjectRemoved:Delete",
	EventType_EVENT_DELETE_MARKER:     "s3:ObjectRemoved:DeleteMarkerCreated",
	EventType_EVENT_PUT_TAGS:          "s3:ObjectTagging:Put",
	EventType_EVENT_DELETE_TAGS:       "s3:ObjectTagging:Delete",
	EventType_EVENT_EXPIRATION:        "s3:LifecycleExpiration:Delete",
	EventType_EVENT_EXPIRATION_MARKER: "s3:LifecycleExpiration:DeleteMarkerCreated",
}

// GetS3Name returns a name such as "s3:ObjectCreated:Put".
func (t EventType) GetS3Name() string {
	return eventNames[t]
}

// matchEventName reports whether pattern is name, or the category of name followed by ":*".
func matchEventName(pattern, name string) bool {
	category, isWildcard := strings.CutSuffix(pattern, "*")
	return pattern == name || isWildcard && category == name[:strings.LastIndexByte(name, ':')+1]
}

// Matches reports whether r selects an event of key.
func (r *NotificationRule) Matches(eventType EventType, key string) bool {
	return strings.HasPrefix(key, r.Prefix) && strings.HasSuffix(key, r.Suffix) && r.hasEvent(eventType.GetS3Name())
}

func (r *NotificationRule) hasEvent(name string) bool {
	return slices.ContainsFunc(r.Events, func(pattern string) bool { return matchEventName(pattern, name) })
}

// overlaps reports whether r and other could send one event to the same target.
func (r *NotificationRule) overlaps(other *NotificationRule) bool {
	return r.Target == other.Target &&
		(strings.HasPrefix(r.Prefix, other.Prefix) || strings.HasPrefix(other.Prefix, r.Prefix)) &&
		(strings.HasSuffix(r.Suffix, other.Suffix) || strings.HasSuffix(other.Suffix, r.Suffix)) &&
		slices.ContainsFunc(eventNames[1:], func(name string) bool { return r.hasEvent(name) && other.hasEvent(name) })
}

// ListRuleTargets returns the sorted names of the targets of rules.
func ListRuleTargets(rules []*NotificationRule) (names []string) {
	for _, rule := range rules {
		names = append(names, rule.Target)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// ValidateNotificationRules checks all that does not depend on the defined targets.
func ValidateNotificationRules(rules []*NotificationRule) error {
	if size := (&BucketNotifications{Rules: rules}).SizeVT(); len(rules) > maxNotificationRuleCount ||
		size > maxNotificationRuleBytes {
		return Errorf(Code_INVALID_ARGUMENT, "there are %d notification rules of %d bytes, expected at most %d of %d bytes",
			len(rules), size, maxNotificationRuleCount, maxNotificationRuleBytes)
	}
	if count := len(ListRuleTargets(rules)); count > maxBucketTargetCount {
		return Errorf(Code_INVALID_ARGUMENT, "the notification rules name %d targets, expected at most %d",
			count, maxBucketTargetCount)
	}
	for index, rule := range rules {
		if err := rule.validate(); err != nil {
			return err
		}
		for _, earlier := range rules[:index] {
			if earlier.Id == rule.Id {
				return Errorf(Code_INVALID_ARGUMENT, "two notification rules have the ID %q", rule.Id)
			}
			if earlier.overlaps(rule) {
				return Errorf(Code_INVALID_ARGUMENT,
					"the notification rules %q and %q overlap: they share a target, an event type and some keys",
					earlier.Id, rule.Id)
			}
		}
	}
	return nil
}

func (r *NotificationRule) validate() error {
	switch {
	case r.GetId() == "" || len(r.Id) > maxNotificationIDBytes:
		return Errorf(Code_INVALID_ARGUMENT, "the ID of a notification rule has %d bytes, expected 1 to %d",
			len(r.GetId()), maxNotificationIDBytes)
	case max(len(r.Prefix), len(r.Suffix)) > MaxKeyBytes:
		return Errorf(Code_INVALID_ARGUMENT, "the prefix or suffix of notification rule %q exceeds %d bytes",
			r.Id, MaxKeyBytes)
	case !utf8.ValidString(r.Id) || !utf8.ValidString(r.Prefix) || !utf8.ValidString(r.Suffix):
		return Errorf(Code_INVALID_ARGUMENT, "the ID, prefix or suffix of notification rule %q is not UTF-8", r.Id)
	case len(r.Events) == 0:
		return Errorf(Code_INVALID_ARGUMENT, "notification rule %q has no event type", r.Id)
	}
	for _, pattern := range r.Events {
		if !slices.ContainsFunc(eventNames[1:], func(name string) bool { return matchEventName(pattern, name) }) {
			return Errorf(Code_INVALID_ARGUMENT, "the event type %.80q is not supported; expected s3:ObjectCreated:*, "+
				"s3:ObjectRemoved:*, s3:ObjectTagging:*, s3:LifecycleExpiration:* or a type in one of them", pattern)
		}
	}
	return ValidateTargetName(r.Target)
}
