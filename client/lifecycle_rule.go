package client

import (
	"cmp"
	"fmt"
	"math"
	"time"

	"github.com/zalvora/zalstore/internal/protocol"
)

// Day is the unit of S3's lifecycle rules.
const Day = 24 * time.Hour

// LifecycleRule removes or converts the versions and uploads that match all of its filters. It needs at least one
// action.
//
// An age of 0 omits its action, and others are rounded up to seconds. An age of whole days ends at the following
// midnight UTC, as in S3. A rule's prefix is scanned when the rule is set and then daily, or once per age if that is
// shorter. What is due stays readable until a scan reaches it.
type LifecycleRule struct {
	// ID is unique within the bucket, and has at most 255 characters. If it is empty, one is assigned.
	ID       string
	Disabled bool

	// Prefix matches every key if it is empty.
	Prefix string
	// LegacyPrefix makes the S3 API show Prefix outside a Filter element, unless the rule has other filters.
	LegacyPrefix bool
	Tags         map[string]string
	// MinSize is inclusive. SizeLimit is exclusive, or 0 for none.
	MinSize, SizeLimit int64

	// ExpireAfter deletes a key once its current version has that age. With versioning, that adds a delete marker,
	// which is removed at the same age if it is the key's only version.
	ExpireAfter time.Duration
	// ExpireOn is a midnight UTC from which on keys are deleted at any age, including those that are written later.
	ExpireOn time.Time
	// ExpireNoncurrentAfter removes a version for good once it has been noncurrent for that long.
	ExpireNoncurrentAfter time.Duration
	// KeepNoncurrent exempts up to 100 of the newest noncurrent versions from that. Delete markers do not count.
	KeepNoncurrent int
	// RemoveDeleteMarkers removes each delete marker that is the only version of its key.
	RemoveDeleteMarkers bool
	// AbortUploadsAfter aborts a multipart upload that long after its creation.
	AbortUploadsAfter time.Duration

	// Transition and NoncurrentTransition, if not nil, convert current and noncurrent versions to Reed-Solomon stripes,
	// which take about half the space. They skip objects below 128 KiB, or below 64 KiB if the rule filters by size.
	// They need cluster version 3.
	Transition, NoncurrentTransition *Transition
}

// Transition says when a [LifecycleRule] converts a version. The zero value means at once.
type Transition struct {
	// After is an age, counted as for an expiry.
	After time.Duration
	// On is a midnight UTC from which on current versions of any age are converted. It excludes After.
	On time.Time
	// KeepNoncurrent exempts up to 100 of the newest noncurrent versions.
	KeepNoncurrent int
}

// encode returns nil for nil.
func (t *Transition) encode() (*protocol.Transition, error) {
	if t == nil {
		return nil, nil
	}
	if t.After < 0 || t.KeepNoncurrent < 0 {
		return nil, newErrorf(ErrInvalidArgument, "a transition has the age %v and the count %d, expected no negative value",
			t.After, t.KeepNoncurrent)
	}
	date, err := encodeMidnight(t.On)
	return &protocol.Transition{
		AgeSeconds: encodeAge(t.After), DateUnixMs: date, KeptNoncurrentCount: uint32(min(t.KeepNoncurrent, math.MaxInt32)),
	}, err
}

func decodeTransition(message *protocol.Transition) *Transition {
	if message == nil {
		return nil
	}
	return &Transition{
		After: time.Duration(message.AgeSeconds) * time.Second, On: decodeOptionalDate(message.DateUnixMs).UTC(),
		KeepNoncurrent: int(message.KeptNoncurrentCount),
	}
}

// Validate returns the [ErrInvalidArgument] with which [Client.SetLifecycle] would refuse r, or nil.
func (r *LifecycleRule) Validate() error {
	_, err := encodeLifecycleRules([]LifecycleRule{*r})
	return err
}

