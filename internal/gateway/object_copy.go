package gateway

import (
	"cmp"
	"errors"
	"net/http"
	"net/url"
	"strings"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/s3/s3error"
)

const copySourceHeader = "X-Amz-Copy-Source"

type copyResult struct {
	ETag         string
	LastModified string
	checksumElements
}

// hasCopySource also finds the header in the query of a presigned URL, whose empty body must not be stored.
func (r *request) hasCopySource() bool {
	for name := range r.query {
		if strings.EqualFold(name, copySourceHeader) {
			return true
		}
	}
	_, ok := r.Header[copySourceHeader]
	return ok
}

// parseCopySource parses the x-amz-copy-source* headers and checks that the access key may read the source.
func (r *request) parseCopySource() (source client.CopySource, err error) {
	if source, err = parseCopySourceName(r.Header.Get(copySourceHeader)); err != nil {
		return source, err
	}
	if header := r.Header.Get(copySourceHeader + "-Range"); header != "" {
		sourceRange, _ := parseByteRange(header)
		if sourceRange.length == 0 || !r.query.Has("uploadId") {
			return source, s3error.InvalidArgument.Errorf("x-amz-copy-source-range is %q, expected bytes=FIRST-LAST in an "+
				"UploadPartCopy request", header)
		}
		source.Offset, source.Length = sourceRange.offset, sourceRange.length
	}
	conditions := parseReadConditions(r.Header, copySourceHeader+"-")
	for _, date := range []string{conditions.ifModifiedSince, conditions.ifUnmodifiedSince} {
		if _, isValid := parseHTTPDate(date); !isValid && date != "" {
			return source, s3error.InvalidArgument.Errorf("the date condition of the source is %q, expected the format %q",
				date, http.TimeFormat)
		}
	}
	endOffset := source.Offset + source.Length
	source.Check = func(object client.ObjectInfo) error {
		err := conditions.evaluate(&object)
		if errors.Is(err, errNotModified) {
			return s3error.PreconditionFailed.Errorf("the source fails x-amz-copy-source-if-none-match or " +
				"x-amz-copy-source-if-modified-since")
		} else if err == nil && endOffset > object.Size {
			return s3error.InvalidArgument.Errorf("x-amz-copy-source-range ends at byte %d, but the source has %d bytes",
				endOffset-1, object.Size)
		}
		return err
	}
	return source, r.accessKey.checkAccess(resource{source.Bucket, source.Key, source.VersionID != ""}, accessGet)
}

// parseCopySourceName parses "[/]bucket/key[?versionId=ID]", which is percent-encoded. s5cmd encodes a space as '+'.
func parseCopySourceName(header string) (source client.CopySource, err error) {
	encodedPath, versionID, hasVersionID := strings.Cut(header, "?versionId=")
	path, err := url.QueryUnescape(encodedPath)
	source.Bucket, source.Key, _ = strings.Cut(strings.TrimPrefix(path, "/"), "/")
	if err != nil || source.Bucket == "" || source.Key == "" {
		return source, s3error.InvalidArgument.Errorf("x-amz-copy-source is %q, expected a percent-encoded BUCKET/KEY",
			header)
	}
	if hasVersionID {
		source.VersionID, err = parseVersionID(versionID)
	}
	return source, err
}

// runCopy runs copyContent with keepalives.
func runCopy[Result any](r *request, source client.CopySource, copyContent func() (Result, error)) (Result, error) {
	result, err := runWithKeepalives(r, keepaliveInterval, copyContent)
	if errors.Is(err, client.ErrVersionIsDeleteMarker) {
		err = s3error.InvalidRequest.Errorf("version %s of the source is a delete marker", source.VersionID)
	}
	return result, err
}

// setSourceVersionHeader takes copiedID from the result of the copy, which may be that of an earlier attempt.
func (r *request) setSourceVersionHeader(source client.CopySource, copiedID client.VersionID) {
	if id := cmp.Or(copiedID, source.VersionID); id != "" && !r.hasSentStatus {
		r.setHeader(copySourceHeader+"-Version-Id", string(id))
	}
}

