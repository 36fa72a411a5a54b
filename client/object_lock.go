package client

import (
	"cmp"
	"context"
	"io/fs"
	"strings"
	"time"

	"github.com/zalvora/zalstore/internal/protocol"
)

// RetentionMode tells who may end a [Retention] early.
type RetentionMode int

// The retention modes, which are those of S3.
const (
	RetentionNone = RetentionMode(protocol.RetentionMode_RETENTION_NONE)
	// RetentionGovernance yields to a call that sets BypassGovernance.
	RetentionGovernance = RetentionMode(protocol.RetentionMode_RETENTION_GOVERNANCE)
	// RetentionCompliance yields to nobody, and can only be extended.
	RetentionCompliance = RetentionMode(protocol.RetentionMode_RETENTION_COMPLIANCE)
)

// String returns "none", "governance" or "compliance".
func (m RetentionMode) String() string {
	return protocol.RetentionMode(m).FormatName()
}

// ParseRetentionMode takes "governance" or "compliance". It ignores letter case and surrounding spaces.
func ParseRetentionMode(text string) (RetentionMode, error) {
	for _, mode := range []RetentionMode{RetentionGovernance, RetentionCompliance} {
		if strings.EqualFold(strings.TrimSpace(text), mode.String()) {
			return mode, nil
		}
	}
	return RetentionNone, newErrorf(ErrInvalidArgument, "retention mode is %q, expected governance or compliance", text)
}

// Retention keeps a version from being removed before a date. The zero value is no retention.
type Retention struct {
	Mode RetentionMode
	// Until must be in the next 100 years when it is set. It is rounded up to a millisecond.
	Until time.Time
}

// ObjectLock protects one version in a bucket with Object Lock. The zero value protects nothing.
type ObjectLock struct {
	Retention Retention
	// HasLegalHold protects the version until the hold is removed, whatever its retention.
	HasLegalHold bool
}

// IsProtected reports whether the lock forbids the removal of its version at now.
func (l ObjectLock) IsProtected(now time.Time) bool {
	return l.HasLegalHold || l.Retention.Until.After(now)
}

// Errors of Object Lock.
var (
	// ErrLocked refuses the removal of a protected version, or a weaker retention for it.
	ErrLocked = newErrorf(fs.ErrPermission, "version is protected by Object Lock")
	// ErrLockNotEnabled is an ErrInvalidArgument for a lock in a bucket without Object Lock.
	ErrLockNotEnabled = newErrorf(ErrInvalidArgument, "bucket does not have Object Lock")
	// ErrInvalidBucketState refuses Object Lock without enabled versioning, and the suspension of versioning under it.
	ErrInvalidBucketState = newErrorf(ErrPreconditionFailed, "Object Lock needs enabled versioning")
)

// RetentionOptions configures [Client.SetRetention].
type RetentionOptions struct {
	// VersionID, if not empty, selects a version instead of the current one.
	VersionID VersionID
	// BypassGovernance allows shortening or removing governance retention, and changing its mode.
	BypassGovernance bool
}

// SetRetention replaces the retention of a version, or removes it if retention is the zero value. It fails with
// [ErrLocked] unless that extends the present retention in the same mode, or that one has ended or is bypassed. It
// returns the ID of the version.
func (c *Client) SetRetention(
	ctx context.Context, bucket, key string, retention Retention, options *RetentionOptions,
) (VersionID, error) {
	settings := getOptions(options)
	return c.setObjectLock(ctx, "SetRetention", ObjectLock{Retention: retention}, &protocol.SetObjectLock{
		Bucket: bucket, Key: key, VersionId: string(settings.VersionID), BypassesGovernance: settings.BypassGovernance,
	})
}

// SetLegalHold places or removes the legal hold of the version with id, or of the current one if id is empty. It
// returns the ID of the version.
func (c *Client) SetLegalHold(ctx context.Context, bucket, key string, id VersionID, isOn bool) (VersionID, error) {
	return c.setObjectLock(ctx, "SetLegalHold", ObjectLock{HasLegalHold: isOn}, &protocol.SetObjectLock{
		Bucket: bucket, Key: key, VersionId: string(id), ChangesLegalHold: true,
	})
}

// setObjectLock completes change with lock.
func (c *Client) setObjectLock(
	ctx context.Context, operation string, lock ObjectLock, change *protocol.SetObjectLock,
) (_ VersionID, err error) {
	bucket, key := change.Bucket, change.Key
	ctx, call := c.startCall(ctx, operation, bucket, key)
	defer call.end(&err)
	change.Lock, err = encodeLock(lock)
	if err := cmp.Or(validateObjectName(bucket, key), VersionID(change.VersionId).validateIfSet(), err); err != nil {
		return "", err
	}
	owner, target := &protocol.Owner{Bucket: bucket, Key: key}, newKeyTarget(bucket, key)
	if err := c.checkWriteAdmission(ctx, target, owner); err != nil {
		return "", err
	}
	encoded, _ := change.MarshalVT() // The generated encoders do not fail.
	outcome, err := c.mutateOnce(ctx, target, owner,
		&protocol.Mutation{Operation: &protocol.Mutation_SetObjectLock{SetObjectLock: change}}, finalStep{
			fields:  identity{operation, string(encoded)},
			confirm: func(ctx context.Context, _ string) (*protocol.Outcome, error) { return c.confirmLock(ctx, change) },
		})
	return VersionID(outcome.GetVersionId()), exportError(err)
}

// confirmLock is the finalStep.confirm of change.
func (c *Client) confirmLock(ctx context.Context, change *protocol.SetObjectLock) (*protocol.Outcome, error) {
	owner := &protocol.Owner{Bucket: change.Bucket, Key: change.Key}
	version, err := c.readSettledVersion(ctx, owner, VersionID(change.VersionId))
	isEqual := hasSameRetention(version.GetLock(), change.Lock)
	if change.ChangesLegalHold {
		isEqual = version.GetLock().GetHasLegalHold() == change.Lock.GetHasLegalHold()
	}
	if err != nil || !isObject(version) || !isEqual {
		return nil, err
	}
	return &protocol.Outcome{VersionId: version.VersionId}, nil
}

func hasSameRetention(left, right *protocol.ObjectLock) bool {
	return left.GetMode() == right.GetMode() && left.GetRetainUntilUnixMs() == right.GetRetainUntilUnixMs()
}

// hasRequestedLock reports whether actual has all that a write with requested asks for. Either may be nil.
func hasRequestedLock(actual, requested *protocol.ObjectLock) bool {
	return (actual.GetHasLegalHold() || !requested.GetHasLegalHold()) &&
		(!requested.GetMode().HasRetention() || hasSameRetention(actual, requested))
}

// encodeLock returns nil for the zero value.
func encodeLock(lock ObjectLock) (*protocol.ObjectLock, error) {
	if lock == (ObjectLock{}) {
		return nil, nil
	}
	encoded := &protocol.ObjectLock{Mode: protocol.RetentionMode(lock.Retention.Mode), HasLegalHold: lock.HasLegalHold}
	if until := lock.Retention.Until; !until.IsZero() {
		// 0 would mean that there is no date.
		encoded.RetainUntilUnixMs = max(until.Add(time.Millisecond-1).UnixMilli(), 1)
	}
	return encoded, classifyError(ErrInvalidArgument, encoded.Validate())
}

func decodeLock(lock *protocol.ObjectLock) ObjectLock {
	return ObjectLock{
		Retention:    Retention{Mode: RetentionMode(lock.GetMode()), Until: decodeOptionalDate(lock.GetRetainUntilUnixMs())},
		HasLegalHold: lock.GetHasLegalHold(),
	}
}
