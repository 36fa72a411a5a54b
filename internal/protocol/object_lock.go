package protocol

import (
	"time"

	"github.com/zalvora/zalstore/internal/rpc"
)

// The longest retention, which is that of S3.
const (
	MaxRetentionYears = 100
	MaxRetentionDays  = MaxRetentionYears * 365
)

// MethodRunLockOperation is served by the leader of the home cell for ResumeRemovals, and by that of the key's cell for
// DiscardLostVersion.
var MethodRunLockOperation = rpc.NewMethod[LockOperation, Empty](
	235, "RunLockOperation", rpc.Control, rpc.TrustedToCoordinator)

// FormatName returns "none", "governance" or "compliance".
func (m RetentionMode) FormatName() string {
	switch m {
	case RetentionMode_RETENTION_NONE:
		return "none"
	case RetentionMode_RETENTION_GOVERNANCE:
		return "governance"
	case RetentionMode_RETENTION_COMPLIANCE:
		return "compliance"
	default:
		return m.String()
	}
}

// HasRetention is false for RETENTION_NONE and for an unknown mode.
func (m RetentionMode) HasRetention() bool {
	return m == RetentionMode_RETENTION_GOVERNANCE || m == RetentionMode_RETENTION_COMPLIANCE
}

// Validate returns a Code_INVALID_ARGUMENT error unless l, which may be nil, has both a mode and a date, or neither.
func (l *ObjectLock) Validate() error {
	mode, unixMillis := l.GetMode(), l.GetRetainUntilUnixMs()
	if mode == RetentionMode_RETENTION_NONE && unixMillis == 0 || mode.HasRetention() && unixMillis > 0 {
		return nil
	}
	return Errorf(Code_INVALID_ARGUMENT,
		"retention has mode %s and date %d, expected governance or compliance with a future date, or neither",
		mode.FormatName(), unixMillis)
}

// Validate returns a Code_INVALID_ARGUMENT error unless d is nil, or has a mode and exactly one period.
func (d *DefaultRetention) Validate() error {
	switch {
	case d == nil:
		return nil
	case !d.Mode.HasRetention():
		return Errorf(Code_INVALID_ARGUMENT, "default retention has mode %s, expected governance or compliance",
			d.Mode.FormatName())
	case (d.Days == 0) == (d.Years == 0) || d.Days > MaxRetentionDays || d.Years > MaxRetentionYears:
		return Errorf(Code_INVALID_ARGUMENT,
			"default retention has %d days and %d years, expected either 1 to %d days or 1 to %d years",
			d.Days, d.Years, MaxRetentionDays, MaxRetentionYears)
	default:
		return nil
	}
}

// ComputeEnd returns the retain-until date of a version with the date startUnixMillis. Years are calendar years in UTC.
func (d *DefaultRetention) ComputeEnd(startUnixMillis int64) int64 {
	return time.UnixMilli(startUnixMillis).UTC().AddDate(int(d.Years), 0, int(d.Days)).UnixMilli()
}

// FormatDate returns unixMillis in RFC 3339 and UTC, with as many fractional digits as it needs.
func FormatDate(unixMillis int64) string {
	return time.UnixMilli(unixMillis).UTC().Format(time.RFC3339Nano)
}