func (h *handler) copyObject(r *request) error {
	source, err := r.parseCopySource()
	if err != nil {
		return err
	}
	contentDigests, err := r.parseCopyDigests()
	if err != nil {
		return err
	}
	if err := h.selectCopyChecksum(r, source, &contentDigests); err != nil {
		return err
	}
	options := contentDigests.newPutOptions()
	if options.Condition, err = parseWriteCondition(r.Header); err != nil {
		return err
	}
	if options.Tags, err = parseCopyTags(r.Header); err != nil {
		return err
	}
	if options.Lock, err = r.parseLockHeaders(r.Header); err != nil {
		return err
	}
	switch directive := r.Header.Get("X-Amz-Metadata-Directive"); strings.ToUpper(directive) {
	case "", "COPY":
		hasOtherChange := r.Header.Get(checksumAlgorithmHeader) != "" || r.Header.Get("X-Amz-Storage-Class") != "" ||
			r.Header.Get(encryptionHeader) != "" || options.Tags != nil || options.Lock != client.ObjectLock{}
		if source.Bucket == r.bucket && source.Key == r.key && source.VersionID == "" && !hasOtherChange {
			return s3error.InvalidRequest.Errorf("a copy of a key onto itself must change something; " +
				"set x-amz-metadata-directive to REPLACE")
		}
	case "REPLACE":
		if options.Headers, err = parseObjectHeaders(r.Header); err != nil {
			return err
		}
	default:
		return s3error.InvalidArgument.Errorf("x-amz-metadata-directive is %q, expected COPY or REPLACE", directive)
	}
	object, err := runCopy(r, source, func() (client.ObjectInfo, error) {
		return h.client.Copy(r.ctx, r.bucket, r.key, source, options)
	})
	if err != nil {
		return err
	}
	r.setSourceVersionHeader(source, object.SourceVersionID)
	r.setVersionHeader(object.VersionID) // Unlike a put, a copy names the null version.
	r.setWrittenEncryptionHeader()
	return r.sendResult("CopyObjectResult", copyResult{
		ETag: quoteETag(object.ETag), LastModified: formatXMLTime(object.Modified),
		checksumElements: newChecksumElements(object.Checksum, 0),
	})
}

// parseCopyDigests returns the digests that the copied content must have. One of an empty body describes the request.
func (r *request) parseCopyDigests() (contentDigests digests, _ error) {
	header := http.Header{}
	for name, emptyBodyDigest := range emptyBodyDigests {
		if values, ok := r.Header[name]; ok && values[0] != emptyBodyDigest {
			header[name] = values
		}
	}
	err := contentDigests.parseHeaders(header)
	return contentDigests, err
}

// selectCopyChecksum selects the requested algorithm, or that of a composite checksum of the source, which does not
// describe the copy. Package client keeps any other checksum.
func (h *handler) selectCopyChecksum(r *request, source client.CopySource, contentDigests *digests) error {
	if name := r.Header.Get(checksumAlgorithmHeader); name != "" || contentDigests.algorithm != nil {
		return contentDigests.selectAlgorithm(name)
	}
	object, err := h.client.HeadVersion(r.ctx, source.Bucket, source.Key, source.VersionID)
	if errors.Is(err, client.ErrUnavailable) {
		return err
	}
	// The copy reports any other error, unless it is the repetition of one that has succeeded.
	if object.Checksum.IsComposite && getStoredAlgorithm(object.Checksum) != nil {
		return contentDigests.selectAlgorithm(object.Checksum.Algorithm)
	}
	return nil
}

func (h *handler) copyPart(r *request) error {
	source, err := r.parseCopySource()
	if err != nil {
		return err
	}
	contentDigests, err := r.parseCopyDigests()
	if err != nil {
		return err
	}
	number, err := h.preparePart(r, &contentDigests)
	if err != nil {
		return err
	}
	part, err := runCopy(r, source, func() (client.Part, error) {
		return h.client.CopyPart(r.ctx, r.getUpload(), number, source, contentDigests.newPutOptions())
	})
	if err != nil {
		return err
	}
	r.setSourceVersionHeader(source, part.SourceVersionID)
	return r.sendResult("CopyPartResult", copyResult{
		ETag: quoteETag(part.ETag), LastModified: formatXMLTime(part.Modified),
		checksumElements: newChecksumElements(part.Checksum, 0),
	})
}
