package gateway

import (
	"crypto/sha256"
	"errors"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/s3/s3error"
)

// boto3 silently omits If-Match and If-None-Match from a URL that it presigns with Signature Version 2. Any such URL
// may have been meant as conditional, so none may replace or delete an object.
var errVersion2Write = s3error.AccessDenied.Errorf("a Signature Version 2 URL cannot overwrite or delete an object, " +
	`because it does not carry conditions; presign it with Version 4, which in boto3 is Config(signature_version="s3v4")`)

func (r *request) isPresignedV2() bool {
	return r.query.Has("AWSAccessKeyId")
}

// restrictVersion2Write runs the operation of a presigned Version 2 request so that it can only create its key.
func (h *handler) restrictVersion2Write(r *request) error {
	switch {
	case r.operation.access == accessAnyDelete || r.Header["If-Match"] != nil:
		return errVersion2Write
	case r.Header["If-None-Match"] != nil || !slices.Contains(createOperations, r.operation.name) ||
		r.operation.name == "CreateMultipartUpload": // Only its completion can replace an object.
		return r.operation.serve(h, r)
	}
	r.Header.Set("If-None-Match", "*")
	r.acceptsEqualObject = r.getInvocationID() == ""
	err := r.operation.serve(h, r)
	if errors.Is(err, client.ErrPreconditionFailed) {
		return errVersion2Write
	}
	return err
}

// putRepeatably is a Put with IfAbsent that also succeeds if the key has exactly the same object. That lets a sender
// without an idempotency token repeat an upload whose response was lost.
func (h *handler) putRepeatably(r *request, content *payload, options *client.PutOptions) (client.ObjectInfo, error) {
	contentHash := sha256.New()
	options.Tee = io.MultiWriter(&content.digests, contentHash)
	stored, err := h.client.Put(r.ctx, r.bucket, r.key, content.reader, options)
	if !errors.Is(err, client.ErrPreconditionFailed) {
		return stored, err
	}
	content.sha256, content.expectedSHA256 = sha256.New(), contentHash.Sum(nil)
	switch stored, err = h.rewriteEqualObject(r, &content.digests, options); {
	case errors.Is(err, s3error.XAmzContentSHA256Mismatch):
		err = errVersion2Write
	case errors.Is(err, client.ErrKeyNotFound):
		err = s3error.ServiceUnavailable.Errorf("the key was deleted during the upload")
	}
	return stored, err
}

// rewriteEqualObject copies the key of r onto itself if its content matches expected, and it has the headers and tags
// of options. Only a real write aborts earlier ones (R4), and such a copy undoes no concurrent change.
func (h *handler) rewriteEqualObject(
	r *request, expected *digests, options *client.PutOptions,
) (client.ObjectInfo, error) {
	var storedChecksum client.Checksum
	var attemptCount int
	source := client.CopySource{Bucket: r.bucket, Key: r.key}
	source.Check = func(stored client.ObjectInfo) error {
		storedChecksum, attemptCount = stored.Checksum, attemptCount+1
		headers := maps.Clone(stored.Headers)
		delete(headers, protocol.TagsHeader)
		if stored.Size > r.body.readBytes || stored.PartCount > 0 || !maps.Equal(headers, options.Headers) ||
			!maps.Equal(stored.GetTags(), options.Tags) {
			return errVersion2Write
		}
		return nil
	}
	copyOptions := &client.PutOptions{Headers: options.Headers, Tee: expected, Verify: func() (client.Checksum, error) {
		checksum, err := expected.verify()
		if storedChecksum.Algorithm != "" {
			checksum = storedChecksum
		}
		return checksum, err
	}}
	copyOptions.Lock = options.Lock
	// Copy limits its attempts, and each concurrent repetition of the upload can fail one of them.
	for startTime := time.Now(); ; attemptCount = 0 {
		expected.Reset()
		stored, err := h.client.Copy(r.ctx, r.bucket, r.key, source, copyOptions)
		if attemptCount <= 1 || !errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrOutcomeUnknown) ||
			time.Since(startTime) >= protocol.UnavailableTimeout {
			return stored, err
		}
	}
}
