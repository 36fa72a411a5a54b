package gateway

import (
	"cmp"
	"encoding/xml"
	"strings"
	"time"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/s3/s3error"
)

const (
	legalHoldOn  = "ON"
	legalHoldOff = "OFF"
)

var retentionModeNames = map[client.RetentionMode]string{
	client.RetentionGovernance: "GOVERNANCE", client.RetentionCompliance: "COMPLIANCE",
}

// parseRetentionMode returns an error with code for an unknown name.
func parseRetentionMode(name string, code s3error.Code) (client.RetentionMode, error) {
	for mode, knownName := range retentionModeNames {
		if name == knownName {
			return mode, nil
		}
	}
	return client.RetentionNone, code.Errorf("the retention mode is %.40q, expected GOVERNANCE or COMPLIANCE", name)
}

// parseRetention returns an error with code unless modeName and date are both valid or both empty.
func parseRetention(modeName, date string, code s3error.Code) (retention client.Retention, err error) {
	if modeName == "" && date == "" {
		return retention, nil
	}
	if retention.Mode, err = parseRetentionMode(modeName, code); err != nil {
		return retention, err
	}
	if retention.Until, err = time.Parse(time.RFC3339, date); err != nil {
		return retention, code.Errorf("the retain-until date is %.40q, expected the format %q", date, time.RFC3339)
	}
	return retention, nil
}

func parseLegalHold(status string, code s3error.Code) (isOn bool, _ error) {
	if status != legalHoldOn && status != legalHoldOff {
		return false, code.Errorf("the status of the legal hold is %.40q, expected ON or OFF", status)
	}
	return status == legalHoldOn, nil
}

// formatRetainUntil keeps the milliseconds, so that a client can send the date back without shortening the retention.
func formatRetainUntil(date time.Time) string {
	return date.UTC().Format("2006-01-02T15:04:05.000Z")
}

type retentionDocument struct {
	XMLName         xml.Name `xml:"Retention"`
	Mode            string
	RetainUntilDate string
	Unsupported     []xmlElement `xml:",any"`
}

type legalHoldDocument struct {
	XMLName     xml.Name `xml:"LegalHold"`
	Status      string
	Unsupported []xmlElement `xml:",any"`
}

// getObjectLock returns the lock of the requested version, in a bucket that has Object Lock.
func (h *handler) getObjectLock(r *request) (client.ObjectLock, error) {
	object, err := h.headObject(r)
	if err != nil || object.Lock != (client.ObjectLock{}) {
		return object.Lock, err
	}
	bucket, err := h.getBucketConfiguration(r.ctx, r.bucket)
	if err == nil && !bucket.Lock.IsEnabled {
		err = client.ErrLockNotEnabled
	}
	return object.Lock, err
}

func (h *handler) getObjectRetention(r *request) error {
	lock, err := h.getObjectLock(r)
	if err != nil {
		return err
	}
	if lock.Retention.Mode == client.RetentionNone {
		return s3error.NoSuchObjectLockConfiguration.Errorf("the version has no retention")
	}
	return r.sendResult("Retention", retentionDocument{
		Mode: retentionModeNames[lock.Retention.Mode], RetainUntilDate: formatRetainUntil(lock.Retention.Until),
	})
}

func (h *handler) putObjectRetention(r *request) error {
	var document retentionDocument
	if err := r.readXML(maxConfigurationDocumentBytes, &document); err != nil {
		return err
	}
	retention, err := parseRetention(document.Mode, strings.TrimSpace(document.RetainUntilDate), s3error.MalformedXML)
	if err := cmp.Or(rejectElements(document.Unsupported), err); err != nil {
		return err
	}
	versionID, err := h.client.SetRetention(r.ctx, r.bucket, r.key, retention,
		&client.RetentionOptions{VersionID: r.versionID, BypassGovernance: r.bypassesGovernance(r.key)})
	r.setVersionHeader(versionID)
	return r.explainLockRefusal(r.key, err)
}

func (h *handler) getObjectLegalHold(r *request) error {
	lock, err := h.getObjectLock(r)
	if err != nil {
		return err
	}
	document := legalHoldDocument{Status: legalHoldOff}
	if lock.HasLegalHold {
		document.Status = legalHoldOn
	}
	return r.sendResult("LegalHold", document)
}

func (h *handler) putObjectLegalHold(r *request) error {
	var document legalHoldDocument
	if err := r.readXML(maxConfigurationDocumentBytes, &document); err != nil {
		return err
	}
	isOn, err := parseLegalHold(document.Status, s3error.MalformedXML)
	if err := cmp.Or(rejectElements(document.Unsupported), err); err != nil {
		return err
	}
	versionID, err := h.client.SetLegalHold(r.ctx, r.bucket, r.key, r.versionID, isOn)
	r.setVersionHeader(versionID)
	return err
}