// encodeLifecycleRules assigns the same IDs whenever it gets the same rules, so setting them again changes nothing.
func encodeLifecycleRules(rules []LifecycleRule) ([]*protocol.LifecycleRule, error) {
	isUsed := map[string]bool{}
	for _, rule := range rules {
		isUsed[rule.ID] = true
	}
	messages, lastNumber := make([]*protocol.LifecycleRule, len(rules)), 0
	for index, rule := range rules {
		for rule.ID == "" {
			lastNumber++
			if id := fmt.Sprint("rule-", lastNumber); !isUsed[id] {
				rule.ID = id
			}
		}
		var err error
		if messages[index], err = rule.encode(); err != nil {
			return nil, fmt.Errorf("lifecycle rule %.255q: %w", rule.ID, err)
		}
	}
	return messages, exportError(protocol.ValidateLifecycleRules(messages))
}

func (r *LifecycleRule) encode() (*protocol.LifecycleRule, error) {
	if age := min(r.ExpireAfter, r.ExpireNoncurrentAfter, r.AbortUploadsAfter); age < 0 {
		return nil, newErrorf(ErrInvalidArgument, "an age is %v, expected no negative value", age)
	}
	if value := min(r.MinSize, r.SizeLimit, int64(r.KeepNoncurrent)); value < 0 {
		return nil, newErrorf(ErrInvalidArgument, "a size or count is %d, expected no negative value", value)
	}
	tags, err := encodeTags(r.Tags)
	message := &protocol.LifecycleRule{
		Id: r.ID, IsDisabled: r.Disabled, Prefix: r.Prefix, HasLegacyPrefix: r.LegacyPrefix, Tags: tags,
		MinSize: uint64(r.MinSize), SizeLimit: uint64(r.SizeLimit), RemovesDeleteMarkers: r.RemoveDeleteMarkers,
		CurrentAgeSeconds: encodeAge(r.ExpireAfter), NoncurrentAgeSeconds: encodeAge(r.ExpireNoncurrentAfter),
		UploadAgeSeconds:    encodeAge(r.AbortUploadsAfter),
		KeptNoncurrentCount: uint32(min(r.KeepNoncurrent, math.MaxInt32)),
	}
	var dateErr, currentErr, noncurrentErr error
	message.CurrentDateUnixMs, dateErr = encodeMidnight(r.ExpireOn)
	message.CurrentTransition, currentErr = r.Transition.encode()
	message.NoncurrentTransition, noncurrentErr = r.NoncurrentTransition.encode()
	return message, cmp.Or(dateErr, err, currentErr, noncurrentErr)
}

// encodeMidnight returns 0 for the zero time.
func encodeMidnight(date time.Time) (unixMillis int64, _ error) {
	switch {
	case date.IsZero():
		return 0, nil
	case date.Unix() <= 0 || date.Year() > 9999 || !date.Equal(date.Truncate(Day)):
		return 0, newErrorf(ErrInvalidArgument, "the date is %v, expected a midnight UTC after 1970-01-01", date)
	default:
		return date.UnixMilli(), nil
	}
}

func encodeAge(age time.Duration) (seconds uint64) {
	return (uint64(age) + uint64(time.Second-1)) / uint64(time.Second)
}

func decodeLifecycleRule(message *protocol.LifecycleRule) LifecycleRule {
	rule := LifecycleRule{
		ID: message.Id, Disabled: message.IsDisabled, Prefix: message.Prefix, LegacyPrefix: message.HasLegacyPrefix,
		MinSize: int64(message.MinSize), SizeLimit: int64(message.SizeLimit),
		ExpireAfter:           time.Duration(message.CurrentAgeSeconds) * time.Second,
		ExpireNoncurrentAfter: time.Duration(message.NoncurrentAgeSeconds) * time.Second,
		AbortUploadsAfter:     time.Duration(message.UploadAgeSeconds) * time.Second,
		KeepNoncurrent:        int(message.KeptNoncurrentCount), RemoveDeleteMarkers: message.RemovesDeleteMarkers,
		Transition:           decodeTransition(message.CurrentTransition),
		NoncurrentTransition: decodeTransition(message.NoncurrentTransition),
	}
	if message.Tags != "" {
		rule.Tags = decodeTags(message.Tags)
	}
	if message.CurrentDateUnixMs != 0 {
		rule.ExpireOn = time.UnixMilli(message.CurrentDateUnixMs).UTC()
	}
	return rule
}
