package gateway

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"io"
	"maps"
	"slices"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/gateway/s3error"
	"github.com/zalvora/zalstore/internal/protocol"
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

// putRepeatably is a Put with IfAbsent that may also replace an object by exactly the same one. That lets a sender
// without an idempotency token repeat an upload whose response was lost. Only a real write aborts earlier ones (R4).
func (h *handler) putRepeatably(r *request, content *payload, options *client.PutOptions) (client.ObjectInfo, error) {
	stored, err := h.client.Head(r.ctx, r.bucket, r.key)
	if err == nil {
		contentHash := sha256.New()
		options.Condition = client.Condition{IfMatch: stored.ETag}
		options.Tee = io.MultiWriter(&content.digests, contentHash)
		options.Verify = func() (client.Checksum, error) {
			checksum, err := content.verify()
			if err != nil {
				return checksum, err
			}
			return checksum, h.checkEqualObject(r, options, contentHash.Sum(nil))
		}
	} else if !errors.Is(err, client.ErrNotFound) {
		return stored, err
	}
	stored, err = h.client.Put(r.ctx, r.bucket, r.key, content.reader, options)
	if errors.Is(err, client.ErrPreconditionFailed) || errors.Is(err, client.ErrKeyNotFound) {
		// An earlier attempt may have taken effect meanwhile, which only a repetition can find out.
		err = s3error.ServiceUnavailable.Errorf("the key changed during the upload")
	}
	return stored, err
}

// checkEqualObject returns nil if the key of r has the ETag, headers and tags of options, and content with
// expectedSHA256.
func (h *handler) checkEqualObject(r *request, options *client.PutOptions, expectedSHA256 []byte) error {
	object, err := h.client.Get(r.ctx, r.bucket, r.key, &client.GetOptions{Check: func(stored client.ObjectInfo) error {
		headers := maps.Clone(stored.Headers)
		delete(headers, protocol.TagsHeader)
		if stored.ETag != options.Condition.IfMatch || stored.Size > r.body.readBytes ||
			!maps.Equal(headers, options.Headers) || !maps.Equal(stored.GetTags(), options.Tags) {
			return errVersion2Write
		}
		return nil
	}})
	if err != nil {
		return err
	}
	defer object.Close()
	actualHash := sha256.New()
	if _, err := object.WriteTo(actualHash); err != nil || !bytes.Equal(actualHash.Sum(nil), expectedSHA256) {
		return cmp.Or(err, errVersion2Write)
	}
	return nil
}
