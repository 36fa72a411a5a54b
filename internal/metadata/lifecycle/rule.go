// Package lifecycle defines what a bucket's lifecycle rules remove, and which scans find it. The leader's scans and
// Apply both use it, so it is as deterministic as package state.
package lifecycle

import (
	"net/url"
	"strings"

	"github.com/zalvora/zalstore/internal/protocol"
)

// Clock holds the times against which ages are measured.
type Clock struct {
	// ConfirmedUnixMillis is a time that the clocks of a majority of the voters have reached.
	ConfirmedUnixMillis int64
	// EarliestUnixMillis is the earliest date from a majority of the clocks. Ages start no earlier, because at cluster
	// version 0 a single clock dates each object.
	EarliestUnixMillis int64
}

// hasReachedAge is false for an age of 0. As in S3, an age of whole days ends at the following midnight UTC.
func (c Clock) hasReachedAge(startUnixMillis int64, ageSeconds uint64) bool {
	now := c.ConfirmedUnixMillis
	if ageSeconds%protocol.SecondsPerDay == 0 {
		now -= now % protocol.MillisPerDay
	}
	return ageSeconds != 0 && max(startUnixMillis, c.EarliestUnixMillis) <= now-int64(ageSeconds)*1000
}

// Rule is a valid rule with its tags decoded.
type Rule struct {
	*protocol.LifecycleRule
	tags url.Values
}

// NewRule retains message.
func NewRule(message *protocol.LifecycleRule) Rule {
	return Rule{message, parseTags(message.Tags)}
}

// parseTags omits malformed tags, which only an object can have.
func parseTags(encoded string) url.Values {
	tags, _ := url.ParseQuery(encoded)
	return tags
}

// IsDue reports whether r removes subject. The caller checks that a current delete marker has no older version.
func (r Rule) IsDue(subject *Subject, clock Clock) bool {
	return !r.IsDisabled && r.hasDueAction(subject, clock) && r.matchesFilter(subject)
}

func (r Rule) hasDueAction(subject *Subject, clock Clock) bool {
	switch start := subject.startUnixMillis; subject.Action {
	case protocol.LifecycleAction_EXPIRE_CURRENT:
		date := r.CurrentDateUnixMs
		return date != 0 && date <= clock.ConfirmedUnixMillis || clock.hasReachedAge(start, r.CurrentAgeSeconds)
	case protocol.LifecycleAction_EXPIRE_NONCURRENT:
		// Apply would refuse a protected version in every cycle, and a transition would skip it.
		return subject.NewerCount >= r.KeptNoncurrentCount && clock.hasReachedAge(start, r.NoncurrentAgeSeconds) &&
			!subject.version.Lock.IsProtected(clock.ConfirmedUnixMillis)
	case protocol.LifecycleAction_EXPIRE_DELETE_MARKER:
		return r.RemovesDeleteMarkers || clock.hasReachedAge(start, r.CurrentAgeSeconds)
	default:
		return clock.hasReachedAge(start, r.UploadAgeSeconds)
	}
}

func (r Rule) matchesFilter(subject *Subject) bool {
	size := subject.size
	if !strings.HasPrefix(subject.Key, r.Prefix) || size < r.MinSize || r.SizeLimit != 0 && size >= r.SizeLimit {
		return false
	}
	for key := range r.tags {
		if actual := subject.getTags(); !actual.Has(key) || actual.Get(key) != r.tags.Get(key) {
			return false
		}
	}
	return true
}
