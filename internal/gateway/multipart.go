package gateway

import (
	"errors"
	"strings"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/gateway/checksum"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/s3/s3error"
)

func (r *request) getUpload() client.Upload {
	return client.Upload{Bucket: r.bucket, Key: r.key, ID: r.query.Get("uploadId")}
}

func (r *request) parsePartNumber() (int, error) {
	number, err := r.parseIntParameter("partNumber", 0)
	if err != nil || number < 1 || number > client.MaxPartCount {
		return 0, s3error.InvalidArgument.Errorf("partNumber is %q, expected 1 to %d",
			r.query.Get("partNumber"), client.MaxPartCount)
	}
	return number, nil
}

// parseChecksumType validates an x-amz-checksum-type value. An empty value selects the algorithm's default.
func parseChecksumType(algorithm *checksum.Algorithm, checksumType string) (isComposite bool, err error) {
	canCompose := algorithm != nil && algorithm != checksum.CRC64NVME
	switch {
	case checksumType == "", canCompose && strings.EqualFold(checksumType, compositeChecksumType):
		return canCompose, nil
	case algorithm == nil:
		return false, s3error.InvalidRequest.Errorf("the checksum type %q requires a checksum algorithm", checksumType)
	case algorithm.IsCRC() && strings.EqualFold(checksumType, fullObjectChecksumType):
		return false, nil
	default:
		return false, s3error.InvalidRequest.Errorf("the checksum type %q is not available for %s",
			checksumType, algorithm.Name)
	}
}

type createUploadResult struct {
	Bucket   string
	Key      echoedKey
	UploadID string `xml:"UploadId"`
}

func (h *handler) createUpload(r *request) error {
	algorithm, err := checksum.ParseAlgorithm(r.Header.Get(checksumAlgorithmHeader))
	if err != nil {
		return err
	}
	var options client.UploadOptions
	if options.ChecksumIsComposite, err = parseChecksumType(algorithm, r.Header.Get(checksumTypeHeader)); err != nil {
		return err
	}
	if options.Tags, err = parseTaggingHeader(r.Header); err != nil {
		return err
	}
	if options.Headers, err = parseObjectHeaders(r.Header); err != nil {
		return err
	}
	if options.Lock, err = r.parseLockHeaders(r.Header); err != nil {
		return err
	}
	// minio-go sends the condition of a large put only here, and not with the completion.
	if options.Condition, err = parseWriteCondition(r.Header); err != nil {
		return err
	}
	if algorithm != nil {
		options.ChecksumAlgorithm = algorithm.Name
		r.setHeader(checksumAlgorithmHeader, algorithm.Name)
		r.setHeader(checksumTypeHeader, formatChecksumType(algorithm.Name, options.ChecksumIsComposite))
	}
	upload, err := h.client.CreateUpload(r.ctx, r.bucket, r.key, &options)
	if err != nil {
		return err
	}
	return r.sendResult("InitiateMultipartUploadResult",
		createUploadResult{Bucket: r.bucket, Key: echoedKey(r.key), UploadID: upload.ID})
}

// preparePart returns the part number, and makes contentDigests compute the checksum that the upload requires.
func (h *handler) preparePart(r *request, contentDigests *digests) (int, error) {
	number, err := r.parsePartNumber()
	if err != nil {
		return 0, err
	}
	upload, err := h.client.GetUpload(r.ctx, r.getUpload())
	if hasUploadEnded(err) && r.getInvocationID() != "" {
		return number, nil // A repetition must reach its stored outcome.
	} else if err != nil {
		return 0, err
	}
	return number, contentDigests.selectAlgorithm(upload.ChecksumAlgorithm)
}

func (h *handler) uploadPart(r *request) error {
	content, err := r.openContent()
	if err != nil {
		return err
	}
	number, err := h.preparePart(r, &content.digests)
	if err != nil {
		return err
	}
	part, err := h.client.PutPart(r.ctx, r.getUpload(), number, content.reader, content.newPutOptions())
	if err != nil {
		return err
	}
	r.setDigestHeaders(part.ETag, part.Checksum)
	return nil
}

// hasUploadEnded tells the coordinators' refusal from that of the open upload of a large put, which the multipart
// operations must not change.
func hasUploadEnded(err error) bool {
	return protocol.GetCode(err) == protocol.Code_UPLOAD_NOT_FOUND
}

func (h *handler) abortUpload(r *request) error {
	// A repetition must reach its stored outcome.
	_, err := h.client.GetUpload(r.ctx, r.getUpload())
	if err != nil && !hasUploadEnded(err) && !errors.Is(err, client.ErrBucketNotFound) {
		return err
	}
	return r.sendNoContent(h.client.AbortUpload(r.ctx, r.getUpload()))
}
