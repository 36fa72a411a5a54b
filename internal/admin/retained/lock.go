package retained

import (
	"bytes"
	"encoding/json"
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
