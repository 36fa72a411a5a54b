package lifecyclexml

import (
	"cmp"
	"strings"
	"time"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/s3/s3error"
)

// ToRules refuses what client.LifecycleRule cannot express, and leaves the other checks to package client.
func (c *Configuration) ToRules() ([]client.LifecycleRule, error) {
	if len(c.Rules) == 0 {
		return nil, s3error.MalformedXML.Errorf("LifecycleConfiguration has no Rule")
	}
	rules := make([]client.LifecycleRule, len(c.Rules))
	for index := range c.Rules {
		if err := c.Rules[index].decode(&rules[index]); err != nil {
			return nil, err
		}
	}
	return rules, nil
}

func (r *rule) decode(result *client.LifecycleRule) error {
	switch {
	case len(r.Unsupported) > 0:
		return s3error.NotImplemented.Errorf("the element %s of a lifecycle rule is not supported",
			r.Unsupported[0].XMLName.Local)
	case r.Status != statusEnabled && r.Status != statusDisabled:
		return s3error.MalformedXML.Errorf("Status is %q, expected %s or %s", r.Status, statusEnabled, statusDisabled)
	case (r.Prefix == nil) == (r.Filter == nil):
		return s3error.MalformedXML.Errorf("a Rule needs either Filter or Prefix; an empty Filter matches every key")
	}
	result.ID, result.Disabled, result.LegacyPrefix = r.ID, r.Status == statusDisabled, r.Prefix != nil
	return cmp.Or(
		cmp.Or(r.Filter, &filter{predicates: predicates{Prefix: r.Prefix}}).decode(result),
		r.decodeTransitions(result),
		r.Expiration.decode(result),
		r.NoncurrentVersionExpiration.decode(result),
		r.AbortIncompleteMultipartUpload.decode(result))
}

func (f *filter) decode(result *client.LifecycleRule) error {
	switch count := f.countElements(); {
	case count > 1 || count == 1 && f.And != nil:
		return s3error.MalformedXML.Errorf("Filter has more than one element, expected them inside And")
	case f.And == nil:
		return f.predicates.decode(result)
	case f.And.countElements() == 0:
		return s3error.MalformedXML.Errorf("And is empty")
	default:
		return f.And.decode(result)
	}
}

func (p *predicates) decode(result *client.LifecycleRule) error {
	if p.Prefix != nil {
		result.Prefix = *p.Prefix
	}
	result.Tags = map[string]string{}
	for _, element := range p.Tags {
		if _, isRepeated := result.Tags[element.Key]; isRepeated {
			return s3error.InvalidRequest.Errorf("the tag key %q occurs twice in a Filter", element.Key)
		}
		result.Tags[element.Key] = element.Value
	}
	if size := p.ObjectSizeGreaterThan; size != nil {
		if result.MinSize = *size + 1; result.MinSize <= 0 {
			return s3error.InvalidArgument.Errorf("ObjectSizeGreaterThan is %d, expected the size of an object", *size)
		}
	}
	if size := p.ObjectSizeLessThan; size != nil {
		if result.SizeLimit = *size; result.SizeLimit <= 0 {
			return s3error.InvalidArgument.Errorf("ObjectSizeLessThan is %d, expected a positive size", *size)
		}
	}
	return nil
}

func (e *expiration) decode(result *client.LifecycleRule) (err error) {
	if e == nil {
		return nil
	}
	if *e == (expiration{}) {
		return s3error.MalformedXML.Errorf("Expiration is empty, expected Days, Date or ExpiredObjectDeleteMarker")
	}
	result.RemoveDeleteMarkers = e.ExpiredObjectDeleteMarker != nil && *e.ExpiredObjectDeleteMarker
	if e.Days != nil {
		result.ExpireAfter, err = decodeDays("Days", *e.Days)
	}
	if e.Date != nil && err == nil {
		result.ExpireOn, err = decodeDate(*e.Date)
	}
	return err
}

func decodeDate(text string) (time.Time, error) {
	date, _ := time.Parse(time.RFC3339, strings.TrimSpace(text)) // It is zero after an error.
	if date.IsZero() {
		return date, s3error.InvalidArgument.Errorf("Date is %q, expected a midnight such as 2030-01-01T00:00:00Z", text)
	}
	return date, nil
}

func (e *noncurrentExpiration) decode(result *client.LifecycleRule) (err error) {
	if e != nil {
		result.KeepNoncurrent = e.NewerNoncurrentVersions
		result.ExpireNoncurrentAfter, err = decodeDays("NoncurrentDays", e.NoncurrentDays)
	}
	return err
}

func (e *uploadExpiration) decode(result *client.LifecycleRule) (err error) {
	if e != nil {
		result.AbortUploadsAfter, err = decodeDays("DaysAfterInitiation", e.DaysAfterInitiation)
	}
	return err
}

func decodeDays(elementName string, dayCount int64) (time.Duration, error) {
	if dayCount < 1 || dayCount > protocol.MaxLifecycleDays {
		return 0, s3error.InvalidArgument.Errorf("%s is %d, expected 1 to %d",
			elementName, dayCount, protocol.MaxLifecycleDays)
	}
	return time.Duration(dayCount) * client.Day, nil
}
