package gateway

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/s3/s3error"
)

const (
	lockModeHeader    = "X-Amz-Object-Lock-Mode"
	retainUntilHeader = "X-Amz-Object-Lock-Retain-Until-Date"
	legalHoldHeader   = "X-Amz-Object-Lock-Legal-Hold"
	bypassHeader      = "X-Amz-Bypass-Governance-Retention"
	bucketLockHeader  = "X-Amz-Bucket-Object-Lock-Enabled"
)

// lockingOperations are those that give the lock in their headers to a new version.
var lockingOperations = []string{"PutObject", "CopyObject", "CreateMultipartUpload"}

// isLockHeader reports whether a header or a form field with canonicalName and value asks for a lock.
func isLockHeader(canonicalName, value string) bool {
	return value != "" && (canonicalName == lockModeHeader || canonicalName == retainUntilHeader ||
		canonicalName == legalHoldHeader && value != legalHoldOff)
}

// rejectUnusedLock refuses a lock on an operation that would not store it.
func (r *request) rejectUnusedLock() error {
	if slices.Contains(lockingOperations, r.operation.name) {
		return nil
	}
	for _, name := range [...]string{lockModeHeader, retainUntilHeader, legalHoldHeader} {
		if isLockHeader(name, joinHeader(r.Header, name)) {
			return s3error.NotImplemented.Errorf("the header %s is not supported in %s",
				strings.ToLower(name), r.operation.name)
		}
	}
	return nil
}

// parseLockHeaders returns the lock that request headers or form fields give to r.key, if the caller may set it.
func (r *request) parseLockHeaders(header http.Header) (lock client.ObjectLock, err error) {
	var holdErr error
	lock.Retention, err = parseRetention(
		joinHeader(header, lockModeHeader), joinHeader(header, retainUntilHeader), s3error.InvalidArgument)
	lock.HasLegalHold, holdErr = parseLegalHold(
		cmp.Or(joinHeader(header, legalHoldHeader), legalHoldOff), s3error.InvalidArgument)
	subject := resource{bucket: r.bucket, key: r.key}
	if err = cmp.Or(err, holdErr); err == nil && lock.Retention.Mode != client.RetentionNone {
		err = r.accessKey.checkAccess(subject, accessPutRetention)
	}
	if err == nil && lock.HasLegalHold {
		err = r.accessKey.checkAccess(subject, accessPutLegalHold)
	}
	return lock, err
}

// parseContentLock is parseLockHeaders for a request with content. As in S3, a retention needs a digest, because nobody
// could remove a version that was damaged in transit.
func (r *request) parseContentLock(header http.Header, content *digests) (client.ObjectLock, error) {
	lock, err := r.parseLockHeaders(header)
	hasDigest := content.expectedMD5 != nil || content.expectedChecksum != nil || content.trailerSource != nil
	if err == nil && lock.Retention.Mode != client.RetentionNone && !hasDigest {
		err = s3error.InvalidRequest.Errorf("a put with a retention needs Content-MD5 or an x-amz-checksum-* value")
	}
	return lock, err
}

func (r *request) hasBypassHeader() bool {
	return strings.EqualFold(joinHeader(r.Header, bypassHeader), "true")
}

// bypassesGovernance is true if the request asks for the bypass, and may use it on key. Without the action, the request
// still changes what is not protected, because some clients always send the header.
func (r *request) bypassesGovernance(key string) bool {
	return r.hasBypassHeader() && r.accessKey.hasAccess(resource{bucket: r.bucket, key: key}, accessBypassGovernance)
}

// explainLockRefusal adds to err, which may be nil, why the requested bypass had no effect.
func (r *request) explainLockRefusal(key string, err error) error {
	if errors.Is(err, client.ErrLocked) && r.hasBypassHeader() && !r.bypassesGovernance(key) {
		return fmt.Errorf("%w; the credentials lack the action bypass-governance", err)
	}
	return err
}

// setLockHeaders tells nothing to a caller that may not read the lock.
func (r *request) setLockHeaders(lock *client.ObjectLock) {
	if r.isPublicOnly {
		return
	}
	if lock.Retention.Mode != client.RetentionNone && r.accessKey.hasAccess(r.getResource(), accessGetRetention) {
		r.setHeader(lockModeHeader, retentionModeNames[lock.Retention.Mode])
		r.setHeader(retainUntilHeader, formatRetainUntil(lock.Retention.Until))
	}
	if lock.HasLegalHold && r.accessKey.hasAccess(r.getResource(), accessGetLegalHold) {
		r.setHeader(legalHoldHeader, legalHoldOn)
	}
}
