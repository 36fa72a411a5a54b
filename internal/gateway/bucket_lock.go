package gateway

import (
	"cmp"
	"encoding/xml"
	"strings"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/s3/s3error"
)

const lockEnabledStatus = "Enabled"

type lockConfiguration struct {
	XMLName           xml.Name `xml:"ObjectLockConfiguration"`
	ObjectLockEnabled string
	Rule              *lockRule
	Unsupported       []xmlElement `xml:",any"`
}

type lockRule struct {
	DefaultRetention *defaultRetention
	Unsupported      []xmlElement `xml:",any"`
}

type defaultRetention struct {
	Mode        string
	Days, Years *int
	Unsupported []xmlElement `xml:",any"`
}

// parseBucketLockHeader reports whether a CreateBucket enables Object Lock, if its caller may do that.
func (r *request) parseBucketLockHeader() (isEnabled bool, _ error) {
	switch value := joinHeader(r.Header, bucketLockHeader); strings.ToLower(value) {
	case "", "false":
		return false, nil
	case "true":
		return true, r.accessKey.checkAccess(r.getResource(), accessAdminister)
	default:
		return false, s3error.InvalidArgument.Errorf("%s is %.40q, expected true or false",
			strings.ToLower(bucketLockHeader), value)
	}
}

func (h *handler) getBucketLock(r *request) error {
	bucket, err := h.getBucketConfiguration(r.ctx, r.bucket)
	if err != nil {
		return err
	}
	if !bucket.Lock.IsEnabled {
		return s3error.ObjectLockConfigurationNotFound.Errorf("the bucket %q has no object-lock configuration", r.bucket)
	}
	configuration := lockConfiguration{ObjectLockEnabled: lockEnabledStatus}
	if stored := bucket.Lock.DefaultRetention; stored.Mode != client.RetentionNone {
		retention := &defaultRetention{Mode: retentionModeNames[stored.Mode], Days: &stored.Days}
		if stored.Years != 0 {
			retention.Days, retention.Years = nil, &stored.Years
		}
		configuration.Rule = &lockRule{DefaultRetention: retention}
	}
	return r.sendResult("ObjectLockConfiguration", configuration)
}

func (h *handler) putBucketLock(r *request) error {
	var configuration lockConfiguration
	if err := r.readXML(maxConfigurationDocumentBytes, &configuration); err != nil {
		return err
	}
	retention, err := configuration.Rule.parse()
	if err := cmp.Or(rejectElements(configuration.Unsupported), err); err != nil {
		return err
	}
	if configuration.ObjectLockEnabled != lockEnabledStatus {
		return s3error.MalformedXML.Errorf("ObjectLockEnabled is %.40q, expected Enabled", configuration.ObjectLockEnabled)
	}
	return h.client.SetBucketLock(r.ctx, r.bucket, retention)
}

// parse accepts a nil rule, which means no default.
func (rule *lockRule) parse() (retention client.DefaultRetention, err error) {
	if rule == nil {
		return retention, nil
	}
	document := cmp.Or(rule.DefaultRetention, &defaultRetention{})
	retention.Mode, err = parseRetentionMode(document.Mode, s3error.MalformedXML)
	if err := cmp.Or(rejectElements(rule.Unsupported), rejectElements(document.Unsupported), err); err != nil {
		return retention, err
	}
	switch {
	case (document.Days == nil) == (document.Years == nil):
		err = s3error.MalformedXML.Errorf("DefaultRetention needs either Days or Years")
	case document.Days != nil:
		retention.Days, err = *document.Days, checkRetentionPeriod("Days", *document.Days, client.MaxRetentionDays)
	default:
		retention.Years, err = *document.Years, checkRetentionPeriod("Years", *document.Years, client.MaxRetentionYears)
	}
	return retention, err
}

func checkRetentionPeriod(name string, value, maximum int) error {
	if value < 1 || value > maximum {
		return s3error.InvalidRetentionPeriod.Errorf("%s is %d, expected 1 to %d", name, value, maximum)
	}
	return nil
}
