package gateway

import (
	"crypto/md5"
	"encoding/base64"
	"net/http"
	"slices"
	"strings"

	"github.com/zalvora/zalstore/internal/gateway/checksum"
	"github.com/zalvora/zalstore/internal/s3/s3error"
	"github.com/zalvora/zalstore/internal/s3/sigv4"
)

var (
	createOperations = []string{
		"PutObject", "PostObject", "CopyObject", "CreateMultipartUpload", "CompleteMultipartUpload",
	}
	copyOperations = []string{"CopyObject", "UploadPartCopy"}
)

// enforcingOperations maps each header that restricts a write, except the digests, to the operations that enforce it.
var enforcingOperations = map[string][]string{
	"If-Match":                                append(slices.Clip(createOperations), "DeleteObject"),
	"If-None-Match":                           createOperations,
	"X-Amz-Mp-Object-Size":                    {"CompleteMultipartUpload"},
	copySourceHeader:                          copyOperations,
	copySourceHeader + "-Range":               copyOperations,
	copySourceHeader + "-If-Match":            copyOperations,
	copySourceHeader + "-If-None-Match":       copyOperations,
	copySourceHeader + "-If-Modified-Since":   copyOperations,
	copySourceHeader + "-If-Unmodified-Since": copyOperations,
}

// emptyBodyDigests maps each header with a digest to its value for an empty body.
var emptyBodyDigests = func() map[string]string {
	digests := map[string]string{"Content-Md5": base64.StdEncoding.EncodeToString(md5.New().Sum(nil))}
	for _, algorithm := range checksum.Algorithms {
		digests[algorithm.Header] = base64.StdEncoding.EncodeToString(algorithm.New().Sum(nil))
	}
	return digests
}()

// rejectIgnoredHeaders refuses a write whose headers or form fields have a restriction that o would not enforce.
func (o *operation) rejectIgnoredHeaders(header http.Header) error {
	hasContent := o.method != http.MethodDelete && o.name != "CreateMultipartUpload"
	for name := range header {
		operationNames, isRestriction := enforcingOperations[name]
		emptyBodyDigest, isDigest := emptyBodyDigests[name]
		switch {
		case isRestriction && !slices.Contains(operationNames, o.name),
			name == bucketLockHeader && o.name != "CreateBucket" && strings.EqualFold(joinHeader(header, name), "true"),
			isDigest && !hasContent && joinHeader(header, name) != emptyBodyDigest:
			return s3error.NotImplemented.Errorf("%s is not supported in %s", strings.ToLower(name), o.name)
		case isRestriction && joinHeader(header, name) == "":
			return s3error.InvalidArgument.Errorf("%s is empty", strings.ToLower(name))
		}
	}
	return nil
}

// isWriteRestriction reports whether the header or form field with canonicalName can be the reason to refuse a write.
func isWriteRestriction(canonicalName, value string) bool {
	return enforcingOperations[canonicalName] != nil || emptyBodyDigests[canonicalName] != "" ||
		canonicalName == "X-Amz-Trailer" || isLockHeader(canonicalName, value) || !isSupportedInWrite(canonicalName, value)
}

// rejectFormHeaders refuses a form whose request has a restriction outside the fields, which alone take effect.
func (r *request) rejectFormHeaders() error {
	for _, fields := range []map[string][]string{r.Header, r.query} {
		for name, values := range fields {
			name = http.CanonicalHeaderKey(name)
			if isWriteRestriction(name, strings.Join(values, ",")) || name == taggingHeader ||
				name == "X-Amz-Content-Sha256" && values[0] != sigv4.UnsignedPayload {
				return s3error.NotImplemented.Errorf("%s is not supported outside the fields of a form", strings.ToLower(name))
			}
		}
	}
	return nil
}
