package retained

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/zalvora/zalstore/client"
)

// Lock is the Object Lock that the operator gives to a reinstated version. It has the form of the field "lock" in the
// output of 'zalstore lock show --json'. The volumes record no locks.
type Lock struct {
	client.ObjectLock
}

// UnmarshalJSON refuses an unknown field, because a misspelled one would leave the version unprotected.
func (l *Lock) UnmarshalJSON(text []byte) error {
	var fields struct {
		Mode        string    `json:"mode"`
		RetainUntil time.Time `json:"retain_until"`
		LegalHold   bool      `json:"legal_hold"`
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&fields); err != nil {
		return fmt.Errorf("lock: %w", err)
	}
	l.HasLegalHold, l.Retention.Until = fields.LegalHold, fields.RetainUntil.UTC()
	if (strings.TrimSpace(fields.Mode) == "") != fields.RetainUntil.IsZero() {
		return fmt.Errorf("lock %s needs both mode and retain_until, or neither", text)
	}
	var err error
	if fields.Mode != "" {
		l.Retention.Mode, err = client.ParseRetentionMode(fields.Mode)
	}
	return err
}

// selectLock returns the lock with which entry is reinstated. If entry only puts the content of the current version
// back, that adds the version's legal hold and unexpired retention, because the operator then discards the version.
func (c Cluster) selectLock(ctx context.Context, entry Entry) (client.ObjectLock, error) {
	lock := entry.Lock.ObjectLock
	current, err := c.findObject(ctx, entry.getName(), "")
	if current == nil || current.ETag != entry.ETag {
		return lock, err
	}
	lock.HasLegalHold = lock.HasLegalHold || current.Lock.HasLegalHold
	if lock.Retention.Mode == client.RetentionNone && current.Lock.Retention.Until.After(time.Now()) {
		lock.Retention = current.Lock.Retention
	}
	return lock, err
}

var errLockMissing = errors.New("it has the content but not the lock of its line; set that with 'zalstore lock'")

// checkHasLock returns errLockMissing unless the current version of entry's key has at least the lock of entry.
func (c Cluster) checkHasLock(ctx context.Context, entry Entry) error {
	expected := entry.Lock.ObjectLock
	if expected.Retention.Mode == client.RetentionNone && !expected.HasLegalHold {
		return nil
	}
	current, err := c.findObject(ctx, entry.getName(), "")
	if current == nil || current.ETag != entry.ETag {
		return cmp.Or(err, errLockMissing)
	}
	actual := current.Lock
	if expected.HasLegalHold && !actual.HasLegalHold || actual.Retention.Until.Before(expected.Retention.Until) ||
		expected.Retention.Mode == client.RetentionCompliance && actual.Retention.Mode != client.RetentionCompliance {
		return errLockMissing
	}
	return nil
}

// checkLockUnchanged returns errHeadersChanged unless selectLock still returns expected.
func (c Cluster) checkLockUnchanged(ctx context.Context, entry Entry, expected client.ObjectLock) error {
	actual, err := c.selectLock(ctx, entry)
	if err == nil && actual != expected {
		return errHeadersChanged
	}
	return err
}
