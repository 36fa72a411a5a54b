package gateway

import (
	"cmp"
	"net/http"
	"slices"
	"strings"

	"github.com/zalvora/zalstore/internal/gateway/checksum"
	"github.com/zalvora/zalstore/internal/gateway/lifecyclexml"
	"github.com/zalvora/zalstore/internal/s3/s3error"
)

const (
	amzHeaderPrefix      = "X-Amz-"
	standardStorageClass = "STANDARD"
)

// supportedHeaders maps each x-amz-* header that a write may carry to its supported values, or to nil for any value.
var supportedHeaders = func() map[string][]string {
	headers := map[string][]string{
		// See confirmPublicACL.
		aclHeader: append([]string{"private", "bucket-owner-full-control", "bucket-owner-read", publicReadACL},
			unsupportedPublicACLs...),
		"X-Amz-Object-Ownership": {bucketOwnerEnforced},
		// Each is stored as replicas. Clients pass on the class of a copy's source.
		"X-Amz-Storage-Class": {standardStorageClass, "REDUCED_REDUNDANCY", lifecyclexml.StripedStorageClass},
		encryptionHeader:      {encryptionAlgorithm},
		transitionSizeHeader:  {defaultTransitionSize},
	}
	for _, name := range []string{
		"Algorithm", "Content-Sha256", "Credential", "Date", "Expires", "Security-Token", "Signature", "Signedheaders",
		"Checksum-Algorithm", "Checksum-Type", "Decoded-Content-Length", "Mp-Object-Size", "Sdk-Checksum-Algorithm",
		"Trailer",
		"Copy-Source", "Copy-Source-Range", "Copy-Source-If-Match", "Copy-Source-If-None-Match",
		"Copy-Source-If-Modified-Since", "Copy-Source-If-Unmodified-Since", "Metadata-Directive", "Tagging",
		"Tagging-Directive",
		"Bucket-Object-Lock-Enabled", "Bypass-Governance-Retention", "Object-Lock-Legal-Hold", "Object-Lock-Mode",
		"Object-Lock-Retain-Until-Date",
		// These have no effect: objects have no annotations to copy, and requests are not billed.
		"Object-Annotation-Directive", "Request-Payer", "Api-Version", "Cf-Id", "Checksum-Mode", "User-Agent",
		// The cluster's one owner has no account ID to compare.
		"Expected-Bucket-Owner", "Source-Expected-Bucket-Owner",
		// No configuration causes a test event.
		"Skip-Destination-Validation",
		// No policy can deny access.
		"Confirm-Remove-Self-Bucket-Access",
	} {
		headers[amzHeaderPrefix+name] = nil
	}
	for _, algorithm := range checksum.Algorithms {
		headers[algorithm.Header] = nil
	}
	return headers
}()

// unsupportedWriteHeaders are standard headers that restrict a write, so ignoring them would destroy data.
var unsupportedWriteHeaders = []string{"Content-Range", "If-Modified-Since", "If-Unmodified-Since"}

// rejectUnsupportedHeaders refuses request headers that ask for a feature that the store lacks.
func rejectUnsupportedHeaders(header http.Header, access access) error {
	isSupported := isSupportedInRead
	if access.isWrite() {
		isSupported = isSupportedInWrite
	}
	for name, values := range header {
		for _, value := range values {
			if value != "" && name == encryptionHeader && !access.isWrite() {
				return s3error.InvalidArgument.Errorf("the header %s is not allowed in a read", strings.ToLower(name))
			}
			if value != "" && !isSupported(name, value) {
				// The value is not echoed, because it may be an encryption key.
				return s3error.NotImplemented.Errorf("the header %s requests a feature that is not supported",
					strings.ToLower(name))
			}
		}
	}
	return nil
}

// rejectUnsupportedFields is rejectUnsupportedHeaders for a form, in which the ACL has no prefix.
func rejectUnsupportedFields(fields http.Header) error {
	renamed := http.Header{aclHeader: fields["Acl"]}
	return cmp.Or(rejectUnsupportedHeaders(fields, accessPut), rejectUnsupportedHeaders(renamed, accessPut))
}

// isSupportedInWrite refuses unknown x-amz-* headers too, because a success would claim that they took effect.
func isSupportedInWrite(name, value string) bool {
	if !strings.HasPrefix(name, amzHeaderPrefix) || strings.HasPrefix(name, userMetadataPrefix) {
		return !slices.Contains(unsupportedWriteHeaders, name)
	}
	supportedValues, isKnown := supportedHeaders[name]
	return isKnown && (supportedValues == nil || slices.Contains(supportedValues, value))
}

func isSupportedInRead(name, _ string) bool {
	return !strings.HasPrefix(name, "X-Amz-Server-Side-Encryption")
}
