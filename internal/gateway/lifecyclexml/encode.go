package lifecyclexml

import (
	"maps"
	"slices"
	"time"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/s3/s3error"
)

// NewConfiguration shows suspended rules as disabled. It fails for an age that is not whole days, because no number of
// days would tell when objects expire.
func NewConfiguration(lifecycle client.Lifecycle) (*Configuration, error) {
	configuration := &Configuration{}
	for _, source := range lifecycle.Rules {
		for _, age := range []time.Duration{source.ExpireAfter, source.ExpireNoncurrentAfter, source.AbortUploadsAfter} {
			if age%client.Day != 0 {
				return nil, s3error.InvalidBucketState.Errorf("the lifecycle rule %q has the age %v, which this API "+
					"cannot express in days; use 'zalstore bucket lifecycle show'", source.ID, age)
			}
		}
		result := rule{ID: source.ID, Status: statusEnabled}
		if source.Disabled || lifecycle.Suspended {
			result.Status = statusDisabled
		}
		result.encodeFilter(&source)
		result.encodeActions(&source)
		configuration.Rules = append(configuration.Rules, result)
	}
	return configuration, nil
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
		r.Expiration = &expiration{Days: new(int64(source.ExpireAfter / client.Day))}
	case !source.ExpireOn.IsZero():
		r.Expiration = &expiration{Date: new(source.ExpireOn.Format("2006-01-02T15:04:05.000Z"))}
	case source.RemoveDeleteMarkers:
		r.Expiration = &expiration{ExpiredObjectDeleteMarker: new(true)}
	}
	if age := source.ExpireNoncurrentAfter; age != 0 {
		r.NoncurrentVersionExpiration = &noncurrentExpiration{int64(age / client.Day), source.KeepNoncurrent}
	}
	if age := source.AbortUploadsAfter; age != 0 {
		r.AbortIncompleteMultipartUpload = &uploadExpiration{int64(age / client.Day)}
	}
}
