package lifecyclexml

import (
	"maps"
	"slices"
	"time"

	"github.com/zalvora/zalstore/client"
)

// NewConfiguration shows suspended rules as disabled, and rounds ages up to whole days.
func NewConfiguration(lifecycle client.Lifecycle) *Configuration {
	configuration := &Configuration{}
	for _, source := range lifecycle.Rules {
		result := rule{ID: source.ID, Status: statusEnabled}
		if source.Disabled || lifecycle.Suspended {
			result.Status = statusDisabled
		}
		result.encodeFilter(&source)
		result.encodeActions(&source)
		result.encodeTransitions(&source)
		configuration.Rules = append(configuration.Rules, result)
	}
	return configuration
}

// countDays rounds up, so that a client that puts the document back makes nothing expire earlier.
func countDays(age time.Duration) int64 {
	return int64((age + client.Day - 1) / client.Day)
}

func encodeDate(date time.Time) *string {
	return new(date.Format("2006-01-02T15:04:05.000Z"))
}

func (r *rule) encodeFilter(source *client.LifecycleRule) {
	var p predicates
	for _, key := range slices.Sorted(maps.Keys(source.Tags)) {
		p.Tags = append(p.Tags, tag{key, source.Tags[key]})
	}
	if source.MinSize != 0 {
		p.ObjectSizeGreaterThan = new(source.MinSize - 1)
	}
	if source.SizeLimit != 0 {
		p.ObjectSizeLessThan = &source.SizeLimit
	}
	hasOnlyPrefix := p.countElements() == 0
	if hasOnlyPrefix || source.Prefix != "" {
		p.Prefix = &source.Prefix
	}
	switch {
	case hasOnlyPrefix && source.LegacyPrefix:
		r.Prefix = p.Prefix
	case p.countElements() == 1:
		r.Filter = &filter{predicates: p}
	default:
		r.Filter = &filter{And: &p}
	}
}

func (r *rule) encodeActions(source *client.LifecycleRule) {
	switch {
	case source.ExpireAfter != 0:
		r.Expiration = &expiration{Days: new(countDays(source.ExpireAfter))}
	case !source.ExpireOn.IsZero():
		r.Expiration = &expiration{Date: encodeDate(source.ExpireOn)}
	case source.RemoveDeleteMarkers:
		r.Expiration = &expiration{ExpiredObjectDeleteMarker: new(true)}
	}
	if age := source.ExpireNoncurrentAfter; age != 0 {
		r.NoncurrentVersionExpiration = &noncurrentExpiration{countDays(age), source.KeepNoncurrent}
	}
	if age := source.AbortUploadsAfter; age != 0 {
		r.AbortIncompleteMultipartUpload = &uploadExpiration{countDays(age)}
	}
}
